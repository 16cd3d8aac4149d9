package org.guardmesh.node.rtp;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Orders the packets of one run of sequence numbers (RFC 3550, appendix A.1). */
final class ReorderBuffer {
  /** A packet further ahead than this is a jump of the sequence number, and not a loss. */
  private static final int MAX_DROPOUT = 3000;

  /** At the start, a packet at most this far behind the first is out of order. */
  private static final int MAX_MISORDER = 100;

  /** How long the first packet waits for a second, which may be its predecessor. */
  private static final long START_TIMEOUT_US = 50_000;

  private static final int HISTORY_LENGTH = 4096;

  /** The most memory that waiting packets may take. */
  static final int MAX_WAITING_BYTES = 2 << 20;

  /** A packet that was read at {@code timeUs}, and arrived no sooner than {@code earliestUs}. */
  record Arrival(RtpPacket packet, InetSocketAddress sender, long earliestUs, long timeUs) {
    /** Returns about how much memory it takes. */
    int getSize() {
      return packet.payload().length + 256;
    }
  }

  /** A packet in sequence, and how many are missing just before it. */
  record Release(Arrival arrival, int lostCount) {}

  /** How a packet relates to the run. */
  enum Position {
    NEW,
    DUPLICATE,
    OVERDUE,
    UNRELATED
  }

  private final long timeoutUs;

  /** By index, which is the sequence number without wrap-around. */
  private final TreeMap<Long, Arrival> pending = new TreeMap<>();

  /** The indexes of packets without media, which are not lost. */
  private final TreeSet<Long> skippedIndexes = new TreeSet<>();

  /** A hash of each recently released packet by its index, and 0 for a missing one. */
  private final int[] fingerprints = new int[HISTORY_LENGTH];

  private int pendingBytes;
  private long nextIndex;
  private int timestamp;
  private boolean isStarting = true;

  /** Packets wait {@code timeoutUs} for a missing predecessor. Packets in sequence do not wait. */
  ReorderBuffer(int firstSequence, long timeoutUs) {
    nextIndex = firstSequence;
    this.timeoutUs = timeoutUs;
  }

  /** Returns how far {@code packet} is ahead of the expected one. */
  int getAdvance(RtpPacket packet) {
    return (short) (packet.sequence() - nextIndex);
  }

  Position locatePacket(RtpPacket packet) {
    int advance = getAdvance(packet);
    if (Math.abs(advance) > MAX_DROPOUT) {
      return Position.UNRELATED;
    }
    if (advance >= (isStarting ? -MAX_MISORDER : 0)) {
      return pending.containsKey(nextIndex + advance) ? Position.DUPLICATE : Position.NEW;
    }
    int fingerprint = fingerprints[toSlot(nextIndex + advance)];
    if (fingerprint == 0 && !isStarting && packet.timestamp() - timestamp <= 0) {
      return Position.OVERDUE;
    }
    return fingerprint == computeFingerprint(packet) ? Position.DUPLICATE : Position.UNRELATED;
  }

  void addPacket(Arrival arrival) {
    pending.put(nextIndex + getAdvance(arrival.packet()), arrival);
    pendingBytes += arrival.getSize();
  }

  /**
   * Notes a packet without media. Some senders give it a sequence number of its own, and others
   * repeat that of the next media packet, which therefore stays acceptable.
   *
   * @param isIdle whether no media packet is in transit, so that old numbers can be given up
   */
  void skipPacket(RtpPacket packet, boolean isIdle) {
    int advance = getAdvance(packet);
    if (advance >= 0 && advance <= MAX_DROPOUT) {
      skippedIndexes.add(nextIndex + advance);
    }
    while (isIdle && skippedIndexes.size() > MAX_MISORDER && skippedIndexes.remove(nextIndex)) {
      nextIndex++;
    }
  }

  List<Arrival> listPending() {
    return List.copyOf(pending.values());
  }

  boolean isEmpty() {
    return pending.isEmpty();
  }

  /** Removes the next packet, unless it still waits for a predecessor at {@code nowUs}. */
  @Nullable Release pollPacket(long nowUs) {
    Map.Entry<Long, Arrival> head = pending.firstEntry();
    if (head == null) {
      return null;
    }
    long index = head.getKey();
    NavigableSet<Long> skipped = skippedIndexes.headSet(index, false);
    int lostCount = isStarting ? 0 : (int) (index - nextIndex) - skipped.size();
    boolean isWaiting = isStarting ? pending.size() == 1 : lostCount > 0;
    if (isWaiting
        && pendingBytes <= MAX_WAITING_BYTES
        && nowUs - head.getValue().timeUs() < (isStarting ? START_TIMEOUT_US : timeoutUs)) {
      return null;
    }
    // If media has a skipped number, the other packets are numbered separately.
    (skippedIndexes.contains(index) ? skippedIndexes : skipped).clear();
    for (; nextIndex < index; nextIndex++) {
      fingerprints[toSlot(nextIndex)] = 0;
    }
    RtpPacket packet = head.getValue().packet();
    fingerprints[toSlot(index)] = computeFingerprint(packet);
    timestamp = packet.timestamp();
    nextIndex = index + 1;
    isStarting = false;
    pending.pollFirstEntry();
    pendingBytes -= head.getValue().getSize();
    return new Release(head.getValue(), lostCount);
  }

  private static int toSlot(long index) {
    return Math.floorMod(index, HISTORY_LENGTH);
  }

  private static int computeFingerprint(RtpPacket packet) {
    return (31 * Arrays.hashCode(packet.payload()) + packet.timestamp()) << 1 | 1;
  }
}
