package org.guardmesh.node.net;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Carries datagrams over a LAN that may silently drop large packets on the way to some members.
 *
 * <p>A sender of large datagrams also broadcasts probes of the largest size, followed by a small
 * query. A member that receives the query but no probe requests fragments. Unlike {@link
 * UplinkFramer}, this takes no silence for a small MTU, since one paused member would then cause
 * fragments for all. docs/internals/links.md has the packets.
 */
final class LanFramer {
  private static final byte PROBE = 3;
  private static final byte QUERY = 4;
  private static final byte FRAGMENT_REQUEST = 5;

  /** Random loss must drop all probes in {@link #PROBE_TIMEOUT_US} to cause a request. */
  private static final int PROBE_COUNT = 3;

  private static final long PROBE_INTERVAL_US = 1_000_000;
  private static final long PROBE_TIMEOUT_US = 2_500_000;
  private static final long REQUEST_TIMEOUT_US = 10_000_000;

  private final LongSupplier clockUs;
  private final Fragments fragments = new Fragments();
  private final Map<Long, Long> probeTimesUsBySender = new PeerTable<>();
  private long probedUs = Timer.DISTANT_PAST_US;
  private long requestedUs = Timer.DISTANT_PAST_US;

  LanFramer(LongSupplier clockUs) {
    this.clockUs = clockUs;
  }

  /** Returns the UDP payloads that carry {@code datagram}. */
  List<byte[]> createPackets(byte[] datagram) {
    return datagram.length > Fragments.SAFE_BYTES && isFragmenting()
        ? Fragments.createFragments(datagram)
        : List.of(datagram);
  }

  /** Returns the UDP payloads to broadcast after {@code datagram}, in order; usually none. */
  List<byte[]> createProbes(byte[] datagram) {
    if ((datagram.length <= Fragments.SAFE_BYTES && !isFragmenting())
        || clockUs.getAsLong() - probedUs < PROBE_INTERVAL_US) {
      return List.of();
    }
    probedUs = clockUs.getAsLong();
    byte[] probe = new byte[Host.MAX_DATAGRAM_BYTES];
    probe[0] = PROBE;
    List<byte[]> packets = new ArrayList<>(Collections.nCopies(PROBE_COUNT, probe));
    packets.add(new byte[] {QUERY});
    return packets;
  }

  /** Returns the datagram that {@code packet} is or completes, or null. */
  byte @Nullable [] receivePacket(long sender, byte[] packet, Consumer<byte[]> replySender) {
    if (Fragments.isFragment(packet)) {
      return fragments.addFragment(packet);
    }
    if (packet.length == Host.MAX_DATAGRAM_BYTES && packet[0] == PROBE) {
      probeTimesUsBySender.put(sender, clockUs.getAsLong());
    } else if (packet.length == 1 && packet[0] == QUERY) {
      long probeTimeUs = probeTimesUsBySender.getOrDefault(sender, Timer.DISTANT_PAST_US);
      if (clockUs.getAsLong() - probeTimeUs >= PROBE_TIMEOUT_US) {
        replySender.accept(new byte[] {FRAGMENT_REQUEST});
      }
    } else if (packet.length == 1 && packet[0] == FRAGMENT_REQUEST) {
      requestedUs = clockUs.getAsLong();
    } else {
      return packet;
    }
    return null;
  }

  private boolean isFragmenting() {
    return clockUs.getAsLong() - requestedUs < REQUEST_TIMEOUT_US;
  }
}
