package org.guardmesh.core.routing;

import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.TokenBucket;

/** Sends and answers pings over the {@link Router}. */
final class PingService implements PingApi {
  private static final int PINGS_PER_SECOND = 200;

  /** Pings, and the floods that repair them, yield to alerts, voice and base video. */
  private static final TrafficClass TRAFFIC_CLASS = TrafficClass.BULK;

  private final NodeContext context;
  private final Router router;
  private final PingApi.Listener listener;
  private final TokenBucket budget = new TokenBucket(PINGS_PER_SECOND, PINGS_PER_SECOND);

  PingService(NodeContext context, Router router, PingApi.Listener listener) {
    this.context = context;
    this.router = router;
    this.listener = listener;
    router.register(Ping.TYPE, this::onPing);
  }

  @Override
  public void sendPing(int target, long sequence, byte[] payload, boolean isReplyRequested)
      throws RefusedException {
    if (target < 1 || target > LinkStateRecord.MAX_ID) {
      throw new RefusedException("invalid_target", "target " + target + " is not in 1..65535");
    }
    if (payload.length > Ping.MAX_PAYLOAD_BYTES) {
      throw new RefusedException(
          "too_large", "payload of " + payload.length + " bytes exceeds " + Ping.MAX_PAYLOAD_BYTES);
    }
    if (!budget.tryTake(1, context.getNowUs())) {
      throw new RefusedException(
          "rate_limit", "the ping rate exceeds " + PINGS_PER_SECOND + " a second");
    }
    Ping.Kind kind = isReplyRequested ? Ping.Kind.REQUEST : Ping.Kind.ONE_WAY;
    router.send(target, TRAFFIC_CLASS, new Ping(kind, sequence, payload.clone()));
  }

  private void onPing(int origin, Ping ping, int hopCount) {
    if (ping.kind() == Ping.Kind.REPLY) {
      listener.onPingReply(origin, ping.sequence(), hopCount);
      return;
    }
    listener.onPing(origin, ping.sequence(), ping.payload());
    if (ping.kind() == Ping.Kind.REQUEST) {
      Ping reply = new Ping(Ping.Kind.REPLY, ping.sequence(), new byte[0]);
      router.send(origin, TRAFFIC_CLASS, reply);
    }
  }
}
