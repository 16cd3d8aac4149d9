package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody.Slot;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.service.revocation.BootCheckExtension;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Fetches, during the boot's key check, the suspensions that this device missed and the release of
 * its holder. The query shares the check's datagrams, and only a device that has something newer
 * answers, so a boot takes no longer.
 *
 * <p>Answers use the recovery key, which a revoked screen holds too. They are therefore applied
 * only once the roster is checked, and only if their signer is not revoked.
 */
final class BootSuspensionCheck implements BootCheckExtension {
  /** Spreads the neighbors' answers, so that the first can suppress the others. */
  private static final long MAX_ANSWER_DELAY_US = 30_000;

  /** An answer through a cell can arrive after the key check has ended. */
  private static final long LATE_ANSWER_US = 3_000_000;

  /** Limits how long clients wait for a check that is fetching a later key. */
  private static final long MAX_PENDING_US = 2_000_000;

  private static final int MAX_BUFFERED_COUNT = 16;

  /** The assignments that fit in one datagram. Anti-entropy brings the older ones. */
  private static final int MAX_ANSWER_SIZE = 15;

  /**
   * What a device knows of the assignments that it must have at boot.
   *
   * @param suspensionSum the sum of the versions of all suspensions
   * @param ownSum the sum of the versions of the suspension and the release of {@code deviceId}
   */
  record BootQuery(int deviceId, long suspensionSum, long ownSum) implements Message {
    static final MessageType<BootQuery> TYPE = new MessageType<>(90, BootQuery::decode);

    static BootQuery create(AssignmentTable table, int deviceId) {
      return new BootQuery(
          deviceId,
          table.getSuspensionVersionSum(),
          table.getVersion(deviceId, Slot.SUSPENSION) + table.getVersion(deviceId, Slot.RELEASE));
    }

    boolean isBehind(BootQuery other) {
      return suspensionSum < other.suspensionSum || ownSum < other.ownSum;
    }

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU16(deviceId);
      writer.writeVarint(suspensionSum);
      writer.writeVarint(ownSum);
    }

    private static BootQuery decode(WireReader reader) {
      return new BootQuery(reader.readU16(), reader.readVarint(), reader.readVarint());
    }
  }

  /**
   * Answers a {@link BootQuery}; {@code state} is the query of a device with the sender's table.
   */
  record BootAnswer(BootQuery state, AssignmentBatch batch) implements Message {
    static final MessageType<BootAnswer> TYPE =
        new MessageType<>(
            91, reader -> new BootAnswer(BootQuery.decode(reader), AssignmentBatch.decode(reader)));

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      state.encode(writer);
      batch.encode(writer);
    }
  }

  private record Destination(int deviceId, Medium medium) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final Keyring keyring;
  private final AssignmentTable table;
  private final AssignmentReplicator replicator;
  private final TokenBucket answerBudget = new TokenBucket(20, 20);
  private final Map<Destination, Timer> answerTimers = new HashMap<>();
  private final List<BootAnswer> bufferedAnswers = new ArrayList<>();
  private final Timer endTimer;
  private long checkStartUs = Timer.NEVER;
  private long checkEndUs = Timer.NEVER;

  /** {@code endListener} runs once {@link #isPending} is false. */
  BootSuspensionCheck(
      NodeContext context,
      LinkLayer link,
      Keyring keyring,
      AssignmentReplicator replicator,
      Runnable endListener) {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
    this.table = keyring.getDirectory().getAssignments();
    this.replicator = replicator;
    this.endTimer = context.createTimer(endListener);
    // The check starts at the first poll, which follows the loading of the whole disk.
    context.createTimer(this::onCheckStarted).scheduleAt(context.getNowUs());
    link.registerRecovery(BootQuery.TYPE, this::onQuery);
    link.registerRecovery(BootAnswer.TYPE, (medium, address, answer) -> onAnswer(medium, answer));
  }

  private void onCheckStarted() {
    checkStartUs = context.getNowUs();
    endTimer.scheduleNoLaterThan(checkStartUs + MAX_PENDING_US);
  }

  /** Returns whether answers to clients should wait for this check. */
  boolean isPending() {
    return checkEndUs == Timer.NEVER && context.getNowUs() - checkStartUs < MAX_PENDING_US;
  }

  /** After an answer, only a device that knows more than its sender answers again. */
  @Override
  public Message createQuery() {
    BootQuery query = BootQuery.create(table, context.getDeviceId());
    for (BootAnswer answer : bufferedAnswers) {
      query = query.isBehind(answer.state()) ? answer.state() : query;
    }
    return query;
  }

  @Override
  public void onKeyChecked() {
    checkEndUs = context.getNowUs();
    endTimer.scheduleAt(checkEndUs);
    bufferedAnswers.forEach(this::applyAnswer);
    bufferedAnswers.clear();
  }

  private void onQuery(Medium medium, long address, BootQuery query) {
    int deviceId = query.deviceId();
    Destination destination = new Destination(deviceId, medium);
    if (!query.isBehind(BootQuery.create(table, deviceId))
        || keyring.getRoster().isRevoked(deviceId)
        || answerTimers.containsKey(destination)
        || !answerBudget.tryTake(1, context.getNowUs())) {
      return;
    }
    if (medium == Medium.UPLINK) {
      link.sendRecovery(medium, address, createAnswer(deviceId));
      return;
    }
    Timer timer =
        context.createTimer(
            () -> {
              answerTimers.remove(destination);
              link.sendRecovery(medium, Host.BROADCAST, createAnswer(deviceId));
            });
    answerTimers.put(destination, timer);
    timer.scheduleAt(context.getNowUs() + context.getRandom().nextLong(MAX_ANSWER_DELAY_US));
  }

  private BootAnswer createAnswer(int deviceId) {
    List<Assignment> assignments = SuspensionCatchUp.listSuspensionsFor(table, deviceId);
    Assignment release = table.find(deviceId, Slot.RELEASE);
    if (release != null) {
      assignments.add(0, release);
    }
    return new BootAnswer(
        BootQuery.create(table, deviceId),
        new AssignmentBatch(assignments.subList(0, Math.min(assignments.size(), MAX_ANSWER_SIZE))));
  }

  private void onAnswer(Medium medium, BootAnswer answer) {
    int deviceId = answer.state().deviceId();
    if (deviceId != context.getDeviceId()) {
      Destination destination = new Destination(deviceId, medium);
      Timer timer = answerTimers.get(destination);
      if (timer != null && !answer.state().isBehind(BootQuery.create(table, deviceId))) {
        timer.cancel();
        answerTimers.remove(destination);
      }
    } else if (checkEndUs == Timer.NEVER) {
      if (bufferedAnswers.size() < MAX_BUFFERED_COUNT) {
        bufferedAnswers.add(answer);
      }
    } else if (context.getNowUs() - checkEndUs < LATE_ANSWER_US) {
      applyAnswer(answer);
    }
  }

  private void applyAnswer(BootAnswer answer) {
    List<Assignment> assignments = new ArrayList<>(answer.batch().assignments());
    assignments.removeIf(
        assignment -> keyring.getRoster().isRevoked(assignment.signed().getSigner()));
    if (!keyring.isAwaitingKey()) {
      replicator.onBatch(new AssignmentBatch(assignments));
    }
  }
}
