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
import org.guardmesh.node.config.InterfaceSettings;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.wifi.BeaconBatcher;
import org.jspecify.annotations.Nullable;

/** Real interfaces and clocks. */
public final class SystemNetwork implements Network {
  private static final long REFRESH_INTERVAL_MS = 1_000;

  private final InterfaceSettings settings;
  private final BootClock clock;
  private final Map<Medium, ManagedInterface> interfaces = new EnumMap<>(Medium.class);

  private final @Nullable BeaconBatcher batcher;

  public SystemNetwork(InterfaceSettings settings) throws IOException {
    this.settings = settings;
    clock = BootClock.createSystemClock();
    batcher = settings.radioInterface() == null ? null : new BeaconBatcher(clock::getTimeUs);
  }

  @Override
  public void start(EventLoop loop, Receiver receiver, Counters<NodeCounter> counters) {
    for (Medium medium : getMedia()) {
      ManagedInterface managed =
          new ManagedInterface(
              medium,
              settings,
              loop,
              clock::getTimeUs,
              medium == Medium.RADIO ? batcher : null,
              receiver,
              counters);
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
  public long getRunningTimeUs() {
    return System.nanoTime() / 1_000;
  }

  @Override
  public long getWallTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public void send(Medium medium, long address, AccessClass accessClass, byte[] bytes) {
    Objects.requireNonNull(interfaces.get(medium)).send(address, accessClass, bytes);
  }

  @Override
  public long getArrivalTimeUs() {
    return batcher == null ? getTimeUs() : batcher.getArrivalTimeUs();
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
