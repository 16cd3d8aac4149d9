package org.guardmesh.core.service.staff;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Decides when a node that has lost assignments has them back: when a screen has the same table. A
 * neighbor's table proves nothing, because that neighbor may be the device that was suspended.
 */
final class LossRecovery {
  private static final long MIN_QUERY_INTERVAL_US = 500_000;
  private static final long MAX_QUERY_INTERVAL_US = 4_000_000;

  /**
   * Every screen may have had the loss, or the venue may have none. A screen, or any device of such
   * a venue, therefore also finishes once no neighbor has been ahead for this long.
   */
  private static final long SETTLING_US = 10_000_000;

  /** Carries a digest to a screen, which returns it with {@code isReply} if it has the same. */
  record TableComparison(AssignmentDigest digest, boolean isReply) implements Message {
    static final MessageType<TableComparison> TYPE =
        new MessageType<>(
            92,
            reader ->
                new TableComparison(
                    AssignmentDigest.TYPE.decoder().decode(reader), reader.readU8() != 0));

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      digest.encode(writer);
      writer.writeU8(isReply ? 1 : 0);
    }
  }

  private final NodeContext context;
  private final LinkLayer link;
  private final Router router;
  private final Keyring keyring;
  private final Directory directory;
  private final AssignmentTable table;
  private final AssignmentRepair repair;
  private final AssignmentStore store;
  private final Timer timer;

  /** The last query of each device that asked while this node's own table was incomplete. */
  private final Map<Integer, TableComparison> deferredQueries = new LinkedHashMap<>();

  private long queryIntervalUs = MIN_QUERY_INTERVAL_US;
  private long settledSinceUs;
  private long confirmedUs = Timer.DISTANT_PAST_US;

  LossRecovery(
      NodeContext context,
      LinkLayer link,
      Router router,
      Keyring keyring,
      AssignmentRepair repair,
      AssignmentStore store) {
    this.context = context;
    this.link = link;
    this.router = router;
    this.keyring = keyring;
    this.directory = keyring.getDirectory();
    this.table = directory.getAssignments();
    this.repair = repair;
    this.store = store;
    this.timer = context.createTimer(this::checkProgress);
    this.settledSinceUs = context.getNowUs();
  }

  void start() {
    router.register(
        TableComparison.TYPE, (origin, comparison, hopCount) -> onComparison(origin, comparison));
    if (directory.isIncomplete()) {
      timer.scheduleAt(context.getNowUs() + MIN_QUERY_INTERVAL_US);
    }
  }

  /**
   * Returns whether a screen has confirmed the table since {@code sinceUs}, and asks one if not.
   */
  boolean pollConfirmation(long sinceUs) {
    if (confirmedUs < sinceUs) {
      sendQuery();
    }
    return confirmedUs >= sinceUs;
  }

  /** Asks a random screen to confirm the table, and returns false if none has a route. */
  private boolean sendQuery() {
    List<Integer> screenIds = listScreenIds();
    screenIds.removeIf(id -> id == context.getDeviceId() || router.findRoute(id) == null);
    if (screenIds.isEmpty()) {
      return false;
    }
    router.send(
        screenIds.get(context.getRandom().nextInt(screenIds.size())),
        TrafficClass.CONTROL,
        new TableComparison(AssignmentDigest.create(table, false, 0), false));
    return true;
  }

  private List<Integer> listScreenIds() {
    return keyring.getRoster().listMembers().stream()
        .map(Member::id)
        .filter(keyring::isCommand)
        .collect(Collectors.toList());
  }

  private void checkProgress() {
    long nowUs = context.getNowUs();
    List<Integer> screenIds = listScreenIds();
    boolean maySettle = screenIds.isEmpty() || screenIds.contains(context.getDeviceId());
    if (repair.isBehind() || link.getNeighbors().stream().noneMatch(Neighbor::isVerified)) {
      settledSinceUs = nowUs;
    } else if (maySettle && nowUs - settledSinceUs >= SETTLING_US) {
      finishRecovery();
      return;
    }
    queryIntervalUs =
        !repair.isBehind() && sendQuery()
            ? Math.min(MAX_QUERY_INTERVAL_US, queryIntervalUs * 3 / 2)
            : MIN_QUERY_INTERVAL_US;
    timer.scheduleAt(nowUs + queryIntervalUs);
    if (maySettle) {
      timer.scheduleNoLaterThan(settledSinceUs + SETTLING_US);
    }
  }

  private void finishRecovery() {
    timer.cancel();
    store.markComplete();
    deferredQueries.forEach(this::onComparison);
    deferredQueries.clear();
  }

  private void onComparison(int origin, TableComparison comparison) {
    if (!comparison.isReply() && directory.isIncomplete()) {
      deferredQueries.put(origin, comparison);
      return;
    }
    if (!comparison.digest().matches(table)) {
      return;
    }
    if (!comparison.isReply()) {
      router.send(origin, TrafficClass.CONTROL, new TableComparison(comparison.digest(), true));
    } else if (keyring.isCommand(origin)) {
      confirmedUs = context.getNowUs();
      if (directory.isIncomplete()) {
        finishRecovery();
      }
    }
  }
}
