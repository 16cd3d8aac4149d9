package org.guardmesh.core.transport.send;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.wire.Message;

/** Sends one stream's short control messages, and spaces its requests on a loaded channel. */
public final class Signaler {
  private static final long LIFETIME_US = 100_000;
  private static final long REQUEST_GAP_US = 4_000;

  /** Above this share of the time, most requests are for what other requests have collided with. */
  private static final double FULL_MESH_SHARE = 0.6;

  /** The gap grows by this much for each unit of the share above that. */
  private static final long OVERLOAD_GAP_US = 600_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final ChannelTiming timing;
  private final Grant grant;
  private final TrafficClass trafficClass;

  private long requestUs = Timer.DISTANT_PAST_US;

  public Signaler(
      NodeContext context,
      LinkLayer link,
      ChannelTiming timing,
      MediaProfile profile,
      Grant grant) {
    this.grant = grant;
    this.context = context;
    this.link = link;
    this.timing = timing;

    trafficClass = profile.signalClass();
  }

  /** Returns when this node may send its next join, solicit or repair request. */
  public long getNextRequestUs() {
    double excessShare = Math.max(0, link.getLoadMonitor().getMeshShare() - FULL_MESH_SHARE);
    return requestUs
        + (long) (excessShare * OVERLOAD_GAP_US)
        + timing.scaleByLoad(REQUEST_GAP_US)
        - 3 * REQUEST_GAP_US / 2;
  }

  public void sendRequest(Egress egress, MediaCounter counter, Message message) {
    requestUs = context.getNowUs();

    send(egress, counter, message);
  }

  public void send(Egress egress, MediaCounter counter, Message message) {
    if (egress.medium() == Medium.RADIO && grant.isYieldingToAlerts()) {
      return;
    }
    context.getCounters(MediaCounter.class).increment(counter);
    egress.send(link, trafficClass, message, context.getNowUs() + LIFETIME_US);
  }
}
