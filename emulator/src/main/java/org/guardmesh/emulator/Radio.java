package org.guardmesh.emulator;

import java.util.SplittableRandom;

/**
 * The shared channel: EDCA contention, collisions, acknowledgements and retries.
 *
 * <p>A frame takes three events. The sender starts it at its access time. Its neighbors sense it
 * {@link Timing#DETECTION_US} later, which lets senders in the same slot collide. Its outcome is
 * decided the same interval after its end, when every overlapping frame has been sensed.
 */
final class Radio<P> implements RadioModel<P> {
  /** Event kinds, in the order in which simultaneous events run. */
  private enum EventKind {
    END,
    TIMEOUT,
    ACKNOWLEDGE,
    ACCESS,
    DETECT
  }

  private static final EventKind[] EVENT_KINDS = EventKind.values();
  private static final int STATION_BITS = 16;
  private static final int KIND_BITS = 3;

  private final Scheduler clock;
  private final Channel channel;
  private final AccessMode mode;
  private final int broadcastMbps;
  private final SplittableRandom random;
  private final Receiver<P> receiver;
  private final TransmissionObserver<P> observer;
  private final Transceiver<P>[] transceivers;
  private final Receptions decoders;

  /** Keys hold time, kind and station, so the order of events is total and needs no objects. */
  private final LongHeap events = new LongHeap();

  private AirFrameObserver airFrameObserver = (initiator, sender, rateMbps, frameBits) -> {};

  Radio(
      Transceiver<P>[] transceivers,
      Scheduler clock,
      Channel channel,
      AccessMode mode,
      int broadcastMbps,
      SplittableRandom random,
      Receiver<P> receiver,
      TransmissionObserver<P> observer) {
    this.transceivers = transceivers;
    this.clock = clock;
    this.channel = channel;
    this.mode = mode;
    this.broadcastMbps = broadcastMbps;
    this.random = random;
    this.receiver = receiver;
    this.observer = observer;
    decoders = new Receptions(transceivers.length);
  }

  @Override
  public void setPowered(int station, boolean isPowered) {
    if (!isPowered) {
      transceivers[station].powerOff();
    }
  }

  @Override
  public int getQueueLength(int station, AccessCategory category) {
    return transceivers[station].countsByMark[category.ordinal()];
  }

  @Override
  public long getMeshBusyUs(int station) {
    return transceivers[station].getMeshBusyUs(clock.getTimeUs());
  }

  @Override
  public long getChannelBusyUs(int station) {
    return transceivers[station].getChannelBusyUs(clock.getTimeUs());
  }

  @Override
  public long getTransmitUs(int station) {
    return transceivers[station].getTransmitUs(clock.getTimeUs());
  }

  @Override
  public long getExchangeEndUs(int station) {
    Transceiver<P> radio = transceivers[station];
    // With an active queue, the frame's outcome or its acknowledgement is still to come.
    return radio.activeQueue == null
        ? radio.transmitEndUs
        : Math.max(radio.transmitEndUs, clock.getTimeUs() + Timing.SLOT_US);
  }

  @Override
  public void addForeignBurst(int station, long endUs) {
    transceivers[station].addChannelBusy(clock.getTimeUs(), endUs, clock.getTimeUs());
  }

  @Override
  public void setAirFrameObserver(AirFrameObserver observer) {
    airFrameObserver = observer;
  }

  @Override
  public void replayFrame(int sender, int rateMbps, int frameBits) {
    Transceiver<P> radio = transceivers[sender];
    long timeUs = clock.getTimeUs();
    long freeUs = radio.transmitEndUs + Timing.DETECTION_US;
    if (timeUs < freeUs || radio.activeQueue != null || radio.acknowledging != Transceiver.NONE) {
      clock.schedule(
          Math.max(freeUs, timeUs + Timing.SLOT_US),
          () -> replayFrame(sender, rateMbps, frameBits));
    } else {
      startFrame(sender, rateMbps, frameBits);
    }
  }

