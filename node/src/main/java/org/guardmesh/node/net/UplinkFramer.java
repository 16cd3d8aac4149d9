package org.guardmesh.node.net;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Carries datagrams to and from one uplink peer, over a path that may silently drop large packets.
 *
 * <p>A receiver acknowledges the size of large datagrams. Without that, the sender splits them into
 * fragments that every IPv4 path carries, and sends one a second whole as well, as the probe of RFC
 * 8899. docs/internals/links.md has the packets.
 */
final class UplinkFramer {
  private static final byte ACKNOWLEDGEMENT = 2;

  private static final int ACKNOWLEDGEMENT_BYTES = 3;
  private static final long TIMEOUT_US = 1_000_000;
  private static final long ACKNOWLEDGEMENT_INTERVAL_US = 250_000;

  /** Longer than a bridge's probe interval. */
  private static final long OUTAGE_US = 2_000_000;

  private final Fragments fragments;
  private int maxBytes = Host.MAX_DATAGRAM_BYTES;
  private long probedUs = Timer.DISTANT_PAST_US;

  // The largest datagram that awaits an acknowledgement, and when the wait ends.
  private int pendingBytes;
  private long timeoutUs = Timer.NEVER;

  // The last acknowledgement received, and the last one sent.
  private int confirmedBytes;
  private long confirmedUs = Timer.DISTANT_PAST_US;
  private int acknowledgedBytes;
  private long acknowledgedUs = Timer.DISTANT_PAST_US;

  // When the last packet arrived, and maxBytes at that time.
  private long heardUs = Timer.DISTANT_PAST_US;
  private int heardMaxBytes = Host.MAX_DATAGRAM_BYTES;

  /** At most one timeout is undone for each acknowledgement, as a peer may just send rarely. */
  private boolean mayUndoTimeout = true;

  /** All peers share the bounded table of {@code fragments}. */
  UplinkFramer(Fragments fragments) {
    this.fragments = fragments;
  }

  /** Returns the UDP payloads that carry {@code datagram}. */
  List<byte[]> createPackets(byte[] datagram, long nowUs) {
    if (nowUs >= timeoutUs) {
      maxBytes = Fragments.SAFE_BYTES;
      clearPending();
    }
    if (datagram.length > maxBytes) {
      List<byte[]> packets = Fragments.createFragments(datagram);
      if (nowUs - probedUs >= TIMEOUT_US) {
        probedUs = nowUs;
        packets.add(datagram);
      }
      return packets;
    }
    if (datagram.length > Fragments.SAFE_BYTES
        && (datagram.length > confirmedBytes
            || nowUs - confirmedUs >= 2 * ACKNOWLEDGEMENT_INTERVAL_US)) {
      pendingBytes = Math.max(pendingBytes, datagram.length);
      timeoutUs = Math.min(timeoutUs, nowUs + TIMEOUT_US);
    }
    return List.of(datagram);
  }

  /** Returns the datagram that {@code packet} is or completes, or null. */
  byte @Nullable [] receivePacket(byte[] packet, Consumer<byte[]> replySender, long nowUs) {
    undoTimeoutOfOutage(nowUs);
    if (Fragments.isFragment(packet)) {
      return fragments.addFragment(packet);
    }
    if (packet.length == ACKNOWLEDGEMENT_BYTES && packet[0] == ACKNOWLEDGEMENT) {
      confirmedBytes = ByteBuffer.wrap(packet).getChar(1);
      confirmedUs = nowUs;
      maxBytes = Math.max(maxBytes, confirmedBytes);
      heardMaxBytes = maxBytes;
      mayUndoTimeout = true;
      if (confirmedBytes >= pendingBytes) {
        clearPending();
      }
      return null;
    }
    if (packet.length > Fragments.SAFE_BYTES
        && (packet.length > acknowledgedBytes
            || nowUs - acknowledgedUs >= ACKNOWLEDGEMENT_INTERVAL_US)) {
      acknowledgedBytes = packet.length;
      acknowledgedUs = nowUs;
      replySender.accept(
          ByteBuffer.allocate(ACKNOWLEDGEMENT_BYTES)
              .put(ACKNOWLEDGEMENT)
              .putChar((char) packet.length)
              .array());
    }
    return packet;
  }

  /** An outage drops packets of every size, and fragments would slow the catch-up after it. */
  private void undoTimeoutOfOutage(long nowUs) {
    if (nowUs - heardUs >= OUTAGE_US
        && mayUndoTimeout
        && (maxBytes < heardMaxBytes || timeoutUs != Timer.NEVER)) {
      maxBytes = heardMaxBytes;
      mayUndoTimeout = false;
      clearPending();
    }
    heardUs = nowUs;
    heardMaxBytes = maxBytes;
  }

  private void clearPending() {
    pendingBytes = 0;
    timeoutUs = Timer.NEVER;
  }
}
