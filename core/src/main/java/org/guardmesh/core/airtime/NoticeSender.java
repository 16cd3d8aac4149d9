package org.guardmesh.core.airtime;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

/** Broadcasts an {@link OverloadNotice}, unless enough neighbors have done so first. */
final class NoticeSender {
  private static final long SPREAD_US = 25_000;
  private static final long QUEUE_LIFETIME_US = 200_000;
  private static final int REDUNDANT_COPY_COUNT = 2;

  private final NodeContext context;
  private final Timer timer;
  private OverloadNotice pending = new OverloadNotice(FlowRank.NO_CUTOFF, 0);
  private int copyCount;

  NoticeSender(NodeContext context, LinkLayer link) {
    this.context = context;
    timer =
        context.createTimer(
            () ->
                link.broadcast(
                    Medium.RADIO,
                    TrafficClass.SIGNAL,
                    pending,
                    context.getNowUs() + QUEUE_LIFETIME_US));
  }

  void send(OverloadNotice notice) {
    pending = notice;
    copyCount = 0;
    timer.scheduleNoLaterThan(context.getNowUs() + context.getRandom().nextLong(SPREAD_US));
  }

  void onCopy(OverloadNotice copy) {
    if (copy.cutoff() <= pending.cutoff()
        && copy.remainingHopCount() >= pending.remainingHopCount()
        && ++copyCount >= REDUNDANT_COPY_COUNT) {
      timer.cancel();
    }
  }
}
