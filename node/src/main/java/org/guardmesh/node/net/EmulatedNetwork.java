package org.guardmesh.node.net;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.node.config.EmulatorSettings;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.loop.UdpSocket;
import org.jspecify.annotations.Nullable;

/** Interfaces that one UDP socket tunnels to the emulator, and clocks with emulated errors. */
public final class EmulatedNetwork implements Network {
  private final EmulatorSettings settings;
  private final int deviceId;
  private final EmulatorSignals signals;
  private final ByteBuffer batch = ByteBuffer.allocateDirect(EmulatorRecords.MAX_BATCH_BYTES);
  private final int[] enqueuedCounts = new int[AccessClass.values().length];
  private int lastSignalDbm = SIGNAL_UNAVAILABLE;
  private int datagramAgeUs;
  private @Nullable UdpSocket socket;
  private @Nullable Counters<NodeCounter> counters;

  public EmulatedNetwork(EmulatorSettings settings, int deviceId) throws IOException {
    this.settings = settings;
    this.deviceId = deviceId;
    signals = new EmulatorSignals(settings.signalsFile());
    for (AccessClass accessClass : AccessClass.values()) {
      enqueuedCounts[accessClass.ordinal()] = signals.getDequeuedCount(deviceId, accessClass);
    }
  }

  /** Returns the device clock when the host's {@link System#nanoTime} is {@code hostTimeNs}. */
  public static long toDeviceTimeUs(long hostTimeNs, long originUs, double driftPpm) {
    long hostTimeUs = hostTimeNs / 1_000;
    return originUs + hostTimeUs + (long) Math.floor(hostTimeUs * driftPpm / 1e6);
  }

  @Override
  public void start(EventLoop loop, Receiver receiver, Counters<NodeCounter> counters)
      throws IOException {
    this.counters = counters;
    EmulatorRecords.Handler handler =
        (medium, accessClass, signalDbm, ageUs, senderId, payload) -> {
          if (medium == Medium.RADIO) {
            lastSignalDbm = signalDbm;
          }
          datagramAgeUs = ageUs;
          receiver.onDatagram(medium, senderId, new Datagram(payload), signalDbm);
        };
    socket =
        new UdpSocket(
            loop,
            new InetSocketAddress(NetUtil.LOCALHOST4, settings.localPort()),
            EmulatorRecords.MAX_BATCH_BYTES,
            (datagram, sender) -> {
              if (!EmulatorRecords.readAll(datagram, handler)) {
                counters.increment(NodeCounter.RECEIVE_DROPPED_MALFORMED);
              }
            });
  }

  @Override
  public void send(Medium medium, long address, AccessClass accessClass, byte[] bytes) {
    int peerId = address == BROADCAST ? EmulatorRecords.BROADCAST_PEER : (int) address;
    while (!EmulatorRecords.append(
        batch, medium, accessClass, SIGNAL_UNAVAILABLE, 0, peerId, bytes)) {
      flush();
    }
    if (medium == Medium.RADIO) {
      enqueuedCounts[accessClass.ordinal()]++;
    }
  }

  @Override
  public void flush() {
    if (batch.position() == 0) {
      return;
    }
    try {
      if (!Objects.requireNonNull(socket).send(batch.flip(), settings.address())) {
        Objects.requireNonNull(counters).increment(NodeCounter.SEND_DROPPED_BUFFER_FULL);
      }
    } catch (IOException exception) {
      Objects.requireNonNull(counters).increment(NodeCounter.SEND_DROPPED_ERROR);
    }
    batch.clear();
  }

  @Override
  public Set<Medium> getMedia() {
    return settings.media();
  }

  @Override
  public List<Long> getRelayAddresses() {
    return settings.relayIds();
  }

  @Override
  public List<InterfaceState> getInterfaceStates() {
    return getMedia().stream()
        .map(
            medium ->
                new InterfaceState(
                    medium,
                    "emulator",
                    medium != Medium.UPLINK || isUplinkAttached()
                        ? String.valueOf(deviceId)
                        : null))
        .toList();
  }

  @Override
  public long getTimeUs() {
    return toDeviceTimeUs(System.nanoTime(), settings.clockOriginUs(), settings.clockDriftPpm());
  }

  @Override
  public long getArrivalTimeUs() {
    return getTimeUs() - datagramAgeUs;
  }

  @Override
  public long getWallTimeMs() {
    return System.currentTimeMillis()
        + settings.wallClockOffsetMs()
        + signals.getWallClockStepMs(deviceId);
  }

  @Override
  public int getRadioQueueLength(AccessClass accessClass) {
    return signals.hasRadioSignals(deviceId)
        ? Math.max(
            0,
            enqueuedCounts[accessClass.ordinal()] - signals.getDequeuedCount(deviceId, accessClass))
        : UNAVAILABLE;
  }

  @Override
  public long getRadioBusyUs() {
    return signals.hasRadioSignals(deviceId) ? signals.getBusyUs(deviceId) : UNAVAILABLE;
  }

  @Override
  public int getLastSignalDbm() {
    return lastSignalDbm;
  }

  @Override
  public boolean isUplinkAttached() {
    return signals.isUplinkAttached(deviceId);
  }
}