  @Override
  public void send(int sender, int destination, AccessCategory category, P payload, int sizeBytes) {
    Transceiver<P> radio = transceivers[sender];
    AccessQueue<P> queue = radio.queues.get(mode.selectQueue(category, destination).ordinal());
    if (queue.frames.size() == AccessQueue.CAPACITY) {
      return;
    }
    channel.trackRadio(sender, clock.getTimeUs(), clock.getTimeUs());
    if (queue.frames.isEmpty()
        && queue.backoffSlots == 0
        && radio.isChannelBusy(clock.getTimeUs())) {
      radio.drawBackoff(queue, random);
    }
    queue.addFrame(new AccessQueue.Frame<>(payload, sizeBytes, destination, category));
    scheduleAccess(sender);
  }

  @Override
  public long getNextEventUs() {
    return events.isEmpty() ? Network.NEVER : events.peek() >> (KIND_BITS + STATION_BITS);
  }

  @Override
  public void runNextEvent() {
    int key = (int) events.remove();
    int station = key & ((1 << STATION_BITS) - 1);
    switch (EVENT_KINDS[(key >> STATION_BITS) & ((1 << KIND_BITS) - 1)]) {
      case ACCESS -> onAccess(station);
      case DETECT -> channel.detectFrame(station, clock.getTimeUs());
      case END -> onEnd(station);
      case ACKNOWLEDGE -> onAcknowledge(station);
      case TIMEOUT -> onTimeout(station);
    }
  }

  private void schedule(long timeUs, EventKind kind, int station) {
    events.add((timeUs << KIND_BITS | kind.ordinal()) << STATION_BITS | station);
  }

  /** A busy channel does not reschedule the event: {@link #onAccess} finds out that it is early. */
  private void scheduleAccess(int station) {
    Transceiver<P> radio = transceivers[station];
    long accessUs = radio.getAccessUs(clock.getTimeUs());
    if (accessUs < radio.accessEventUs) {
      radio.accessEventUs = accessUs;
      schedule(accessUs, EventKind.ACCESS, station);
    }
  }

  private void onAccess(int station) {
    Transceiver<P> radio = transceivers[station];
    long timeUs = clock.getTimeUs();
    if (radio.accessEventUs != timeUs) {
      return;
    }
    radio.accessEventUs = Network.NEVER;
    if (radio.getAccessUs(timeUs) > timeUs) {
      scheduleAccess(station);
      return;
    }
    long idleFromUs = radio.idleFromUs;
    int expiredMask = 0;
    for (int i = 0; i < radio.queues.size(); i++) {
      AccessQueue<P> queue = radio.queues.get(i);
      if (!queue.frames.isEmpty() && queue.getAccessUs(idleFromUs, timeUs) == timeUs) {
        expiredMask |= 1 << i;
      }
    }
    radio.activeQueue = radio.queues.get(Integer.numberOfTrailingZeros(expiredMask));
    AccessQueue.Frame<P> frame = radio.activeQueue.frames.element();
    int rateMbps = frame.destination() == Network.BROADCAST ? broadcastMbps : Timing.UNICAST_MBPS;
    transmit(station, rateMbps, Timing.getFrameBits(frame.sizeBytes()));
    if (frame.destination() != Network.BROADCAST) {
      channel.trackRadio(frame.destination(), timeUs, radio.transmitEndUs + Timing.NAV_US);
    }
    for (int mask = expiredMask & (expiredMask - 1); mask != 0; mask &= mask - 1) {
      onInternalCollision(radio, radio.queues.get(Integer.numberOfTrailingZeros(mask)));
    }
    observer.onTransmission(LinkType.RADIO, station, frame.payload(), frame.sizeBytes());
  }

  /** A category that loses to a higher one of the same radio backs off as after a collision. */
  private void onInternalCollision(Transceiver<P> radio, AccessQueue<P> queue) {
    if (queue.frames.element().destination() != Network.BROADCAST) {
      queue.endAttempt(false);
    }
    radio.drawBackoff(queue, random);
  }

