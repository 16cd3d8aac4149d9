package org.guardmesh.core.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.core.wire.Message;

/** Chooses the echoes of one medium: for each beacon, and for datagrams of their own if urgent. */
final class EchoSender {
  /** Fills about half of a datagram. */
  private static final int MAX_ECHO_COUNT = 64;

  /** The airtime that a whole neighborhood's urgent echoes may use. */
  private static final double URGENT_US_PER_SECOND = 30_000;

  /** Lets a talker answer a full neighbor table at once. */
  private static final long URGENT_BURST_US = 4_000;

  /** Spreads the requests of all the neighbors that one sender's datagrams make urgent. */
  private static final long JITTER_PER_NEIGHBOR_US = 400;

  private static final long MIN_JITTER_US = 5_000;

  /** Limits the drift allowance in a bound to about 0.25 ms, from 2 ms at the periodic refresh. */
  private static final long FAST_REFRESH_INTERVAL_US = 1_000_000;

  /** No neighbor waits longer than it takes to echo each of the others once. */
  private static final Comparator<Neighbor> LONGEST_WAIT_FIRST =
      Comparator.comparingLong(
          neighbor -> Math.max(neighbor.createdUs, neighbor.getHandshake().getEchoSentUs()));

  private final NodeContext context;
  private final Medium medium;
  private final NeighborTable table;
  private final Scheduler scheduler;
  private final Supplier<Beacon> beaconFactory;
  private final TokenBucket budget = new TokenBucket(URGENT_US_PER_SECOND, URGENT_BURST_US);
  private final Timer timer;
  private final Timer refreshTimer;
  private final List<Neighbor> targets = new ArrayList<>();
  private Echoes.Precision precision = Echoes.Precision.COARSE;
  private long refreshedUs = Timer.DISTANT_PAST_US;

  EchoSender(
      NodeContext context,
      Medium medium,
      NeighborTable table,
      Scheduler scheduler,
      Supplier<Beacon> beaconFactory) {
    this.beaconFactory = beaconFactory;
    this.context = context;
    this.medium = medium;
    this.table = table;
    this.scheduler = scheduler;
    timer = context.createTimer(this::sendUrgent);
    refreshTimer = context.createTimer(this::sendRefresh);
  }

  /** Sets this node's part of the urgent budget to {@code fraction} of a neighborhood's. */
  void setBudgetFraction(double fraction) {
    budget.setRate(URGENT_US_PER_SECOND * fraction, context.getNowUs());
  }

  /** Sends the urgent echoes after a jitter, as far as the budget allows. */
  void scheduleUrgent() {
    if (!timer.isPending()) {
      long jitterUs = MIN_JITTER_US + JITTER_PER_NEIGHBOR_US * table.getNeighbors(medium).size();
      timer.scheduleAt(
          Math.max(context.getNowUs(), budget.getDebtFreeUs())
              + context.getRandom().nextLong(jitterUs));
    }
  }

  void useFinePrecision() {
    precision = Echoes.Precision.FINE;
  }

  /** Echoes all neighbors now, unless that was done recently or the budget is used up. */
  void requestRefresh() {
    long nowUs = context.getNowUs();
    if (nowUs - refreshedUs >= FAST_REFRESH_INTERVAL_US && budget.getDebtFreeUs() <= nowUs) {
      refreshedUs = nowUs;
      refreshTimer.scheduleAt(nowUs);
    }
  }

  /** Adds echoes for the neighbors that wait for one, and for enough others to refresh each. */
  void appendTo(List<Message> beacon, long intervalUs, long nowUs) {
    List<Neighbor> entries = table.getEntries(medium);
    List<Neighbor> outdated = new ArrayList<>();
    targets.clear();
    for (Neighbor neighbor : entries) {
      if (neighbor.isEchoDue(nowUs)) {
        targets.add(neighbor);
      } else if (neighbor.getHandshake().isRefreshDue(neighbor.isListed, nowUs)
          && !neighbor.isSilent()) {
        outdated.add(neighbor);
      }
    }
    int refreshCount = (int) (1 + entries.size() * intervalUs / Handshake.REFRESH_INTERVAL_US);
    targets.addAll(selectLongestWaiting(outdated, refreshCount));
    if (!targets.isEmpty()) {
      beacon.add(
          Echoes.create(selectLongestWaiting(targets, MAX_ECHO_COUNT), false, precision, nowUs));
    }
  }

  private void sendUrgent() {
    targets.clear();
    for (Neighbor neighbor : table.getEntries(medium)) {
      if (neighbor.getHandshake().isUrgent()) {
        targets.add(neighbor);
      }
    }
    if (targets.isEmpty()) {
      return;
    }
    // A bare beacon tells a new neighbor how long a silence to expect.
    enqueue(beaconFactory.get());
    sendEchoes(targets, true);
    context.getCounters(LinkCounter.class).increment(LinkCounter.URGENT_ECHOES_SENT);
    if (targets.size() > MAX_ECHO_COUNT) {
      scheduleUrgent();
    }
  }

  private void sendRefresh() {
    sendEchoes(new ArrayList<>(table.getNeighbors(medium)), false);
  }

  private void sendEchoes(List<Neighbor> neighbors, boolean isUrgent) {
    long nowUs = context.getNowUs();
    int byteCount =
        enqueue(
            Echoes.create(
                selectLongestWaiting(neighbors, MAX_ECHO_COUNT), isUrgent, precision, nowUs));
    budget.borrow(Airtime.getFrameUs(DatagramCodec.OVERHEAD_BYTES + byteCount), nowUs);
  }

  /** Returns the size of the encoded {@code message}. */
  private int enqueue(Message message) {
    byte[] encoded = scheduler.encode(message);
    long deadlineUs = context.getNowUs() + Echoes.MAX_QUEUE_US;
    scheduler.enqueue(medium, null, TrafficClass.BEACON, encoded, deadlineUs);
    return encoded.length;
  }

  private static List<Neighbor> selectLongestWaiting(List<Neighbor> neighbors, int maxCount) {
    if (neighbors.size() <= maxCount) {
      return neighbors;
    }
    neighbors.sort(LONGEST_WAIT_FIRST);
    return neighbors.subList(0, maxCount);
  }
}
