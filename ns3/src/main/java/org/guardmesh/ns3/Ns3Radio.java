package org.guardmesh.ns3;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.guardmesh.emulator.AccessCategory;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.emulator.Network;
import org.guardmesh.emulator.Point;
import org.guardmesh.emulator.RadioModel;
import org.guardmesh.emulator.Receiver;
import org.guardmesh.emulator.Receptions;
import org.guardmesh.emulator.SignalMeters;
import org.guardmesh.lab.scenario.Scenario;

/** The field profile on ns-3's MAC and PHY. Payloads stay here; ns-3 sees only their sizes. */
final class Ns3Radio<P> implements RadioModel<P> {
  private static final int QUEUE_COUNT = AccessCategory.values().length;
  private static final int QUEUE_CAPACITY = 64;
  private static final long POSITION_PERIOD_US = 20_000;

  private record Frame<P>(long id, int sender, AccessCategory mark, P payload) {}

  private final Network<P> network;
  private final Receiver<P> receiver;
  private final SignalMeters meters;
  private final int stationCount;
  private final long startUs;

  /** A copy of each ns-3 queue, by station and queue index, which may still hold sent frames. */
  private final List<ArrayDeque<Frame<P>>> queues;

  /** The last frame that left each queue, which may still be on its way to a receiver. */
  private final Map<Integer, Long> lastSentIds = new HashMap<>();

  private final Map<Long, Frame<P>> framesById = new HashMap<>();
  private long positionsDueUs;

  Ns3Radio(Scenario scenario, FieldParameters radio, Network<P> network, Receiver<P> receiver) {
    this.network = network;
    this.receiver = receiver;
    stationCount = scenario.devices().size();
    startUs = network.getTimeUs();
    positionsDueUs = startUs;
    meters = new SignalMeters(radio, stationCount, new SplittableRandom(scenario.seed()));
    queues =
        Stream.generate(ArrayDeque<Frame<P>>::new)
            .limit((long) stationCount * QUEUE_COUNT)
            .toList();
    Ns3Library.createRadios(
        stationCount,
        scenario.seed(),
        radio.txPowerDbm(),
        radio.exponent(),
        radio.wallLossDb(),
        radio.shadowSigmaDb(),
        radio.shadowCorrelationS(),
        radio.nakagamiM(),
        radio.broadcastMbps(),
        scenario.walls().stream()
            .flatMapToDouble(
                wall -> DoubleStream.of(wall.x1M(), wall.y1M(), wall.x2M(), wall.y2M()))
            .toArray());
  }

  @Override
  public void send(int sender, int destination, AccessCategory category, P payload, int sizeBytes) {
    runNextEvent();
    int queueIndex = (destination == Network.BROADCAST ? AccessCategory.BE : category).ordinal();
    ArrayDeque<Frame<P>> queue = getCurrentQueue(sender, queueIndex);
    if (queue.size() < QUEUE_CAPACITY) {
      long id = Ns3Library.sendFrame(sender, destination, queueIndex, sizeBytes);
      queue.add(new Frame<>(id, sender, category, payload));
      framesById.put(id, queue.getLast());
    }
  }

  @Override
  public long getNextEventUs() {
    long eventUs = Ns3Library.getNextEventUs();
    return eventUs < 0 ? positionsDueUs : Math.min(startUs + eventUs, positionsDueUs);
  }

  /** Advances ns-3 to the network's time. */
  @Override
  public void runNextEvent() {
    if (network.getTimeUs() >= positionsDueUs) {
      positionsDueUs += POSITION_PERIOD_US;
      for (int station = 0; station < stationCount; station++) {
        Point position = network.getPosition(station);
        Ns3Library.setPosition(station, position.xM(), position.yM());
      }
    }
    double[] values = Ns3Library.runUntil(network.getTimeUs() - startUs);
    for (int offset = 0; offset < values.length; offset += Ns3Library.RECEPTION_LENGTH) {
      Frame<P> frame = Objects.requireNonNull(framesById.get((long) values[offset]));
      int station = (int) values[offset + 1];
      Receptions receptions =
          Receptions.of(station, meters.readSignalDbm(station, values[offset + 2]));
      receiver.onDelivery(LinkType.RADIO, frame.sender(), frame.payload(), receptions);
    }
  }

  @Override
  public void setPowered(int station, boolean isPowered) {
    Ns3Library.setPowered(station, isPowered);
  }

  @Override
  public int getQueueLength(int station, AccessCategory category) {
    int length = 0;
    for (int queueIndex = 0; queueIndex < QUEUE_COUNT; queueIndex++) {
      for (Frame<P> frame : getCurrentQueue(station, queueIndex)) {
        length += frame.mark() == category ? 1 : 0;
      }
    }
    return length;
  }

  @Override
  public long getMeshBusyUs(int station) {
    return Ns3Library.getBusyUs(station);
  }

  @Override
  public long getChannelBusyUs(int station) {
    return getMeshBusyUs(station);
  }

  @Override
  public long getTransmitUs(int station) {
    return Ns3Library.getTransmitUs(station);
  }

  @Override
  public long getExchangeEndUs(int station) {
    throw new UnsupportedOperationException("the ns-3 radio has no jam action");
  }

  @Override
  public void addForeignBurst(int station, long endUs) {
    throw new UnsupportedOperationException("the ns-3 radio has no jam action");
  }

  /** Synchronized because the simulator's threads read their queue lengths concurrently. */
  private synchronized ArrayDeque<Frame<P>> getCurrentQueue(int station, int queueIndex) {
    int index = station * QUEUE_COUNT + queueIndex;
    ArrayDeque<Frame<P>> queue = queues.get(index);
    while (!queue.isEmpty() && queue.size() > Ns3Library.getQueueLength(station, queueIndex)) {
      framesById.remove(lastSentIds.put(index, queue.remove().id()));
    }
    return queue;
  }
}
