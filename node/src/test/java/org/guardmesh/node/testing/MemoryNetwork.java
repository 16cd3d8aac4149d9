package org.guardmesh.node.testing;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.net.Network;

/** A loss-free LAN, and a loss-free radio between posts at most 50 m apart, within one JVM. */
public final class MemoryNetwork {
  private static final double RADIO_RANGE_M = 50;

  private record Station(
      Member member, Set<Medium> media, EventLoop loop, Network.Receiver receiver) {}

  private final Map<Integer, Station> stations = new ConcurrentHashMap<>();
  private final Set<Integer> blockedIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> unpluggedIds = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Duration> wallClockOffsets = new ConcurrentHashMap<>();
  private volatile List<String> bindErrors = List.of();

  /** Puts a device out of every other's radio range, or back. */
  public void setRadioBlocked(int deviceId, boolean isBlocked) {
    if (isBlocked) {
      blockedIds.add(deviceId);
    } else {
      blockedIds.remove(deviceId);
    }
  }

  /** Takes a device off the LAN. */
  public void unplugLan(int deviceId) {
    unpluggedIds.add(deviceId);
  }

  /** Takes a device off both the radio and the LAN, or puts it back. */
  public void setDisconnected(int deviceId, boolean isDisconnected) {
    setRadioBlocked(deviceId, isDisconnected);
    if (isDisconnected) {
      unplugLan(deviceId);
    } else {
      unpluggedIds.remove(deviceId);
    }
  }

  public void setWallClockOffset(int deviceId, Duration offset) {
    wallClockOffsets.put(deviceId, offset);
  }

  /** Sets the bind errors that every interface reports. */
  public void setBindErrors(List<String> errors) {
    bindErrors = errors;
  }

  Network attach(Member member, Set<Medium> media) {
    return new Attachment(member, media);
  }

  void detach(int deviceId) {
    stations.remove(deviceId);
  }

  private boolean isInRadioRange(Member first, Member second) {
    return !blockedIds.contains(first.id())
        && !blockedIds.contains(second.id())
        && first.post().getDistanceM(second.post()) <= RADIO_RANGE_M;
  }

  private final class Attachment implements Network {
    private final Member member;
    private final Set<Medium> media;
    private final long originNs = System.nanoTime();
    private boolean isStarted;

    Attachment(Member member, Set<Medium> media) {
      this.member = member;
      this.media = media;
    }

    @Override
    public void start(EventLoop loop, Receiver receiver, Counters<NodeCounter> counters) {
      isStarted = true;
      stations.put(member.id(), new Station(member, media, loop, receiver));
    }

    @Override
    public void send(Medium medium, long address, AccessClass accessClass, byte[] bytes) {
      if (!isStarted) {
        throw new IllegalStateException("send precedes start, which a real network cannot do");
      }
      stations.forEach(
          (id, station) -> {
            if ((id == address || (address == BROADCAST && id != member.id()))
                && station.media().contains(medium)
                && (medium != Medium.LAN
                    || !(unpluggedIds.contains(id) || unpluggedIds.contains(member.id())))
                && (medium != Medium.RADIO || isInRadioRange(member, station.member()))) {
              Receiver receiver = station.receiver();
              Datagram datagram = new Datagram(bytes);
              station
                  .loop()
                  .execute(
                      () -> receiver.onDatagram(medium, member.id(), datagram, SIGNAL_UNAVAILABLE));
            }
          });
    }

    @Override
    public Set<Medium> getMedia() {
      return media;
    }

    @Override
    public List<Long> getRelayAddresses() {
      return List.of();
    }

    @Override
    public List<InterfaceState> getInterfaceStates() {
      return media.stream()
          .map(
              medium ->
                  new InterfaceState(medium, "memory", String.valueOf(member.id()), bindErrors))
          .toList();
    }

    @Override
    public long getTimeUs() {
      return member.id() * 3_600_000_000L + (System.nanoTime() - originNs) / 1_000;
    }

    @Override
    public long getWallTimeMs() {
      return System.currentTimeMillis()
          + wallClockOffsets.getOrDefault(member.id(), Duration.ZERO).toMillis();
    }

    @Override
    public boolean isUplinkAttached() {
      return false;
    }
  }
}
