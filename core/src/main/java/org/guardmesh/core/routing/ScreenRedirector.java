package org.guardmesh.core.routing;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.wire.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * On a relay or a screen, finds another screen for a packet that any screen can handle. Distant
 * nodes keep a route to a lost screen, which ends at the member that last advertised it.
 */
final class ScreenRedirector {
  private final NodeContext context;
  private final LinkLayer link;
  private final RouteFinder routes;
  private final Set<Integer> payloadCodes = new HashSet<>();

  ScreenRedirector(NodeContext context, LinkLayer link, RouteFinder routes) {
    this.context = context;
    this.link = link;
    this.routes = routes;
  }

  void addType(MessageType<?> payloadType) {
    payloadCodes.add(payloadType.code());
  }

  /**
   * Returns the new destination of {@code packet}, or null if it keeps its own. A packet that a
   * relay has redirected keeps it, since two relays with stale routes would pass it back and forth.
   */
  @Nullable Integer findNewDestination(Packet packet) {
    if (!payloadCodes.contains(packet.payload().code())
        || context.getConfig().role() == Role.GUARD
        || packet.destination() == context.getDeviceId()
        || hasRole(packet.origin(), Role.RELAY)
        || routes.findRoute(packet.destination()) != null) {
      return null;
    }
    if (hasRole(context.getDeviceId(), Role.SCREEN)) {
      return context.getDeviceId();
    }
    return link.getRoster().listMembers().stream()
        .filter(member -> hasRole(member.id(), Role.SCREEN))
        .map(member -> routes.findRoute(member.id()))
        .filter(Objects::nonNull)
        .min(Comparator.comparingInt(Route::cost))
        .map(Route::destination)
        .orElse(null);
  }

  private boolean hasRole(int deviceId, Role role) {
    Member member = link.getRoster().findMember(deviceId);
    return member != null && member.role() == role && !link.getRoster().isRevoked(deviceId);
  }
}