  private void transmit(int station, int rateMbps, int frameBits) {
    int addressee = transceivers[station].acknowledging;
    airFrameObserver.onFrameStart(
        addressee == Transceiver.NONE ? station : addressee, station, rateMbps, frameBits);
    startFrame(station, rateMbps, frameBits);
  }

  private void startFrame(int station, int rateMbps, int frameBits) {
    Transceiver<P> radio = transceivers[station];
    long timeUs = clock.getTimeUs();
    radio.startTransmission(timeUs, Timing.getFrameUs(frameBits, rateMbps));
    channel.startFrame(station, rateMbps, frameBits);
    schedule(timeUs + Timing.DETECTION_US, EventKind.DETECT, station);
    schedule(radio.transmitEndUs + Timing.DETECTION_US, EventKind.END, station);
  }

  private void onEnd(int sender) {
    Transceiver<P> radio = transceivers[sender];
    decoders.clear();
    channel.endFrame(sender, decoders);
    AccessQueue<P> queue = radio.activeQueue;
    if (radio.acknowledging != Transceiver.NONE) {
      int addressee = radio.acknowledging;
      radio.acknowledging = Transceiver.NONE;
      if (decoders.indexOf(addressee) >= 0) {
        endExchange(addressee, true);
      }
    } else if (queue != null) {
      AccessQueue.Frame<P> frame = queue.frames.element();
      if (frame.destination() != Network.BROADCAST) {
        endUnicastFrame(sender, queue);
        return;
      }
      endExchange(sender, true);
      receiver.onDelivery(LinkType.RADIO, sender, frame.payload(), decoders);
    }
  }

  private void endUnicastFrame(int sender, AccessQueue<P> queue) {
    Transceiver<P> radio = transceivers[sender];
    AccessQueue.Frame<P> frame = queue.frames.element();
    long endUs = radio.transmitEndUs;
    for (int i = 0; i < decoders.getCount(); i++) {
      if (decoders.getStation(i) != frame.destination()) {
        transceivers[decoders.getStation(i)].navUntilUs = endUs + Timing.NAV_US;
        transceivers[decoders.getStation(i)].deferUntil(endUs + Timing.NAV_US);
      }
    }
    radio.timeoutEventUs = endUs + Timing.ACK_TIMEOUT_US + Timing.DETECTION_US;
    schedule(radio.timeoutEventUs, EventKind.TIMEOUT, sender);
    int addresseeIndex = decoders.indexOf(frame.destination());
    if (addresseeIndex < 0) {
      return;
    }
    transceivers[frame.destination()].acknowledging = sender;
    schedule(endUs + Timing.SIFS_US, EventKind.ACKNOWLEDGE, frame.destination());
    if (!queue.isHeadDelivered) {
      queue.isHeadDelivered = true;
      Receptions addressee =
          Receptions.of(frame.destination(), decoders.getSignalDbm(addresseeIndex));
      receiver.onDelivery(LinkType.RADIO, sender, frame.payload(), addressee);
    }
  }

  private void onAcknowledge(int station) {
    if (transceivers[station].acknowledging != Transceiver.NONE) {
      transmit(station, Timing.UNICAST_MBPS, Timing.ACK_BITS);
    }
  }

  private void onTimeout(int station) {
    Transceiver<P> radio = transceivers[station];
    if (radio.timeoutEventUs == clock.getTimeUs()) {
      radio.deferUntil(radio.timeoutEventUs - Timing.DETECTION_US);
      endExchange(station, false);
    }
  }

  private void endExchange(int station, boolean isSuccess) {
    Transceiver<P> radio = transceivers[station];
    AccessQueue<P> queue = radio.activeQueue;
    if (queue != null) {
      radio.activeQueue = null;
      radio.timeoutEventUs = Network.NEVER;
      queue.endAttempt(isSuccess);
      radio.drawBackoff(queue, random);
      scheduleAccess(station);
    }
  }
}
