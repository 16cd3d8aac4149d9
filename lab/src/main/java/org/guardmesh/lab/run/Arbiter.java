package org.guardmesh.lab.run;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.guardmesh.emulator.PowerState;
import org.guardmesh.emulator.Receptions;
import org.guardmesh.lab.report.VenueSurvey;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.node.net.EmulatorSignals;
import org.jspecify.annotations.Nullable;

/**
 * Drives this host's {@link NetworkReplica} from the wall clock, on one thread. On each tick it
 * takes the input of the distributors and the other hosts, runs the model up to the present, and
 * sends the output. Any thread may call its methods.
 */
final class Arbiter implements AutoCloseable {
  /** The interval at which the model runs. A node is woken at most once for each tick. */
  static final long TICK_US = 250;

  /** A model that is behind serves the nodes and the other hosts after each such interval. */
  private static final long MAX_STEP_US = 1_000;

  /** A batch leaves this much of its frames' delay for the transit. */
  private static final long TRANSIT_ALLOWANCE_US = 30_000;

  private static final long AIRTIME_BATCH_US =
      NetworkReplica.AIRTIME_DELAY_US - TRANSIT_ALLOWANCE_US;
  private static final long AIR_FRAME_BATCH_US =
      NetworkReplica.AIR_FRAME_DELAY_US - TRANSIT_ALLOWANCE_US;
  private static final long WATERMARK_PERIOD_US = 100_000;

  private final RunPlan plan;
  private final SharedClock clock;
  private final @Nullable HistoryMerger history;
  private final NetworkReplica replica;

  /** Present on the first of several hosts. */
  private final @Nullable ReferenceModel reference;

  /** Present on a single host, whose replica is the whole model. */
  private final @Nullable VenueSurvey survey;

  private final PeerLinks peers;
  private final Thread thread;
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Distributor> distributorsByShard = new ConcurrentHashMap<>();
  private final Histogram modelLagUs = new Histogram(2);
  private final List<String> lostPeers = new CopyOnWriteArrayList<>();
  private volatile long modelTimeUs;
  private long watermarkUs = Long.MIN_VALUE / 2;
  private boolean hasRealTimePriority;
  private volatile boolean isClosed;

  /** Starts the thread, which runs the model once {@code clock} has its epoch. */
  Arbiter(
      RunPlan plan,
      SharedClock clock,
      EmulatorSignals signals,
      @Nullable HistoryMerger history,
      CompletableFuture<?> outcome)
      throws IOException {
    this.plan = plan;
    this.clock = clock;
    this.history = history;
    modelTimeUs = plan.scenario().getStartUs();
    replica =
        new NetworkReplica(
            plan, signals, history == null ? event -> {} : history::addEvent, new ReplicaOutput());
    boolean isSingleHost = plan.hosts().names().size() == 1;
    survey = isSingleHost ? replica.startRecording() : null;
    reference = history == null || isSingleHost ? null : new ReferenceModel(plan, history, outcome);
    peers = new PeerLinks(plan, new PeerInput());
    thread = Threads.startThread("arbiter", Threads.wrapTask(outcome, this::runTicks));
  }

  void addDistributor(int shardIndex, Distributor distributor) {
    distributorsByShard.put(shardIndex, distributor);
  }

  /** See {@link PeerLinks#connect}. */
  CompletableFuture<Void> connectPeers() {
    return peers.connect();
  }

  void submit(Submission submission) {
    // The nodes outlive the scenario while the reference model catches up.
    if (submission.sendTimeUs() > plan.scenario().getEndUs()) {
      return;
    }
    inbox.add(
        () -> {
          replica.submitLocal(submission);
          addToReference(submission);
        });
  }

  /** Changes the state of a device of this host, in every host's model. */
  void setPowerState(int deviceId, PowerState state) {
    inbox.add(
        () -> {
          applyPowerState(deviceId, state);
          peers.writeToAll(
              MessageKind.POWER, body -> body.writeShort(deviceId).writeByte(state.ordinal()));
        });
  }

  void scheduleAction(Action.NetworkChange change) {
    inbox.add(() -> replica.scheduleAction(change));
  }

  /**
   * Powers a lost host's devices off in this host's models, and returns those that were not off.
   */
  CompletableFuture<List<Integer>> powerOff(DeviceIds devices) {
    return callOnModelThread(
        () -> {
          List<Integer> poweredIds =
              devices.ids().stream()
                  .filter(id -> replica.getPowerState(id) != PowerState.OFF)
                  .toList();
          poweredIds.forEach(id -> applyPowerState(id, PowerState.OFF));
          return poweredIds;
        });
  }

  /** Returns the time that the model has reached. It does not wait for the model's thread. */
  long getModelTimeUs() {
    return modelTimeUs;
  }

  /** Returns the hosts whose connection has ended. It does not wait for the model's thread. */
  List<String> listLostPeers() {
    return List.copyOf(lostPeers);
  }

  CompletableFuture<ArbiterResult> measure() {
    return callOnModelThread(
        () ->
            new ArbiterResult(
                Histograms.encode(modelLagUs),
                Histograms.encode(replica.getTransitUs()),
                replica.getLocalReceptionCount(),
                listLostPeers(),
                hasRealTimePriority));
  }

