package org.guardmesh.core.routing;

import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.TokenBucket;

/** Sends and answers probes over the {@link Router}. */
final class PingService implements PingApi {
  private static final int PROBES_PER_SECOND = 200;

  /** Probes, and the floods that repair them, yield to alerts, voice and base video. */
  private static final TrafficClass TRAFFIC_CLASS = TrafficClass.BULK;

  private final NodeContext context;
  private final Router router;
  private final PingApi.Listener listener;
  private final TokenBucket budget = new TokenBucket(PROBES_PER_SECOND, PROBES_PER_SECOND);

  PingService(NodeContext context, Router router, PingApi.Listener listener) {
    this.context = context;
    this.router = router;
    this.listener = listener;
    router.register(Probe.TYPE, this::onProbe);
  }

  @Override
  public void sendPing(int target, long sequence, byte[] payload, boolean isReplyRequested)
      throws RefusedException {
    if (target < 1 || target > LinkStateRecord.MAX_ID) {
      throw new RefusedException("invalid_target", "target " + target + " is not in 1..65535");
    }
    if (payload.length > Probe.MAX_PAYLOAD_BYTES) {
      throw new RefusedException(
          "too_large",
          "payload of " + payload.length + " bytes exceeds " + Probe.MAX_PAYLOAD_BYTES);
    }
    if (!budget.tryTake(1, context.getNowUs())) {
      throw new RefusedException(
          "rate_limit", "the probe rate exceeds " + PROBES_PER_SECOND + " a second");
    }
    Probe.Kind kind = isReplyRequested ? Probe.Kind.REQUEST : Probe.Kind.ONE_WAY;
    router.send(target, TRAFFIC_CLASS, new Probe(kind, sequence, payload.clone()));
  }

  private void onProbe(int origin, Probe probe, int hopCount) {
    if (probe.kind() == Probe.Kind.REPLY) {
      listener.onPingReply(origin, probe.sequence(), hopCount);
      return;
    }
    listener.onPing(origin, probe.sequence(), probe.payload());
    if (probe.kind() == Probe.Kind.REQUEST) {
      Probe reply = new Probe(Probe.Kind.REPLY, probe.sequence(), new byte[0]);
      router.send(origin, TRAFFIC_CLASS, reply);
    }
  }
}
