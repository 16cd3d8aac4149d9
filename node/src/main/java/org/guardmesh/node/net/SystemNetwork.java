package org.guardmesh.node.net;

import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.node.config.InterfaceSettings;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.jspecify.annotations.Nullable;

/** Real interfaces and clocks. */
public final class SystemNetwork implements Network {
  private static final long REFRESH_INTERVAL_MS = 1_000;

  /** An idle node sends beacons and link state at under this rate. */
  private static final int MAX_IDLE_SENDS_PER_S = 12;

  private static final int MAX_IDLE_SEND_BURST = 5;
  private static final long ACTIVE_PERIOD_US = 2_000_000;

  private final InterfaceSettings settings;
  private final BootClock clock;
  private final Map<Medium, ManagedInterface> interfaces = new EnumMap<>(Medium.class);

  private final TokenBucket idleSendBudget =
      new TokenBucket(MAX_IDLE_SENDS_PER_S, MAX_IDLE_SEND_BURST);
  private long activeUntilUs;

  public SystemNetwork(InterfaceSettings settings) throws IOException {
    this.settings = settings;
    clock = BootClock.createSystemClock();
  }

  @Override
  public void start(EventLoop loop, Receiver receiver, Counters<NodeCounter> counters) {
    for (Medium medium : getMedia()) {
      ManagedInterface managed = new ManagedInterface(medium, settings, loop, receiver, counters);
      interfaces.put(medium, managed);
      managed.refresh();
    }
    loop.repeat(REFRESH_INTERVAL_MS, () -> interfaces.values().forEach(ManagedInterface::refresh));
  }

  @Override
  public Set<Medium> getMedia() {
    return settings.getMedia();
  }

  @Override
  public List<Long> getRelayAddresses() {
    return settings.relays().stream().map(UdpLink::packAddress).toList();
  }

  @Override
  public List<InterfaceState> getInterfaceStates() {
    return interfaces.values().stream().map(ManagedInterface::getState).toList();
  }

  @Override
  public long getTimeUs() {
    return clock.getTimeUs();
  }

  @Override
  public long getWallTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public void send(Medium medium, long address, AccessClass accessClass, byte[] bytes) {
    Objects.requireNonNull(interfaces.get(medium)).send(address, accessClass, bytes);
    long nowUs = getTimeUs();
    if (!idleSendBudget.tryTake(1, nowUs)) {
      activeUntilUs = nowUs + ACTIVE_PERIOD_US;
    }
  }

  /**
   * Returns {@code idle_batch_ms} while this node forwards nothing. Batching the neighbors' beacons
   * saves most of the idle CPU time, but the first alert or join waits at every idle hop, so it is
   * off by default. Turn it on where battery life matters more and paths are a few hops long. See
   * journal/node-cost.md.
   */
  @Override
  public long getReceiveDelayUs() {
    return getTimeUs() < activeUntilUs ? 0 : 1_000L * settings.idleBatchMs();
  }

  @Override
  public boolean isUplinkAttached() {
    return findLink(Medium.UPLINK) != null;
  }

  @Override
  public int getRadioQueueLength(AccessClass accessClass) {
    Link radio = findLink(Medium.RADIO);
    return radio == null ? UNAVAILABLE : radio.getQueueLength(accessClass);
  }

  @Override
  public long getRadioBusyUs() {
    Link radio = findLink(Medium.RADIO);
    return radio == null ? UNAVAILABLE : radio.getBusyUs();
  }

  @Override
  public int getLastSignalDbm() {
    ManagedInterface radio = interfaces.get(Medium.RADIO);
    return radio == null ? SIGNAL_UNAVAILABLE : radio.getLastSignalDbm();
  }

  private @Nullable Link findLink(Medium medium) {
    ManagedInterface managed = interfaces.get(medium);
    return managed == null ? null : managed.getLink();
  }
}
