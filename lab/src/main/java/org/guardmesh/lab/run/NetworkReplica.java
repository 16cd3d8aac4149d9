package org.guardmesh.lab.run;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.emulator.Network;
import org.guardmesh.emulator.PowerState;
import org.guardmesh.emulator.Receptions;
import org.guardmesh.emulator.Venue;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.report.VenueSurvey;
import org.guardmesh.lab.run.InterestMap.Interest;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.VirtualClock;
import org.guardmesh.node.net.EmulatorSignals;

/**
 * One host's copy of the {@link Network}, which decides what that host's devices receive.
 *
 * <p>All copies have the same seed and script, and therefore the same positions, shadowing and
 * faults. Each also gets the datagrams of the other hosts' nearby senders, which contend, collide
 * and are lost in it like those of its own. Distant senders' frames are only replayed as they went
 * on the air, because the cost of contention grows with the square of the load. The first host's
 * copy decides the uplinks for all. This class has no clock and no sockets, and is not thread-safe.
 */
final class NetworkReplica {
  /**
   * The delay of a frame without its payload. Such frames travel in batches, and one delay that
   * exceeds the batching and the transit keeps their relative times exact.
   */
  static final long AIRTIME_DELAY_US = 80_000;

  /**
   * The same for an {@link AirFrame}. Nearly every host gets those, so their batches are longer.
   */
  static final long AIR_FRAME_DELAY_US = 200_000;

  /** Takes what a replica has for other hosts and for nodes. */
  interface Output {
    void forward(int hostIndex, Submission submission);

    void forwardAirFrame(int hostIndex, AirFrame frame);

    /** Takes a delivery for a shard of this host or, from an uplink, of any host. */
    void deliver(int shardIndex, Delivery delivery);
  }

  private final int hostIndex;
  private final Output output;
  private final Placement placement;
  private final VirtualClock clock;
  private final Network<Submission> network;
  private final ScriptedNetwork model;
  private final boolean hasLocalRadios;
  private final InterestMap interests;
  private final SignalWriter signals;

  /** For each shard, the spacer of its datagrams with a payload, and of those without. */
  private final LateFrameSpacer[][] spacers;

  private final LateFrameSpacer[] airFrameSpacersByHost;

  private final int[][] receiverIdsByShard;
  private final byte[][] signalsDbmByShard;
  private final int[] receiverCountsByShard;
  private final Histogram transitUs = new Histogram(2);
  private long localReceptionCount;

  /** Creates a replica. {@code history} gets events only after {@link #startRecording}. */
  NetworkReplica(RunPlan plan, EmulatorSignals signalFile, HistorySink history, Output output) {
    this.output = output;
    Scenario scenario = plan.scenario();
    hostIndex = plan.hosts().localIndex();
    model = new ScriptedNetwork(plan, history, this::onDelivery);
    placement = model.placement;
    clock = model.clock;
    network = model.network;
    Venue venue = scenario.createVenue();
    int[] localStations = placement.listStations(hostIndex);
    hasLocalRadios =
        Arrays.stream(localStations).anyMatch(index -> venue.stations().get(index).hasRadio());
    if (plan.hosts().names().size() > 1) {
      network.setLocalStations(localStations);
      network.setAirFrameObserver(this::forwardAirFrame);
    }
    interests = new InterestMap(venue, network, placement, plan.hosts().names().size());
    signals = new SignalWriter(network, placement, hostIndex, signalFile);
    SplittableRandom random = new SplittableRandom(scenario.seed() + hostIndex);
    spacers = new LateFrameSpacer[plan.shards().size()][2];
    for (LateFrameSpacer[] pair : spacers) {
      Arrays.setAll(pair, unused -> new LateFrameSpacer(random));
    }
    airFrameSpacersByHost = new LateFrameSpacer[plan.hosts().names().size()];
    Arrays.setAll(airFrameSpacersByHost, unused -> new LateFrameSpacer(random));
    receiverIdsByShard =
        plan.shards().stream().map(shard -> new int[shard.devices().size()]).toArray(int[][]::new);
    signalsDbmByShard =
        Arrays.stream(receiverIdsByShard).map(ids -> new byte[ids.length]).toArray(byte[][]::new);
    receiverCountsByShard = new int[plan.shards().size()];
  }

  /** See {@link ScriptedNetwork#startRecording}. Only the replica of a single host can record. */
  VenueSurvey startRecording() {
    return model.startRecording();
  }

  /** Takes a datagram from a node of this host, and forwards it to the hosts that need it. */
  void submitLocal(Submission submission) {
    Interest[] interestsByHost =
        interests.findInterests(placement.getStation(submission.senderId()), submission.linkType());
    for (int index = 0; index < interestsByHost.length; index++) {
      if (interestsByHost[index] == Interest.NONE
          || interestsByHost[index] == Interest.INTERFERENCE) {
        continue;
      }
      if (index == hostIndex) {
        scheduleEntry(submission);
      } else {
        output.forward(
            index,
            interestsByHost[index] == Interest.PAYLOAD ? submission : submission.withoutPayload());
      }
    }
  }

