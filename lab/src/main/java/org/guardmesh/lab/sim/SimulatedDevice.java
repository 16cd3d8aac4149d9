package org.guardmesh.lab.sim;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.emulator.AccessCategory;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.emulator.Network;
import org.guardmesh.lab.scenario.ClockErrors;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.Seeds;
import org.jspecify.annotations.Nullable;

/** One device's clocks, disk and power state, and the node that runs on it. */
final class SimulatedDevice implements Host {
  private static final int ENTROPY_BYTES = 32;
  private static final long UNKNOWN_DEADLINE = Long.MIN_VALUE;

  /** The true wall clock at time 0. It is a constant so that a seed determines the history. */
  private static final long EPOCH_MS = Instant.parse("2026-05-02T19:00:00Z").toEpochMilli();

  private static final LinkType[] LINK_TYPES = LinkType.values();
  private static final AccessCategory[] CATEGORIES = AccessCategory.values();

  private final NodeConfig config;
  private final int station;
  private final VirtualClock clock;
  private final Network<byte[]> network;
  private final Shard shard;
  private final int indexInShard;
  private final SplittableRandom random;
  private final SimulatedDisk disk;
  private final long driftPpb;
  private final int[] windowSendCounts = new int[CATEGORIES.length];
  private final Map<String, Long> countersOfPastBoots = new TreeMap<>();

  /** Disk completions and datagrams that a pause interrupted. */
  private final List<Runnable> deferredInputs = new ArrayList<>();

  private @Nullable Protocol node;
  private @Nullable InProcessSession session;
  private boolean isPaused;
  private boolean hasClientWork;
  private long sendCountWindowUs;
  private long bootTimeUs;
  private long clockOriginUs;
  private long wallClockOffsetMs;
  private long lastReceiveTimeUs = Long.MIN_VALUE;
  private long deadlineUs = UNKNOWN_DEADLINE;

  SimulatedDevice(NodeConfig config, int station, long seed, Shard shard, int indexInShard) {
    this.config = config;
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
            clock, Seeds.createRandom(seed, Seeds.Stream.DISK, config.deviceId()), this::runInput);
  }

  NodeConfig getConfig() {
    return config;
  }

  int getStation() {
    return station;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the node, or null while the device is down. */
  @Nullable Protocol getNode() {
    return node;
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
    InProcessSession newSession = new InProcessSession(this, this::requestClientWork);
    session = newSession;
    node = factory.create(config, this, disk, newSession, entropy);
    requestPoll();
    return newSession;
  }

  void crash(Disk diskState) {
    countersOfPastBoots.putAll(getCounters());
    node = null;
    session = null;
    isPaused = false;
    hasClientWork = false;
    deferredInputs.clear();
    disk.crash(diskState);
    shard.wakeups.setWakeup(indexInShard, WakeupQueue.NEVER);
  }

  void pause() {
    isPaused = true;
    shard.wakeups.setWakeup(indexInShard, WakeupQueue.NEVER);
  }

  void resume() {
    isPaused = false;
    deferredInputs.forEach(Runnable::run);
    deferredInputs.clear();
    requestPoll();
  }

  void stepWallClock(long stepMs) {
    wallClockOffsetMs += stepMs;
  }

  /** Returns a time after an exponential delay, but not before the previous result. */
  long drawReceiveTimeUs(long meanDelayUs) {
    long delayUs = (long) (random.nextExponential() * meanDelayUs);
    lastReceiveTimeUs = Math.max(lastReceiveTimeUs, clock.getTimeUs() + delayUs);
    return lastReceiveTimeUs;
  }

  void receiveDatagram(Medium medium, int sender, Datagram datagram) {
    Protocol receiver = node;
    if (receiver == null) {
      return;
    }
    if (isPaused) {
      deferredInputs.add(() -> receiver.onDatagram(medium, sender, datagram));
    } else {
      receiver.onDatagram(medium, sender, datagram);
      pollNode(receiver);
    }
  }

  /** Runs the node at the time that it or its client requested. */
  void wakeUp() {
    deadlineUs = UNKNOWN_DEADLINE;
    pollNode(Objects.requireNonNull(node));
  }

  /** Makes the node run at the current time, unless the device is down or paused. */
  void requestPoll() {
    deadlineUs = UNKNOWN_DEADLINE;
    if (node != null && !isPaused) {
      shard.wakeups.setWakeup(indexInShard, clock.getTimeUs());
    }
  }

  private void requestClientWork() {
    if (!hasClientWork) {
      hasClientWork = true;
      requestPoll();
    }
  }

  private void runInput(Runnable input) {
    if (isPaused) {
      deferredInputs.add(input);
    } else {
      input.run();
      requestPoll();
    }
  }

  private void pollNode(Protocol runningNode) {
    long nextDeadlineUs;
    do {
      if (hasClientWork) {
        Objects.requireNonNull(session).runPending(runningNode);
        hasClientWork = false;
      }
      nextDeadlineUs = runningNode.poll();
    } while (hasClientWork);
    if (nextDeadlineUs != deadlineUs) {
      deadlineUs = nextDeadlineUs;
      shard.wakeups.setWakeup(
          indexInShard, Math.max(toHarnessTimeUs(deadlineUs), clock.getTimeUs() + 1));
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

  @Override
  public void send(Medium medium, long address, AccessClass accessClass, byte[] bytes) {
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
  public int getRadioQueueLength(AccessClass accessClass) {
    int length = network.getQueueLength(station, CATEGORIES[accessClass.ordinal()]);
    return length == Network.UNAVAILABLE
        ? UNAVAILABLE
        : length + getWindowSendCounts()[accessClass.ordinal()];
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
