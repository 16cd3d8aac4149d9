package org.guardmesh.core.service.alert.receipt;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.Route;
import org.guardmesh.core.routing.RoutingService;
import org.jspecify.annotations.Nullable;

/** Chooses the devices that receipt requests and confirmations go to. */
public final class PeerSelector {
  /**
   * Ranks a link that is not known to work, or an unattended device, just behind the poorest usable
   * guard.
   */
  private static final int MAX_SCORE = 12 * Neighbor.UNIT_COST;

  /** Retries at the radio's pace would fill a choked cell. */
  private static final int UPLINK_REQUESTS_PER_ROUND_TRIP = 3;

  private final NodeContext context;
  private final LinkLayer link;
  private final RoutingService routing;
  private final BooleanSupplier isCommandReachable;
  private final Keyring keyring;

  private long nextUplinkUs;

  private record Candidate(Neighbor neighbor, int score) {}

  public PeerSelector(
      NodeContext context,
      LinkLayer link,
      RoutingService routing,
      BooleanSupplier isCommandReachable,
      Keyring keyring) {
    this.context = context;
    this.link = link;
    this.routing = routing;
    this.isCommandReachable = isCommandReachable;
    this.keyring = keyring;
  }

  /**
   * Returns the ID of a reachable screen other than this node, or null. An even {@code attempt}
   * takes the nearest, since routes outlive their screens, and an odd one a random one, in case the
   * nearest has failed.
   */
  public @Nullable Integer selectScreen(int attempt) {
    List<Route> routes = listScreenRoutes();
    if (routes.isEmpty()) {
      return null;
    }
    return attempt % 2 == 0
        ? Collections.min(routes, Comparator.comparingInt(Route::cost)).destination()
        : routes.get(context.getRandom().nextInt(routes.size())).destination();
  }

  /**
   * Returns up to {@code count} neighbors outside {@code path}. The choice is nearly by link cost
   * on {@code attempt} 0 and ever more random after that, so that a neighbor with a failing disk or
   * a false cost cannot block a save. A neighbor that may not hear this node always stays unlikely.
   */
  List<Neighbor> selectWitnesses(int count, int attempt, ReturnPath path) {
    int noise = (Neighbor.UNIT_COST / 4) << (2 * Math.min(attempt, 4));
    List<Candidate> candidates = new ArrayList<>();
    for (Neighbor neighbor : link.getNeighbors()) {
      int id = neighbor.getId();
      if ((attempt > 0 || neighbor.isVerified())
          && id != context.getDeviceId()
          && !path.contains(id)
          && (neighbor.getMedium() != Medium.UPLINK || mayAskOverUplink(neighbor))) {
        candidates.add(
            new Candidate(
                neighbor,
                score(neighbor)
                    + (neighbor.getCost() == Neighbor.UNUSABLE_COST ? noise * 3 / 4 : 0)
                    + context.getRandom().nextInt(noise)));
      }
    }
    List<Neighbor> witnesses =
        candidates.stream()
            .sorted(Comparator.comparingInt(Candidate::score))
            .limit(count)
            .map(Candidate::neighbor)
            .collect(Collectors.toList());
    for (Neighbor witness : witnesses) {
      if (witness.getMedium() == Medium.UPLINK) {
        nextUplinkUs =
            context.getNowUs()
                + link.getUplinkPort().getRoundTripUs(witness) / UPLINK_REQUESTS_PER_ROUND_TRIP;
      }
    }
    return witnesses;
  }

  /** Returns the IDs of up to {@code count} screens that are radio neighbors. */
  List<Integer> listRadioScreenIds(int count) {
    return link.getNeighbors(Medium.RADIO).stream()
        .map(Neighbor::getId)
        .filter(keyring::hasAuthority)
        .limit(count)
        .collect(Collectors.toList());
  }

  /** Returns the routes to the screens other than this node. */
  List<Route> listScreenRoutes() {
    // Reachability is free to read, whereas listing the routes computes them all.
    if (!isCommandReachable.getAsBoolean() && link.getUplinkPort().getBridges().isEmpty()) {
      return List.of();
    }
    return routing.listRoutes().stream()
        .filter(
            route ->
                route.destination() != context.getDeviceId()
                    && keyring.hasAuthority(route.destination()))
        .collect(Collectors.toList());
  }

  /** Returns whether the receipt of {@code deviceId} counts towards a save. */
  boolean isWitness(int deviceId) {
    Member member = keyring.getRoster().findMember(deviceId);
    return member != null && member.role().isAttended() && !keyring.getRoster().isRevoked(deviceId);
  }

  /** Of a relay's guards, only the bridges are sent its records. */
  private boolean mayAskOverUplink(Neighbor peer) {
    return context.getConfig().role() == Role.RELAY
        ? link.getUplinkPort().getBridges().contains(peer)
        : context.getNowUs() >= nextUplinkUs;
  }

  private int score(Neighbor neighbor) {
    if (!isWitness(neighbor.getId())) {
      return MAX_SCORE;
    }
    // One screen's receipt is enough, and also confirms delivery.
    int bonus = keyring.hasAuthority(neighbor.getId()) ? Neighbor.UNIT_COST : 0;
    return Math.min(neighbor.getCost(), MAX_SCORE) - bonus;
  }
}
