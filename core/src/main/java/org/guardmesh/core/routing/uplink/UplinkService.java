package org.guardmesh.core.routing.uplink;

import java.util.List;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/** Measures the uplink, and elects the guards that keep one open for their neighbors. */
public final class UplinkService {
  /** What the uplink needs of the command gradient; see {@link CommandGradient}. */
  interface Gradient {
    boolean isCommand();

    long getMeshPathAgeUs();

    boolean isRelayMissing(int relayId);

    boolean isAnyRelayMissing();

    boolean areAllRelaysMissing();

    int getSiteId();

    int getPathSiteId();

    List<Integer> listEnrolledRelayIds();

    List<Integer> listRelayIdsOffLan();

    void setUplink(@Nullable Neighbor relay, long roundTripUs);
  }

  /** Beacon content crosses a bridge with the probes, but no more often than on the radio. */
  static final long BEACON_CONTENT_SPACING_US = 150_000;

  private final @Nullable GuardUplink guard;

  public UplinkService(NodeContext context, LinkLayer link, CommandGradient gradient) {
    this(
        context,
        link,
        new Gradient() {
          @Override
          public boolean isCommand() {
            return gradient.isCommand();
          }

          @Override
          public long getMeshPathAgeUs() {
            return gradient.getMeshPathAgeUs();
          }

          @Override
          public boolean isRelayMissing(int relayId) {
            return gradient.isRelayMissing(relayId);
          }

          @Override
          public boolean isAnyRelayMissing() {
            return gradient.isAnyRelayMissing();
          }

          @Override
          public int getPathSiteId() {
            return gradient.getPathSiteId();
          }

          @Override
          public int getSiteId() {
            return gradient.getLanMembers().getSiteId();
          }

          @Override
          public List<Integer> listEnrolledRelayIds() {
            return gradient.getLanMembers().listEnrolledIds(Role.RELAY);
          }

          @Override
          public List<Integer> listRelayIdsOffLan() {
            return gradient.getLanMembers().listMissingRelayIds();
          }

          @Override
          public boolean areAllRelaysMissing() {
            return gradient.areAllRelaysMissing();
          }

          @Override
          public void setUplink(@Nullable Neighbor relay, long roundTripUs) {
            gradient.setUplink(relay, roundTripUs);
          }
        });
  }

  UplinkService(NodeContext context, LinkLayer link, Gradient gradient) {
    if (context.getConfig().role() == Role.RELAY) {
      new RelayUplink(context, link, gradient);
      guard = null;
    } else {
      // A device without an uplink still passes the bridge announcements on.
      guard = new GuardUplink(context, link, gradient);
    }
  }

  /** Signals that this guard has media for command, so its own uplink is worth probing for 2 s. */
  public void activate() {
    if (guard != null) {
      guard.activate();
    }
  }

  /**
   * Signals that {@code relay} did not acknowledge data in time. The probes decide whether the path
   * has failed, so a false report never withdraws an island's only path.
   */
  public void reportFailure(Neighbor relay) {
    activate();
  }

  /** Sends {@code message} with each probe of a choked uplink for 0.5 s, and probes more often. */
  public void attachToProbes(Message message) {
    if (guard != null) {
      guard.attachToProbes(message);
    }
  }

  /** Returns the selected relay, if the path to it is choked and it reaches command. */
  public @Nullable Neighbor findChokedRelay() {
    return guard == null ? null : guard.findChokedRelay();
  }

  /** Returns whether this guard's uplink carries the broadcasts of its radio component. */
  public boolean isBridge() {
    return guard != null && guard.isBridge();
  }

  /**
   * Returns whether a relay that hears no screen joins this radio component to one with a screen.
   */
  public boolean reachesMeshBridge() {
    return guard != null && guard.reachesMeshBridge();
  }
}
