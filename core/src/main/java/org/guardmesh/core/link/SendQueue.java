package org.guardmesh.core.link;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The encoded messages that wait for one interface, first in first out within each class. */
public final class SendQueue {
  /** A message with its type and length; {@code destination} is null for a broadcast. */
  public record Entry(byte[] bytes, @Nullable Neighbor destination, long deadlineUs) {}

  /** About 100 ms of an idle radio, and several large keyframes. */
  private static final int MAX_CLASS_BYTES = 256 * 1024;

  /** A message this small costs less as part of a higher class's datagram than its own header. */
  private static final int MAX_PROMOTED_BYTES = 160;

  /** Bounds the search for messages with the same destination. */
  private static final int MAX_SKIPPED_ENTRIES = 16;

  static final int CAPACITY_BYTES = Host.MAX_DATAGRAM_BYTES - DatagramCodec.OVERHEAD_BYTES;

  private final Counters<SchedulerCounter> counters;
  private final MessageObserver observer;
  private final List<ArrayDeque<Entry>> queues = new ArrayList<>();
  private final int[] queuedBytes = new int[TrafficClass.values().length];

  /** Bit {@code i} is set when the class with ordinal {@code i} has an entry. */
  private int nonEmptyMask;

  public SendQueue(Counters<SchedulerCounter> counters, MessageObserver observer) {
    this.counters = counters;
    this.observer = observer;
    for (int index = 0; index < queuedBytes.length; index++) {
      queues.add(new ArrayDeque<>(4));
    }
  }

  public boolean isEmpty() {
    return nonEmptyMask == 0;
  }

  /** Returns the bytes queued at or above {@code trafficClass}, without the budgeted class. */
  public int getBytesAhead(TrafficClass trafficClass) {
    int total = queuedBytes[trafficClass.ordinal()];
    for (int index = 0; index < trafficClass.ordinal(); index++) {
      total += index == TrafficClass.CONTROL.ordinal() ? 0 : queuedBytes[index];
    }
    return total;
  }

  public void add(TrafficClass trafficClass, Entry entry) {
    int index = trafficClass.ordinal();
    if (queuedBytes[index] + entry.bytes().length > MAX_CLASS_BYTES) {
      counters.increment(SchedulerCounter.SEND_QUEUE_FULL_DROPS);
      return;
    }
    queues.get(index).add(entry);
    queuedBytes[index] += entry.bytes().length;
    nonEmptyMask |= 1 << index;
  }

  /** Returns the oldest entry of a class. */
  public @Nullable Entry peek(TrafficClass trafficClass) {
    int index = trafficClass.ordinal();
    return (nonEmptyMask & 1 << index) == 0 ? null : queues.get(index).element();
  }

  /** Drops the oldest entries of a class, up to the first that is still worth sending. */
  public void dropObsoleteHead(TrafficClass trafficClass, long nowUs) {
    int index = trafficClass.ordinal();
    for (Entry entry = peek(trafficClass); entry != null; entry = peek(trafficClass)) {
      SchedulerCounter dropReason = findDropReason(entry, nowUs);
      if (dropReason == null) {
        return;
      }
      counters.increment(dropReason);
      onRemoved(index, queues.get(index).remove());
    }
  }

  /**
   * Moves entries of a class for {@code destination} into a datagram, in order, while they fit.
   *
   * @param accessClass the datagram's access class; large messages of another one stay queued
   * @return the bytes moved
   */
  public int moveInto(
      WireWriter datagram,
      TrafficClass trafficClass,
      @Nullable Neighbor destination,
      AccessClass accessClass,
      long nowUs) {
    int index = trafficClass.ordinal();
    if ((nonEmptyMask & 1 << index) == 0) {
      return 0;
    }
    int startSize = datagram.getSize();
    int sizeLimit =
        trafficClass.getAccessClass() == accessClass
            ? CAPACITY_BYTES
            : Math.min(CAPACITY_BYTES, startSize + MAX_PROMOTED_BYTES);
    int skippedCount = 0;
    Iterator<Entry> entries = queues.get(index).iterator();
    while (entries.hasNext() && skippedCount < MAX_SKIPPED_ENTRIES) {
      Entry entry = entries.next();
      if (entry.destination() != destination) {
        skippedCount++;
        continue;
      }
      SchedulerCounter dropReason = findDropReason(entry, nowUs);
      if (dropReason != null) {
        counters.increment(dropReason);
      } else {
        if (datagram.getSize() + entry.bytes().length > sizeLimit) {
          break;
        }
        datagram.writeBytes(entry.bytes());
        observer.onMessagePacked(trafficClass, entry.bytes());
      }
      entries.remove();
      onRemoved(index, entry);
    }
    return datagram.getSize() - startSize;
  }

  private static @Nullable SchedulerCounter findDropReason(Entry entry, long nowUs) {
    if (entry.deadlineUs() < nowUs) {
      return SchedulerCounter.SEND_DEADLINE_DROPS;
    }
    Neighbor destination = entry.destination();
    return destination != null && destination.isRemoved()
        ? SchedulerCounter.SEND_NEIGHBOR_REMOVED_DROPS
        : null;
  }

  private void onRemoved(int index, Entry entry) {
    queuedBytes[index] -= entry.bytes().length;
    if (queuedBytes[index] == 0) {
      nonEmptyMask &= ~(1 << index);
    }
  }
}
