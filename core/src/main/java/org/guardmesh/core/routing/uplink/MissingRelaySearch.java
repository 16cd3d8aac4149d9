package org.guardmesh.core.routing.uplink;

import java.util.List;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/**
 * Times an idle guard's probes while its site lacks a relay, which the prober may not reach
 * although this guard does, as on another carrier.
 *
 * <p>A prober whose path has no queue names the addresses that may be that relay's, and all its
 * neighbors probe only those, so the other relays get no load. Each guard also probes all of its
 * own addresses rarely, which needs no spare capacity.
 */
final class MissingRelaySearch {
  /** Longer than a relay's restart. */
  private static final long START_DELAY_US = 10_000_000;

  /** A whole neighborhood then probes as often as one prober does on a choked cell. */
  private static final long MEAN_INTERVAL_PER_NEIGHBOR_US = 3_000_000;

  /** With one round trip and an election, this leaves time for an alert's 5 s deadline. */
  private static final long REQUESTED_INTERVAL_US = 1_500_000;

  private final NodeContext context;
  private List<Long> requestedAddresses = List.of();
  private long requestExpiryUs;
  private long requestDueUs = Timer.NEVER;
  private long neededSinceUs = Timer.NEVER;
  private long dueUs = Timer.NEVER;

  MissingRelaySearch(NodeContext context) {
    this.context = context;
  }

  void setNeeded(boolean isNeeded) {
    neededSinceUs = isNeeded ? Math.min(neededSinceUs, context.getNowUs()) : Timer.NEVER;
    dueUs = isNeeded ? dueUs : Timer.NEVER;
  }

  /** Notes the {@link ProberAnnouncement#searchAddresses} of a neighbor. */
  void onRequest(List<Long> addresses) {
    if (addresses.isEmpty()) {
      return;
    }
    long nowUs = context.getNowUs();
    requestedAddresses = addresses;
    requestExpiryUs = nowUs + ProberElection.ANNOUNCEMENT_TIMEOUT_US;
    if (requestDueUs == Timer.NEVER) {
      requestDueUs = nowUs + context.getRandom().nextLong(REQUESTED_INTERVAL_US);
    }
  }

  /** Returns when {@link #takeDueAddresses} is next due, or {@code NEVER}. */
  long getRequestDueUs() {
    return requestDueUs;
  }

  /**
   * Returns the requested addresses if their probe is due, and then schedules the next, with a
   * random extra delay below {@code spreadUs}.
   */
  List<Long> takeDueAddresses(long spreadUs) {
    long nowUs = context.getNowUs();
    if (nowUs < requestDueUs) {
      return List.of();
    }
    boolean isRequested = nowUs < requestExpiryUs;
    long extraDelayUs = spreadUs == 0 ? 0 : context.getRandom().nextLong(spreadUs);
    requestDueUs = isRequested ? nowUs + REQUESTED_INTERVAL_US + extraDelayUs : Timer.NEVER;
    return isRequested && isNeeded() ? requestedAddresses : List.of();
  }

  boolean isNeeded() {
    return neededSinceUs != Timer.NEVER;
  }

  boolean isRunning() {
    return neededSinceUs <= context.getNowUs() - START_DELAY_US;
  }

  /** Returns whether a probe is due, and if so schedules the next. */
  boolean tryProbe(int neighborCount) {
    long nowUs = context.getNowUs();
    boolean isDue = nowUs >= dueUs;
    if (isDue || dueUs == Timer.NEVER) {
      long spreadUs = 2 * MEAN_INTERVAL_PER_NEIGHBOR_US * (1 + neighborCount);
      dueUs = nowUs + context.getRandom().nextLong(spreadUs);
    }
    return isDue;
  }
}