  /** Takes a datagram that another host forwarded. */
  void submitRemote(Submission submission) {
    if (submission.linkType() == LinkType.RADIO && !hasLocalRadios) {
      return;
    }
    long entryUs = scheduleEntry(submission);
    if (entryUs >= 0 && submission.hasPayload()) {
      transitUs.recordValue(entryUs - submission.sendTimeUs());
    }
  }

  /** Takes a frame of a distant sender. */
  void submitAirFrame(AirFrame frame) {
    clock.schedule(
        airFrameSpacersByHost[frame.hostIndex()].chooseEntryUs(
            frame.startUs() + AIR_FRAME_DELAY_US, clock.getTimeUs()),
        () -> network.replayFrame(frame.sender(), frame.rateMbps(), frame.frameBits()));
  }

  void setPowerState(int deviceId, PowerState state) {
    model.setPowerState(deviceId, state);
  }

  PowerState getPowerState(int deviceId) {
    return network.getPowerState(placement.getStation(deviceId));
  }

  void scheduleAction(Action.NetworkChange change) {
    model.scheduleAction(change);
  }

  /** Runs the model up to {@code timeUs}, and updates the interface signals. */
  void runUntil(long timeUs) {
    model.runUntil(timeUs);
    signals.writeSignals();
  }

  /** Returns the delays from a node on another host to this model, from time 0 on. */
  Histogram getTransitUs() {
    return transitUs;
  }

  /** Returns the radio frames handed to this host's devices, from time 0 on. */
  long getLocalReceptionCount() {
    return localReceptionCount;
  }

  private void forwardAirFrame(int initiator, int sender, int rateMbps, int frameBits) {
    if (placement.getHostIndex(initiator) != hostIndex) {
      return;
    }
    AirFrame frame = new AirFrame(network.getTimeUs(), hostIndex, sender, rateMbps, frameBits);
    Interest[] interestsByHost = interests.findInterests(initiator, LinkType.RADIO);
    for (int index = 0; index < interestsByHost.length; index++) {
      if (interestsByHost[index] == Interest.INTERFERENCE) {
        output.forwardAirFrame(index, frame);
      }
    }
  }

  private long scheduleEntry(Submission submission) {
    int sender = placement.getStation(submission.senderId());
    LateFrameSpacer[] pair = spacers[placement.getShardIndex(sender)];
    long entryUs =
        submission.hasPayload()
            ? pair[0].chooseEntryUs(submission.sendTimeUs(), clock.getTimeUs())
            : pair[1].chooseEntryUs(submission.sendTimeUs() + AIRTIME_DELAY_US, clock.getTimeUs());
    clock.schedule(entryUs, () -> send(sender, submission));
    return entryUs;
  }

  private void send(int sender, Submission submission) {
    model.send(submission);
    if (submission.linkType() == LinkType.RADIO && placement.getHostIndex(sender) == hostIndex) {
      signals.onFrameOffered(sender, submission.category());
    }
  }

  /** Delivers a transmission once to each shard for which this replica decides its reception. */
  private void onDelivery(
      LinkType linkType, int sender, Submission datagram, Receptions receptions) {
    int count = receptions.getCount();
    int decidedCount = 0;
    for (int i = 0; i < count && datagram.hasPayload(); i++) {
      if (linkType == LinkType.UPLINK
          || placement.getHostIndex(receptions.getStation(i)) == hostIndex) {
        int shardIndex = placement.getShardIndex(receptions.getStation(i));
        signalsDbmByShard[shardIndex][receiverCountsByShard[shardIndex]] =
            (byte) receptions.getSignalDbm(i);
        receiverIdsByShard[shardIndex][receiverCountsByShard[shardIndex]++] =
            placement.getDeviceId(receptions.getStation(i));
        decidedCount++;
      }
    }
    for (int i = 0; i < count; i++) {
      int shardIndex = placement.getShardIndex(receptions.getStation(i));
      if (receiverCountsByShard[shardIndex] > 0) {
        int[] ids =
            Arrays.copyOf(receiverIdsByShard[shardIndex], receiverCountsByShard[shardIndex]);
        byte[] signalsDbm = Arrays.copyOf(signalsDbmByShard[shardIndex], ids.length);
        receiverCountsByShard[shardIndex] = 0;
        output.deliver(shardIndex, new Delivery(network.getTimeUs(), datagram, ids, signalsDbm));
      }
    }
    if (linkType == LinkType.RADIO && network.getTimeUs() >= 0) {
      localReceptionCount += decidedCount;
    }
  }
}
