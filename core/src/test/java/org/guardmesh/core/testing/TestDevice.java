package org.guardmesh.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;

/** One device of a {@link TestNetwork}: a host with a drifting clock and an in-memory disk. */
public final class TestDevice implements Host, Storage {
  /** A link layer on its own, to which a test attaches the services that it needs. */
  public record LinkStack(NodeContext context, Keyring keyring, LinkLayer link) {}

  private interface Input {
    void onDatagram(Medium medium, long address, Datagram datagram, int signalDbm);
  }

  private record Program(Input input, LongSupplier poller) {}

  private static final long SYNC_US = 5000;

  private final TestNetwork network;
  private final long address;
  private final Member member;
  private final Set<Medium> media;
  private final SplittableRandom random;
  private final Map<String, byte[]> files = new TreeMap<>();
  private final List<Runnable> inputsDuringPause = new ArrayList<>();

  private Program program;
  private boolean isPaused;
  private long clockOriginUs;
  private long wallClockStepMs;
  private long suspendedUs;
  private long clockGainUs;
  private boolean isUplinkDetached;
  private int busyPercent;
  private long busyOffsetUs;
  private double driftPpm;
  private long wakeUpUs = Timer.NEVER;

  TestDevice(
      TestNetwork network,
      long address,
      Member member,
      Set<Medium> media,
      SplittableRandom random) {
    this.network = network;
    this.address = address;
    this.member = member;
    this.media = media;
    this.random = random;
  }

  /** Boots a whole node whose client ignores all events. */
  public MeshNode bootNode() {
    return bootNode(TestNetwork.createSilentListener());
  }

  /** Boots a whole node, in place of whatever ran before. */
  public MeshNode bootNode(ClientListener listener) {
    return bootNode(listener, this);
  }

  /** Boots a whole node on {@code storage}, which can wrap this device's disk. */
  public MeshNode bootNode(ClientListener listener, Storage storage) {
    MeshNode node =
        new MeshNode(
            network.createConfig(member, media),
            network.issueCredentials(member),
            this,
            storage,
            listener,
            resetForBoot());
    program = new Program(node::onDatagram, node::poll);
    return node;
  }

  /** Boots only a link layer, in place of whatever ran before. */
  public LinkStack bootLinkStack() {
    NodeConfig config = network.createConfig(member, media);
    NodeContext context = new NodeContext(config, this, resetForBoot());
    Keyring keyring = new Keyring(network.issueCredentials(member));
    LinkLayer link = new LinkLayer(context, keyring);
    program =
        new Program(
            link::onDatagram,
            () -> {
              context.getTimers().runDueTimers(getTimeUs());
              link.flush();
              return context.getTimers().getNextDeadlineUs();
            });
    return new LinkStack(context, keyring, link);
  }

  /** Cuts the power, which drops unsynced writes. */
  public void crash() {
    program = null;
    isPaused = false;
    inputsDuringPause.clear();
  }

