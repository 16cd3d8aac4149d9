package org.guardmesh.core.service.alert;

import java.util.LinkedHashMap;
import java.util.Map;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.TokenBucket;
import org.jspecify.annotations.Nullable;

/** Limits the rate of a client's submissions, and recognizes a repeated one. */
final class Admission implements AlertLog.Observer {
  private static final int GUARD_BURST = 1000;
  private static final double GUARD_RATE_PER_S = 0.2;

  /** An operator acknowledges and resolves each alert of a crush with one record each. */
  private static final int SCREEN_BURST = 5000;

  private static final double SCREEN_RATE_PER_S = 5;
  private static final int EMERGENCY_BURST = 100;
  private static final double EMERGENCY_RATE_PER_S = 0.5;
  private static final int MAX_REQUEST_COUNT = 8192;

  private final NodeContext context;
  private final TokenBucket routine;
  private final TokenBucket emergency = new TokenBucket(EMERGENCY_RATE_PER_S, EMERGENCY_BURST);
  private final Map<Long, RecordId> idByRequest = new LinkedHashMap<>();

  Admission(NodeContext context) {
    this.context = context;
    this.routine =
        context.getConfig().role() == Role.SCREEN
            ? new TokenBucket(SCREEN_RATE_PER_S, SCREEN_BURST)
            : new TokenBucket(GUARD_RATE_PER_S, GUARD_BURST);
  }

  /** Takes a token. An emergency may use the routine allowance, but not the reverse. */
  void admit(boolean isEmergency) throws RefusedException {
    long nowUs = context.getNowUs();
    if (!(isEmergency && emergency.tryTake(1, nowUs)) && !routine.tryTake(1, nowUs)) {
      context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_REFUSED_RATE_LIMIT);
      throw new RefusedException(
          "rate_limit", "this device has sent too many alerts; retry in 5 s");
    }
  }

  @Nullable RecordId findRequest(long requestId) {
    return idByRequest.get(requestId);
  }

  void addRequest(long requestId, RecordId id) {
    if (requestId != 0) {
      idByRequest.putIfAbsent(requestId, id);
    }
    if (idByRequest.size() > MAX_REQUEST_COUNT) {
      idByRequest.remove(idByRequest.keySet().iterator().next());
    }
  }

  @Override
  public void onRestored(LogFrame frame) {
    if (frame instanceof LogFrame.Entry entry) {
      onAppended(entry.record());
    }
  }

  @Override
  public void onAppended(AlertRecord record) {
    if (record.getId().getSender() == context.getDeviceId() && record.getKind() != null) {
      addRequest(record.decodeContent().draft().requestId(), record.getId());
    }
  }
}
