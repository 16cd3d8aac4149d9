package org.guardmesh.lab.sim;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.link.MessageObserver;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.service.footage.ClipManifest;
import org.guardmesh.core.wire.Message;
import org.guardmesh.emulator.AccessCategory;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.emulator.Network;
import org.guardmesh.lab.airtime.DatagramLabels;
import org.guardmesh.lab.scenario.ClockErrors;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.FileKind;
import org.guardmesh.lab.scenario.Profile;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.Seeds;
import org.jspecify.annotations.Nullable;

/** One device's clocks, disk and power state, and the node that runs on it. */
final class SimulatedDevice implements Host, MessageObserver {
  private static final int ENTROPY_BYTES = 32;
  private static final long UNKNOWN_DEADLINE = Long.MIN_VALUE;
  private static final long FIELD_SIGNATURE_US = 1000;

  /** Measured without the optimizing compiler. See journal/design/keyframe-path.md. */
  private static final double FIELD_CODING_US_PER_BYTE = 0.0015;

  /** The true wall clock at time 0. It is a constant so that a seed determines the history. */
  private static final long EPOCH_MS = Instant.parse("2026-05-02T19:00:00Z").toEpochMilli();

  private static final LinkType[] LINK_TYPES = LinkType.values();
  private static final AccessCategory[] CATEGORIES = AccessCategory.values();

  /** A datagram that the node sees no sooner than {@code dueUs}. */
  private record Arrival(long dueUs, Medium medium, int sender, Datagram datagram, int signalDbm) {}

  private final NodeConfig config;
  private final Profile profile;
  private final Credentials credentials;
  private final int station;
  private final VirtualClock clock;
  private final Network<byte[]> network;
  private final Shard shard;
  private final int indexInShard;
  private final SplittableRandom random;
  private final SimulatedDisk disk;

  /** Null in a scenario without a recorder, where stored footage would only use memory. */
  private final @Nullable SimulatedFootage footage;

  private final long driftPpb;
  private final int[] windowSendCounts = new int[CATEGORIES.length];
  private final Map<String, Long> countersOfPastBoots = new TreeMap<>();

  /** The radio frames of each class that wait for the end of a signature or coding operation. */
  private final int[] postponedSendCounts = new int[CATEGORIES.length];

  /** The completions that arrived while the node was paused or busy. */
  private final ArrayDeque<Runnable> diskCompletions = new ArrayDeque<>();

  /** In order of arrival, so a datagram also waits for those before it. */
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();

  private @Nullable Protocol node;
  private @Nullable InProcessSession session;
  private @Nullable DatagramLabels labels;
  private boolean isPaused;
  private boolean hasClientWork;
  private long sendCountWindowUs;
  private long bootTimeUs;
  private long clockOriginUs;
  private long wallClockOffsetMs;
  private long busyUntilUs = Long.MIN_VALUE;
  private long pollTimeUs = WakeupQueue.NEVER;
  private long wakeupUs = WakeupQueue.NEVER;
  private long deadlineUs = UNKNOWN_DEADLINE;

  SimulatedDevice(
      NodeConfig config,
      Credentials credentials,
      int station,
      Scenario scenario,
      Shard shard,
      int indexInShard) {
    long seed = scenario.seed();
    profile = scenario.getProfile();
    this.config = config;
    this.credentials = credentials;
    this.station = station;
    this.shard = shard;
    this.indexInShard = indexInShard;
    clock = shard.clock;
    network = shard.network;
    random = Seeds.createRandom(seed, Seeds.Stream.DEVICE, config.deviceId());
    driftPpb = ClockErrors.drawDriftPpb(random);
    wallClockOffsetMs = ClockErrors.drawWallClockOffsetMs(random);
    disk =
        new SimulatedDisk(
            clock,
            Seeds.createRandom(seed, Seeds.Stream.DISK, config.deviceId()),
            this::onDiskCompletion);
    List<Integer> recorders = scenario.recorders().ids();
    footage =
        recorders.isEmpty()
            ? null
            : new SimulatedFootage(
                new SimulatedDisk(
                    clock,
                    Seeds.createRandom(seed, Seeds.Stream.DISK, -config.deviceId()),
                    this::onDiskCompletion),
                new FootageLedger(config.deviceId(), clock),
                recorders.contains(config.deviceId()));
  }

  NodeConfig getConfig() {
    return config;
  }

  int getStation() {
    return station;
  }

  List<SimulatedDisk> listDisks() {
    return footage == null ? List.of(disk) : List.of(disk, footage.disk());
  }

  @Nullable SimulatedFootage getFootage() {
    return footage;
  }

  void fillDisks(long endUs) {
    listDisks().forEach(each -> each.fillUntil(endUs));
    exemptFootage(FootageLedger.SYNC_US, endUs - clock.getTimeUs());
  }

  void flipBit(FileKind files, SplittableRandom flipRandom) {
    if (files != FileKind.FOOTAGE) {
      disk.flipBit(files.getPrefix(), flipRandom);
    } else if (footage != null) {
      footage.disk().flipBit(files.getPrefix(), flipRandom);
      // A damaged length costs the rest of a clip, which can be any so far or still be growing.
      footage.ledger().clearCaptures();
      exemptFootage(0, ClipManifest.MAX_DURATION_US);
    }
  }