  /** Stops the process. Its clock runs on, and its inputs wait for {@link #resume}. */
  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    inputsDuringPause.forEach(Runnable::run);
    inputsDuringPause.clear();
    poll();
  }

  /** Delivers a datagram now, as if {@code sourceAddress} had sent it. */
  public void receive(Medium medium, long sourceAddress, Datagram datagram) {
    receive(medium, sourceAddress, datagram, SIGNAL_UNAVAILABLE);
  }

  void receive(Medium medium, long sourceAddress, Datagram datagram, int signalDbm) {
    Program current = program;
    runInput(current, () -> current.input().onDatagram(medium, sourceAddress, datagram, signalDbm));
  }

  /** Moves the monotonic clock forward by {@code gainUs}. Many small gains emulate an NTP slew. */
  public void advanceClock(long gainUs) {
    clockGainUs += gainUs;
  }

  /** Suspends the host to RAM while the network runs for {@code durationMs}. */
  public void suspendForMs(long durationMs) {
    long startUs = getTimeUs();
    pause();
    network.runForMs(durationMs);
    suspendedUs += getTimeUs() - startUs;
    resume();
  }

  @Override
  public long getRunningTimeUs() {
    return getTimeUs() - suspendedUs;
  }

  public void stepWallClock(long stepMs) {
    wallClockStepMs += stepMs;
  }

  /** Makes the uplink interface report that it has no cell. */
  public void detachUplink() {
    isUplinkDetached = true;
  }

  /** Makes the radio report a channel that is 90% busy. Links are not affected. */
  public void reportJamming() {
    reportBusyPercent(90);
  }

  /** Makes the radio report a channel that is {@code percent} busy. Links are not affected. */
  public void reportBusyPercent(int percent) {
    busyOffsetUs =
        busyPercent == 0
            ? 0
            : busyOffsetUs + getTimeUs() * busyPercent / 100 - getTimeUs() * percent / 100;
    busyPercent = percent;
  }

  public Member getMember() {
    return member;
  }

  public long getAddress() {
    return address;
  }

  /** Returns the disk's files, which a test may modify while the device is off. */
  public Map<String, byte[]> getFiles() {
    return files;
  }

  @Override
  public long getTimeUs() {
    return clockOriginUs + clockGainUs + (long) (network.getNowUs() * (1 + driftPpm / 1e6));
  }

  @Override
  public long getWallTimeMs() {
    return 1_800_000_000_000L + network.getNowUs() / 1000 + wallClockStepMs;
  }

  @Override
  public void send(Medium medium, long address, AccessClass accessClass, byte[] bytes) {
    assertThat(bytes.length).isLessThanOrEqualTo(MAX_DATAGRAM_BYTES);
    if (hasMedium(medium)) {
      network.send(this, medium, address, bytes);
    }
  }

  @Override
  public int getRadioQueueLength(AccessClass accessClass) {
    return UNAVAILABLE;
  }

  @Override
  public long getRadioBusyUs() {
    return busyPercent > 0 ? busyOffsetUs + getTimeUs() * busyPercent / 100 : UNAVAILABLE;
  }

  @Override
  public boolean isUplinkAttached() {
    return hasMedium(Medium.UPLINK) && !isUplinkDetached;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    if (!files.containsKey(name)) {
      throw new FileNotFoundException(name);
    }
    return files.get(name);
  }

  @Override
  public void append(String name, byte[] bytes, Completion completion) {
    completeLater(
        () -> files.merge(name, bytes, org.bouncycastle.util.Arrays::concatenate), completion);
  }

  @Override
  public void delete(String name, Completion completion) {
    completeLater(() -> files.remove(name), completion);
  }

  boolean hasMedium(Medium medium) {
    return media.contains(medium);
  }

  void poll() {
    if (program == null || isPaused) {
      return;
    }
    long deadlineUs = program.poller().getAsLong();
    if (deadlineUs == Timer.NEVER) {
      return;
    }
    long dueUs = network.getNowUs() + Math.max(1, deadlineUs - getTimeUs());
    if (dueUs < wakeUpUs || wakeUpUs <= network.getNowUs()) {
      wakeUpUs = dueUs;
      network.schedule(
          dueUs - network.getNowUs(),
          () -> {
            if (wakeUpUs == dueUs) {
              poll();
            }
          });
    }
  }

  private byte[] resetForBoot() {
    crash();
    clockOriginUs = random.nextLong(1L << 46);
    driftPpm = random.nextBoolean() ? 100 : -100;
    byte[] entropy = new byte[32];
    random.nextBytes(entropy);
    return entropy;
  }

  /** Defers the check of {@link #program}, which is still unset while a node is constructed. */
  void completeLater(Runnable operation, Completion completion) {
    long bootOriginUs = clockOriginUs;
    network.schedule(
        SYNC_US,
        () -> {
          if (program != null && clockOriginUs == bootOriginUs) {
            operation.run();
            runInput(program, () -> completion.onComplete(null));
          }
        });
  }

  private void runInput(Program target, Runnable input) {
    if (target == null) {
      return;
    }
    if (isPaused) {
      inputsDuringPause.add(input);
    } else {
      input.run();
      poll();
    }
  }
}
