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

/** Real interfaces and clocks. */
public final class UdpNetwork implements Network {
  private static final long REFRESH_INTERVAL_MS = 1_000;

  /** An idle node sends beacons and link state at under this rate. */
  private static final int MAX_IDLE_SENDS_PER_S = 12;

  private static final int MAX_IDLE_SEND_BURST = 5;
  private static final long ACTIVE_PERIOD_US = 2_000_000;

  private final InterfaceSettings settings;
  private final BootClock clock;
  private final Map<Medium, UdpInterface> interfaces = new EnumMap<>(Medium.class);

  private final TokenBucket idleSendBudget =
      new TokenBucket(MAX_IDLE_SENDS_PER_S, MAX_IDLE_SEND_BURST);
  private long activeUntilUs;

  public UdpNetwork(InterfaceSettings settings) throws IOException {
    this.settings = settings;
    clock = BootClock.createSystemClock();
  }

  @Override
  public void start(EventLoop loop, Receiver receiver, Counters<NodeCounter> counters) {
    for (Medium medium : getMedia()) {
      int port = medium == Medium.UPLINK ? settings.uplinkPort() : settings.meshPort();
      UdpInterface udpInterface =
          new UdpInterface(
              medium, settings.findInterfaceName(medium), port, loop, receiver, counters);
      interfaces.put(medium, udpInterface);
      udpInterface.refresh();
    }
    loop.repeat(REFRESH_INTERVAL_MS, () -> interfaces.values().forEach(UdpInterface::refresh));
  }

  @Override
  public Set<Medium> getMedia() {
    return settings.getMedia();
  }

  @Override
  public List<Long> getRelayAddresses() {
    return settings.relays().stream().map(UdpInterface::packAddress).toList();
  }

  @Override
  public List<InterfaceState> getInterfaceStates() {
    return interfaces.values().stream().map(UdpInterface::getState).toList();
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
    UdpInterface uplink = interfaces.get(Medium.UPLINK);
    return uplink != null && uplink.isUp();
  }
}