  private void exemptFootage(long beforeUs, long afterUs) {
    if (footage != null) {
      footage.ledger().exempt(beforeUs, afterUs);
    }
  }

  boolean isPaused() {
    return isPaused;
  }

  /** Returns the node, or null while the device is down. */
  @Nullable Protocol getNode() {
    return node;
  }

  Sessions getSessions() {
    return Objects.requireNonNull(session).getSessions();
  }

  /** Returns the node's counters, summed over all boots. */
  Map<String, Long> getCounters() {
    Map<String, Long> counters = new TreeMap<>(countersOfPastBoots);
    if (node != null) {
      node.getCounters().forEach((name, value) -> counters.merge(name, value, Long::sum));
    }
    return counters;
  }

  InProcessSession boot(Protocol.Factory factory) {
    bootTimeUs = clock.getTimeUs();
    clockOriginUs = ClockErrors.drawOriginUs(random);
    byte[] entropy = new byte[ENTROPY_BYTES];
    random.nextBytes(entropy);
    InProcessSession newSession =
        new InProcessSession(
            listener -> factory.create(config, credentials, this, disk, listener, entropy),
            this::requestClientWork);
    if (footage != null) {
      newSession.openFootage(footage);
    }
    session = newSession;
    node = newSession.getNode();
    requestPoll();
    return newSession;
  }

  void crash(Disk diskState) {
    countersOfPastBoots.putAll(getCounters());
    node = null;
    session = null;
    isPaused = false;
    hasClientWork = false;
    busyUntilUs = Long.MIN_VALUE;
    diskCompletions.clear();
    arrivals.clear();
    listDisks().forEach(each -> each.crash(diskState));
    if (footage != null) {
      footage.ledger().onCrash();
      if (diskState != Disk.KEEP) {
        footage.ledger().clearCaptures();
      }
    }
    scheduleWakeup();
  }

  void pause() {
    isPaused = true;
    // The device may crash before it runs again.
    exemptFootage(FootageLedger.SYNC_US, 0);
    scheduleWakeup();
  }

  void resume() {
    isPaused = false;
    if (node != null) {
      runDueInputs(node);
    }
    requestPoll();
  }

  void stepWallClock(long stepMs) {
    wallClockOffsetMs += stepMs;
  }

  /** Passes a datagram to the node after an exponential delay with the mean {@code jitterUs}. */
  void receiveDatagram(Medium medium, int sender, Datagram datagram, int signalDbm, long jitterUs) {
    Protocol receiver = node;
    if (receiver == null) {
      return;
    }
    if (jitterUs == 0 && !isPaused && !isBusy() && arrivals.isEmpty()) {
      receiver.onDatagram(medium, sender, datagram, signalDbm);
      pollNode(receiver);
      return;
    }
    long delayUs = jitterUs == 0 ? 0 : (long) (random.nextExponential() * jitterUs);
    arrivals.add(new Arrival(clock.getTimeUs() + delayUs, medium, sender, datagram, signalDbm));
    scheduleWakeup();
  }

  /** Runs the node at the time that it, its client or a waiting input requested. */
  void wakeUp() {
    Protocol runningNode = Objects.requireNonNull(node);
    runDueInputs(runningNode);
    deadlineUs = UNKNOWN_DEADLINE;
    pollNode(runningNode);
  }

  /** Makes the node run as soon as it is not busy, unless the device is down or paused. */
  void requestPoll() {
    deadlineUs = UNKNOWN_DEADLINE;
    pollTimeUs = clock.getTimeUs();
    scheduleWakeup();
  }

  private boolean isBusy() {
    return busyUntilUs > clock.getTimeUs();
  }

  private void scheduleWakeup() {
    long timeUs = WakeupQueue.NEVER;
    if (node != null && !isPaused) {
      timeUs = arrivals.isEmpty() ? pollTimeUs : Math.min(pollTimeUs, arrivals.element().dueUs());
      timeUs = Math.max(timeUs, Math.max(busyUntilUs, clock.getTimeUs()));
    }
    if (timeUs != wakeupUs) {
      wakeupUs = timeUs;
      shard.wakeups.setWakeup(indexInShard, timeUs);
    }
  }

  private void runDueInputs(Protocol runningNode) {
    while (!isBusy() && !diskCompletions.isEmpty()) {
      diskCompletions.remove().run();
    }
    while (!isBusy() && !arrivals.isEmpty() && arrivals.element().dueUs() <= clock.getTimeUs()) {
      Arrival arrival = arrivals.remove();
      runningNode.onDatagram(
          arrival.medium(), arrival.sender(), arrival.datagram(), arrival.signalDbm());
    }
  }

  private void requestClientWork() {
    if (!hasClientWork) {
      hasClientWork = true;
      requestPoll();
    }
  }