  /**
   * Completes when the history has all components and airtime. Only the first host records them.
   */
  CompletableFuture<ReferenceModel.Result> finishRecording() {
    return callOnModelThread(replica::getLocalReceptionCount)
        .thenComposeAsync(
            receptionCount ->
                reference != null
                    ? reference.finish(plan.scenario().getEndUs())
                    : CompletableFuture.completedFuture(
                        new ReferenceModel.Result(receptionCount, Objects.requireNonNull(survey))),
            inbox::add);
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
    try {
      thread.join();
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
    peers.close();
    if (reference != null) {
      reference.close();
    }
  }

  private void runTicks() {
    hasRealTimePriority = RealTimePriority.requestForCurrentThread();
    long tickEndNs = System.nanoTime();
    while (!isClosed) {
      processInbox();
      if (clock.hasEpoch()) {
        runModel(Math.min(clock.getTimeUs(), plan.scenario().getEndUs()));
      }
      tickEndNs = Math.max(tickEndNs + TICK_US * 1000, System.nanoTime());
      LockSupport.parkNanos(tickEndNs - System.nanoTime());
    }
  }

  private void processInbox() {
    for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
      task.run();
    }
    peers.flush();
  }

  private void runModel(long timeUs) {
    long startUs = modelTimeUs;
    if (timeUs <= startUs) {
      return;
    }
    while (modelTimeUs < timeUs && !isClosed) {
      long stepEndUs = Math.min(timeUs, modelTimeUs + MAX_STEP_US);
      replica.runUntil(stepEndUs);
      modelTimeUs = stepEndUs;
      distributorsByShard.values().forEach(Distributor::flush);
      processInbox();
    }
    if (startUs >= 0) {
      // Each tick that a stall has replaced counts as a sample of its own.
      modelLagUs.recordValueWithExpectedInterval(Math.max(clock.getTimeUs() - startUs, 0), TICK_US);
    }
    if (history != null && timeUs >= watermarkUs + WATERMARK_PERIOD_US) {
      watermarkUs = timeUs;
      CompletableFuture<Long> recordedUntil =
          reference == null ? CompletableFuture.completedFuture(timeUs) : reference.advance(timeUs);
      var unused =
          recordedUntil.thenAccept(
              recordedUs -> history.setWatermark(plan.shards().size(), recordedUs / 1000.0));
    }
  }

  private void addToReference(Submission submission) {
    if (reference != null) {
      reference.addSubmission(submission);
    }
  }

  private void applyPowerState(int deviceId, PowerState state) {
    replica.setPowerState(deviceId, state);
    if (reference != null) {
      reference.setPowerState(modelTimeUs, deviceId, state);
    }
  }

  private <T> CompletableFuture<T> callOnModelThread(Supplier<T> supplier) {
    return CompletableFuture.supplyAsync(supplier, inbox::add);
  }

  private Distributor getDistributor(int shardIndex) {
    return Objects.requireNonNull(distributorsByShard.get(shardIndex));
  }

  /** Routes the replica's output, on the model's thread. */
  private final class ReplicaOutput implements NetworkReplica.Output {
    @Override
    public void forward(int hostIndex, Submission submission) {
      peers.write(
          hostIndex,
          MessageKind.SUBMISSION,
          submission::write,
          submission.hasPayload() ? 0 : AIRTIME_BATCH_US);
    }

    @Override
    public void forwardAirFrame(int hostIndex, AirFrame frame) {
      peers.write(hostIndex, MessageKind.AIR_FRAME, frame::write, AIR_FRAME_BATCH_US);
    }

    @Override
    public void deliver(int shardIndex, Delivery delivery) {
      int hostIndex = plan.shards().get(shardIndex).hostIndex();
      if (hostIndex == plan.hosts().localIndex()) {
        getDistributor(shardIndex).add(delivery);
        return;
      }
      long lagUs = clock.getTimeUs() - delivery.arrivalUs();
      for (int receiverId : delivery.receiverIds()) {
        peers.write(
            hostIndex,
            MessageKind.DELIVERY,
            body ->
                delivery
                    .datagram()
                    .write(body.writeLong(lagUs).writeInt(shardIndex).writeShort(receiverId)),
            0);
      }
    }
  }

  /** Takes the other hosts' messages on their event loop, and posts them to the model's thread. */
  private final class PeerInput implements PeerLinks.Listener {
    @Override
    public void onMessage(MessageKind kind, ByteBuf body) throws IOException {
      switch (kind) {
        case SUBMISSION -> {
          Submission submission = Submission.read(body);
          inbox.add(
              () -> {
                replica.submitRemote(submission);
                addToReference(submission);
              });
        }
        case AIR_FRAME -> {
          AirFrame frame = AirFrame.read(body);
          inbox.add(() -> replica.submitAirFrame(frame));
        }
        case DELIVERY -> {
          // The first host's lag counts, and the transit does not.
          long arrivalUs = clock.getTimeUs() - body.readLong();
          Distributor distributor = getDistributor(body.readInt());
          int[] receiverIds = {body.readUnsignedShort()};
          Delivery delivery =
              new Delivery(
                  arrivalUs, Submission.read(body), receiverIds, new byte[] {Receptions.NO_SIGNAL});
          inbox.add(() -> distributor.add(delivery));
        }
        case POWER -> {
          int deviceId = body.readUnsignedShort();
          PowerState state = PowerState.values()[body.readByte()];
          inbox.add(() -> applyPowerState(deviceId, state));
        }
        default -> throw new IOException("an arbiter cannot send " + kind);
      }
    }

    @Override
    public void onPeerLost(int hostIndex) {
      lostPeers.add(plan.hosts().names().get(hostIndex));
      inbox.add(
          () -> {
            // On the first host, the coordinator powers the devices off as it records their crash.
            if (history == null) {
              plan.listShards(hostIndex).stream()
                  .flatMap(shard -> shard.devices().stream())
                  .map(Device::id)
                  .forEach(id -> replica.setPowerState(id, PowerState.OFF));
            }
          });
    }
  }
}
