package org.guardmesh.core.service.alert.submit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.LogFrame;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Limits the rate of a client's submissions, and recognizes a repeated one. */
public final class Admission implements AlertLog.Observer {
  private static final int GUARD_BURST = 1000;
  private static final double GUARD_RATE_PER_S = 0.2;

  /** An operator acknowledges and resolves each alert of a crush with one record each. */
  private static final int SCREEN_BURST = 5000;

  private static final double SCREEN_RATE_PER_S = 5;
  private static final int EMERGENCY_BURST = 100;
  private static final double EMERGENCY_RATE_PER_S = 0.5;
  private static final int MAX_REQUEST_COUNT = 8192;

  /** A submission, with a hash of its content. */
  private record Request(RecordId id, long contentHash) {}

  private final NodeContext context;
  private final TokenBucket routine;
  private final TokenBucket emergency = new TokenBucket(EMERGENCY_RATE_PER_S, EMERGENCY_BURST);
  private final Map<Long, Request> requestsById = new LinkedHashMap<>();

  public Admission(NodeContext context) {
    this.context = context;
    this.routine =
        context.getConfig().role() == Role.SCREEN
            ? new TokenBucket(SCREEN_RATE_PER_S, SCREEN_BURST)
            : new TokenBucket(GUARD_RATE_PER_S, GUARD_BURST);
  }

  /** Takes a token. An emergency may use the routine allowance, but not the reverse. */
  public void takeToken(boolean isEmergency) throws RefusedException {
    long nowUs = context.getNowUs();
    if (!(isEmergency && emergency.tryTake(1, nowUs)) && !routine.tryTake(1, nowUs)) {
      context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_REFUSED_RATE_LIMIT);
      throw new RefusedException(
          "rate_limit", "this device has sent too many alerts; retry in 5 s");
    }
  }

  /**
   * Returns the ID that an earlier submission of {@code draft} got, if there was one.
   *
   * @throws RefusedException if the draft's request ID was used for other content
   */
  public @Nullable RecordId findRequest(AlertApi.Draft draft) throws RefusedException {
    Request request = requestsById.get(draft.requestId());
    if (request == null) {
      return null;
    }
    if (request.contentHash() != hashContent(draft)) {
      throw new RefusedException(
          "request_id_reused",
          "request_id "
              + draft.requestId()
              + " belongs to alert "
              + request.id()
              + ", which has other content; submit again with a new request_id");
    }
    return request.id();
  }

  public void addRequest(AlertApi.Draft draft, RecordId id) {
    if (draft.requestId() != 0) {
      requestsById.computeIfAbsent(
          draft.requestId(), unused -> new Request(id, hashContent(draft)));
    }
    if (requestsById.size() > MAX_REQUEST_COUNT) {
      requestsById.remove(requestsById.keySet().iterator().next());
    }
  }

  /**
   * Hashes the draft as it is stored, without what changes between retries: its position's age, and
   * a position that the node estimated.
   */
  private static long hashContent(AlertApi.Draft draft) {
    AlertApi.ReportedPosition position = draft.position();
    WireWriter writer = new WireWriter();
    writer.writeU8(draft.kind().ordinal());
    writer.writeU8(draft.isEmergency() ? 1 : 0);
    String subject =
        draft.kind() == AlertApi.Kind.ORDER
            ? Talkgroups.normalizeName(draft.subject())
            : draft.subject();
    List.of(draft.type(), draft.text(), subject).forEach(writer::writeString);
    if (position != null && !position.isFromMesh()) {
      RecordBody.Content.encodePosition(position.position(), true, writer);
      writer.writeString(position.source());
    }
    if (draft.photo() != null) {
      draft.photo().encode(writer);
    }
    SHA256Digest digest = new SHA256Digest();
    digest.update(writer.getBuffer(), 0, writer.getSize());
    byte[] hash = new byte[digest.getDigestSize()];
    digest.doFinal(hash, 0);
    return new WireReader(hash).readLong();
  }

  @Override
  public void onRestored(LogFrame frame) {
    if (frame instanceof LogFrame.Entry entry) {
      onAppended(entry.record());
    }
  }

  /** Its request ID is free again, because no client can read the record. */
  @Override
  public void onForeignRestored(LogFrame.Entry entry) {}

  @Override
  public void onAppended(AlertRecord record) {
    if (record.getId().getSender() == context.getDeviceId() && record.getKind() != null) {
      addRequest(record.decodeContent().draft(), record.getId());
    }
  }
}