  private void onDiskCompletion(Runnable completion) {
    if (isPaused || isBusy() || !diskCompletions.isEmpty()) {
      diskCompletions.add(completion);
    } else {
      completion.run();
    }
    requestPoll();
  }

  /** Alternates between the client and the node. A signature postpones the remaining steps. */
  private void pollNode(Protocol runningNode) {
    long nextDeadlineUs;
    do {
      if (hasClientWork && !isBusy()) {
        Objects.requireNonNull(session).runPending();
        hasClientWork = false;
      }
      if (isBusy()) {
        requestPoll();
        return;
      }
      nextDeadlineUs = runningNode.poll();
    } while (hasClientWork);
    if (nextDeadlineUs != deadlineUs) {
      deadlineUs = nextDeadlineUs;
      pollTimeUs = Math.max(toHarnessTimeUs(deadlineUs), clock.getTimeUs() + 1);
      scheduleWakeup();
    }
  }

  /** Returns the first harness time at which the device's clock reads {@code deviceTimeUs}. */
  private long toHarnessTimeUs(long deviceTimeUs) {
    if (deviceTimeUs >= WakeupQueue.NEVER) {
      return WakeupQueue.NEVER;
    }
    long uptimeUs = (long) ((deviceTimeUs - clockOriginUs) / (1 + driftPpb * 1e-9)) - 1;
    while (readClockUs(uptimeUs) < deviceTimeUs) {
      uptimeUs++;
    }
    return bootTimeUs + uptimeUs;
  }

  private long readClockUs(long uptimeUs) {
    return clockOriginUs + uptimeUs + (long) (uptimeUs * (driftPpb * 1e-9));
  }

  @Override
  public long getTimeUs() {
    return readClockUs(clock.getTimeUs() - bootTimeUs);
  }

  @Override
  public long getWallTimeMs() {
    return EPOCH_MS + wallClockOffsetMs + Math.floorDiv(clock.getTimeUs(), 1000);
  }

  void setLabels(DatagramLabels labels) {
    this.labels = labels;
  }

  @Override
  public void onMessageEncoded(Message message, byte[] bytes) {
    if (labels != null) {
      labels.onMessageEncoded(message, bytes);
    }
  }

  @Override
  public void onMessagePacked(TrafficClass trafficClass, byte[] bytes) {
    if (labels != null) {
      labels.onMessagePacked(trafficClass, bytes);
    }
  }

  @Override
  public void send(Medium medium, long address, AccessClass accessClass, byte[] bytes) {
    if (labels != null) {
      labels.onDatagramSent(bytes, medium == Medium.RADIO, address == BROADCAST);
    }
    if (isBusy()) {
      int radioFrameCount = medium == Medium.RADIO ? 1 : 0;
      postponedSendCounts[accessClass.ordinal()] += radioFrameCount;
      long senderBootTimeUs = bootTimeUs;
      clock.schedule(
          busyUntilUs,
          () -> {
            postponedSendCounts[accessClass.ordinal()] -= radioFrameCount;
            if (bootTimeUs == senderBootTimeUs) {
              transmit(medium, address, accessClass, bytes);
            }
          });
    } else {
      transmit(medium, address, accessClass, bytes);
    }
  }

  private void transmit(Medium medium, long address, AccessClass accessClass, byte[] bytes) {
    int destination = address == BROADCAST ? Network.BROADCAST : Math.toIntExact(address);
    LinkType linkType = LINK_TYPES[medium.ordinal()];
    AccessCategory category = CATEGORIES[accessClass.ordinal()];
    if (medium == Medium.RADIO) {
      getWindowSendCounts()[accessClass.ordinal()]++;
    }
    shard.addEffect(
        config.deviceId(),
        () -> network.send(station, linkType, destination, category, bytes, bytes.length));
  }

  @Override
  public void onSignatureOperation() {
    chargeCpuTime(FIELD_SIGNATURE_US);
  }

  @Override
  public void onCodingOperation(long byteCount) {
    chargeCpuTime(Math.round(FIELD_CODING_US_PER_BYTE * byteCount));
  }

  private void chargeCpuTime(long durationUs) {
    if (profile == Profile.FIELD) {
      busyUntilUs = Math.max(busyUntilUs, clock.getTimeUs()) + durationUs;
    }
  }

  @Override
  public int getRadioQueueLength(AccessClass accessClass) {
    int index = accessClass.ordinal();
    int length = network.getQueueLength(station, CATEGORIES[index]);
    return length == Network.UNAVAILABLE
        ? UNAVAILABLE
        : length + getWindowSendCounts()[index] + postponedSendCounts[index];
  }

  /**
   * Returns the radio frames of each class that were sent in this window, and are not queued yet.
   */
  private int[] getWindowSendCounts() {
    if (sendCountWindowUs != network.getTimeUs()) {
      sendCountWindowUs = network.getTimeUs();
      Arrays.fill(windowSendCounts, 0);
    }
    return windowSendCounts;
  }

  @Override
  public long getRadioBusyUs() {
    return network.getChannelBusyUs(station);
  }

  @Override
  public boolean isUplinkAttached() {
    return network.isUplinkAttached(station);
  }
}
