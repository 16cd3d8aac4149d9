package org.guardmesh.emulator;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One radio's view of the channel. Backoff counters do not tick: they are brought up to date when
 * an idle period ends, and only if {@link #hasBackoff} is set.
 */
final class Transceiver<P> {
  static final int NONE = -1;

  /** The end of the last mesh frame that this radio sent or sensed. */
  long meshBusyUntilUs;

  /** The same, with jamming. */
  long channelBusyUntilUs;

  long navUntilUs;

  /** The time from which AIFS counts: the end of carrier, NAV, EIFS and acknowledgement timeout. */
  long idleFromUs;

  /** The sender of the frame that this radio is synchronized to, or {@link #NONE}. */
  int receivingFrom = NONE;

  /** The end of a frame that this radio was synchronized to before it was tracked. */
  long untrackedReceptionEndUs = Long.MIN_VALUE;

  long receiveStartUs;
  boolean isReceptionCorrupt;
  boolean hasBackoff;

  /** The start of the frame on the air, or of the last one. */
  long transmitStartUs;

  long transmitEndUs;

  /** The station that the frame on the air acknowledges, or {@link #NONE} for a data frame. */
  int acknowledging = NONE;

  /** The queue whose first frame is on the air or awaits its acknowledgement. */
  @Nullable AccessQueue<P> activeQueue;

  /** The time of this radio's valid access event; its other access events are stale. */
  long accessEventUs = Network.NEVER;

  /** The time of this radio's valid acknowledgement timeout event. */
  long timeoutEventUs = Network.NEVER;

  final LinkTable links = new LinkTable();
  final List<AccessQueue<P>> queues;

  /** The queued frames with each mark, by its ordinal, whichever queue holds them. */
  final int[] countsByMark = new int[AccessCategory.values().length];

  private long meshBusyTotalUs;
  private long channelBusyTotalUs;
  private long transmitTotalUs;

  Transceiver(AccessMode mode, long startUs) {
    queues =
        Arrays.stream(AccessCategory.values())
            .map(category -> new AccessQueue<P>(mode.getContention(category), countsByMark))
            .toList();
    meshBusyUntilUs = startUs;
    channelBusyUntilUs = startUs;
    navUntilUs = startUs;
    idleFromUs = startUs;
    transmitEndUs = startUs;
  }

  @SuppressWarnings("unchecked") // Java cannot create an array of a generic type.
  static <P> Transceiver<P>[] createArray(int count, AccessMode mode, long startUs) {
    Transceiver<P>[] transceivers = (Transceiver<P>[]) new Transceiver<?>[count];
    Arrays.setAll(transceivers, station -> new Transceiver<P>(mode, startUs));
    return transceivers;
  }

  /** Handles the preamble of a neighbor's frame, detected at {@code timeUs}. */
  void senseFrame(int sender, long startUs, long endUs, long timeUs) {
    if (meshBusyUntilUs <= startUs) {
      receivingFrom = sender;
      receiveStartUs = startUs;
      isReceptionCorrupt = false;
    } else if (startUs - receiveStartUs <= Timing.DETECTION_US) {
      // Neither preamble is detected, so there is no failed reception and no EIFS.
      receivingFrom = NONE;
    } else {
      isReceptionCorrupt = true;
    }
    addMeshBusy(startUs, endUs, timeUs);
  }

  void startTransmission(long startUs, int durationUs) {
    receivingFrom = NONE;
    transmitStartUs = startUs;
    transmitEndUs = startUs + durationUs;
    transmitTotalUs += durationUs;
    addMeshBusy(startUs, transmitEndUs, startUs);
  }

  /** Marks the channel busy, and freezes the backoff counters as of {@code timeUs}. */
  void addChannelBusy(long startUs, long endUs, long timeUs) {
    if (hasBackoff && timeUs > idleFromUs) {
      hasBackoff = false;
      for (int i = 0; i < queues.size(); i++) {
        AccessQueue<P> queue = queues.get(i);
        queue.countDown(timeUs - idleFromUs);
        hasBackoff |= queue.backoffSlots > 0;
      }
    }
    if (endUs > channelBusyUntilUs) {
      channelBusyTotalUs += endUs - Math.max(startUs, channelBusyUntilUs);
      channelBusyUntilUs = endUs;
    }
    deferUntil(endUs);
  }

  void deferUntil(long timeUs) {
    idleFromUs = Math.max(idleFromUs, timeUs);
  }

  boolean isChannelBusy(long timeUs) {
    return channelBusyUntilUs > timeUs || navUntilUs > timeUs;
  }

  void drawBackoff(AccessQueue<P> queue, SplittableRandom random) {
    queue.drawBackoff(random);
    hasBackoff = true;
  }

  /** Returns when this radio transmits if the channel stays idle, or {@link Network#NEVER}. */
  long getAccessUs(long timeUs) {
    long accessUs = Network.NEVER;
    for (int i = 0; activeQueue == null && i < queues.size(); i++) {
      if (!queues.get(i).frames.isEmpty()) {
        accessUs = Math.min(accessUs, queues.get(i).getAccessUs(idleFromUs, timeUs));
      }
    }
    return accessUs;
  }

  /** Drops the queues and the exchange in progress. A frame on the air stays as interference. */
  void powerOff() {
    queues.forEach(AccessQueue::clear);
    activeQueue = null;
    receivingFrom = NONE;
    acknowledging = NONE;
    timeoutEventUs = Network.NEVER;
  }

  long getMeshBusyUs(long timeUs) {
    return meshBusyTotalUs - Math.max(meshBusyUntilUs - timeUs, 0);
  }

  long getChannelBusyUs(long timeUs) {
    return channelBusyTotalUs - Math.max(channelBusyUntilUs - timeUs, 0);
  }

  long getTransmitUs(long timeUs) {
    return transmitTotalUs - Math.max(transmitEndUs - timeUs, 0);
  }

  void addMeshBusy(long startUs, long endUs, long timeUs) {
    if (endUs > meshBusyUntilUs) {
      meshBusyTotalUs += endUs - Math.max(startUs, meshBusyUntilUs);
      meshBusyUntilUs = endUs;
    }
    addChannelBusy(startUs, endUs, timeUs);
  }
}
