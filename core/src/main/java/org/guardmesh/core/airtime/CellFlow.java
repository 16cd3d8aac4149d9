package org.guardmesh.core.airtime;

import java.util.ArrayDeque;
import org.guardmesh.core.platform.Timer;

/** One offloaded stream at a {@link CellBottleneck}, and what its datagrams show of the cell. */
public final class CellFlow extends Flow {
  /** Delay and throughput are measured over this time. */
  private static final long WINDOW_US = 600_000;

  /** Jitter rarely delays all of this many datagrams. */
  private static final int MIN_SAMPLE_COUNT = 14;

  /** The IP, UDP, datagram and message headers of a symbol. */
  private static final int HEADER_BYTES = 88;

  /** The headers, and the padding of parity, as a share of a stream's coded bytes. */
  private static final double OVERHEAD_SHARE = 0.1;

  /** The loss of a choked cell is assumed, with the weight of this many datagrams. */
  private static final double PRIOR_LOSS = 0.1;

  private static final int PRIOR_COUNT = 300;

  /** The counts halve at this many datagrams, so that the loss follows a change of cell. */
  private static final int MAX_LOSS_COUNT = 2_000;

  /** About this many symbols before the newest are still on their way. */
  private static final int REORDERED_COUNT = 4;

  /** Parity covers the mean loss among this many parts, plus this many standard deviations. */
  private static final double CODED_PART_COUNT = 28;

  private static final double LOSS_DEVIATION_COUNT = 2.9;

  private record Arrival(long timeUs, int byteCount, long delayUs) {}

  private final Runnable stateListener;
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>(0);

  private int sourceBytesPerSecond;
  private int newestSerial = -1;
  private double expectedCount = PRIOR_COUNT;
  private double receivedCount = PRIOR_COUNT * (1 - PRIOR_LOSS);
  private long firstSymbolUs = Timer.NEVER;

  /** {@code stateListener} runs when the flow is admitted or stopped. */
  public CellFlow(Runnable stateListener) {
    super(FlowRank.NO_CUTOFF);
    this.stateListener = stateListener;
  }

  public boolean isAdmitted() {
    return state.isAdmitted();
  }

  /** Returns the number of parity symbols that each part needs at this flow's loss. */
  public double getParityShare() {
    double loss = getLoss();
    return (loss + LOSS_DEVIATION_COUNT * Math.sqrt(loss / CODED_PART_COUNT)) / (1 - loss);
  }

  /** Records a request that has arrived {@code delayUs} later than the guard's fastest datagram. */
  public void onRequest(long rank, int bytesPerSecond, long delayUs, long nowUs) {
    setRank(rank);
    sourceBytesPerSecond = bytesPerSecond;
    addArrival(0, delayUs, nowUs);
  }

  /** Does the same for the symbol {@code serial}, whose payload has {@code byteCount} bytes. */
  public void onSymbol(int serial, int byteCount, long delayUs, long nowUs) {
    if (serial > newestSerial) {
      expectedCount += newestSerial < 0 ? 1 - REORDERED_COUNT : serial - newestSerial;
      newestSerial = serial;
    }
    receivedCount++;
    if (expectedCount > MAX_LOSS_COUNT) {
      expectedCount /= 2;
      receivedCount /= 2;
    }
    firstSymbolUs = Math.min(firstSymbolUs, nowUs);
    addArrival(byteCount, delayUs, nowUs);
  }

  @Override
  void onShed() {
    stateListener.run();
  }

  /**
   * Returns whether this flow gives up its capacity for {@code other}. Age alone displaces no flow.
   */
  boolean yieldsTo(CellFlow other) {
    return other.getRank() < getRank()
        && FlowRank.getFlowClass(other.getRank()) != FlowRank.getFlowClass(getRank());
  }

  void onAdmitted() {
    firstSymbolUs = Timer.NEVER;
    stateListener.run();
  }

  /** Returns whether the flow has been arriving for so long that a queue of its own would show. */
  boolean isMeasured(long nowUs) {
    return firstSymbolUs <= nowUs - 2 * WINDOW_US;
  }

  /** Returns the bytes a second that the flow takes in the cell while it is admitted. */
  double getRate() {
    return sourceBytesPerSecond * (1 + getParityShare()) * (1 + OVERHEAD_SHARE);
  }

  /** Returns the bytes a second that have lately left the cell's queue, including lost ones. */
  double getThroughput(long nowUs) {
    removeOldArrivals(nowUs);
    long byteCount = arrivals.stream().mapToLong(Arrival::byteCount).sum();
    return 1e6 * byteCount / WINDOW_US / (1 - getLoss());
  }

  /** Returns the queueing delay that all recent datagrams have met, or 0 if there are too few. */
  long getStandingQueueUs(long nowUs) {
    long minDelayUs = getLeastDelayUs(nowUs);
    // A narrow cell delivers few datagrams, but delays them by more than any jitter.
    return arrivals.size() >= MIN_SAMPLE_COUNT || minDelayUs > WINDOW_US ? minDelayUs : 0;
  }

  /** Returns the least delay of the recent datagrams, which includes jitter if they are few. */
  long getLeastDelayUs(long nowUs) {
    removeOldArrivals(nowUs);
    return arrivals.stream().mapToLong(Arrival::delayUs).min().orElse(WINDOW_US);
  }

  private double getLoss() {
    return Math.max(0.005, Math.min(0.5, 1 - receivedCount / expectedCount));
  }

  private void addArrival(int payloadBytes, long delayUs, long nowUs) {
    removeOldArrivals(nowUs);
    arrivals.add(new Arrival(nowUs, payloadBytes + HEADER_BYTES, delayUs));
  }

  private void removeOldArrivals(long nowUs) {
    while (!arrivals.isEmpty() && nowUs - arrivals.element().timeUs() > WINDOW_US) {
      arrivals.remove();
    }
  }
}
