package org.guardmesh.core.transport;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.Message;

/** Sends one stream's short control messages, and spaces its requests on a loaded channel. */
final class Signaler {
  private static final long LIFETIME_US = 100_000;
  private static final long REQUEST_GAP_US = 4_000;

  /** Neighbors that wait for the same token must not all take it. */
  private static final long BUDGET_SPREAD_US = 30_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final ChannelTiming timing;
  private final TrafficClass trafficClass;
  private final RequestBudget budget;
  private final boolean isBudgeted;
  private long requestUs = Timer.DISTANT_PAST_US;

  Signaler(NodeContext context, LinkLayer link, ChannelTiming timing, MediaProfile profile) {
    this.context = context;
    this.link = link;
    this.timing = timing;
    budget = timing.getRequestBudget();
    isBudgeted = profile.isBursty();
    trafficClass = profile.signalClass();
  }

  /**
   * Returns when this node may send its next join, which never waits for the budget: a lease would
   * lapse.
   */
  long getNextJoinUs() {
    return requestUs + timing.scaleByLoad(REQUEST_GAP_US) - 3 * REQUEST_GAP_US / 2;
  }

  /** Returns when this node may send its next solicit or repair request. */
  long getNextRequestUs(boolean isForwarder) {
    long allowedUs = budget.getAllowedUs(isForwarder);
    return isBudgeted && allowedUs > context.getNowUs()
        ? Math.max(getNextJoinUs(), allowedUs + timing.drawUs(BUDGET_SPREAD_US))
        : getNextJoinUs();
  }

  /** Counts a request that this node has sent or heard on {@code medium}. */
  void chargeRequest(Medium medium) {
    if (isBudgeted && medium == Medium.RADIO) {
      budget.onRequest(context.getNowUs());
    }
  }

  void sendRequest(Outlet outlet, MediaCounter counter, Message message) {
    requestUs = context.getNowUs();
    chargeRequest(outlet.medium());
    send(outlet, counter, message);
  }

  void send(Outlet outlet, MediaCounter counter, Message message) {
    context.getCounters(MediaCounter.class).increment(counter);
    outlet.send(link, trafficClass, message, context.getNowUs() + LIFETIME_US);
  }
}
