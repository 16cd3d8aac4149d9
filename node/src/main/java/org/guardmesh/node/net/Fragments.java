package org.guardmesh.node.net;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.platform.Host;
import org.jspecify.annotations.Nullable;

/** Splits datagrams into packets that every IPv4 path carries, and reassembles them. */
final class Fragments {
  /** The UDP payload of a 576-byte IPv4 packet. */
  static final int SAFE_BYTES = 548;

  // The high four bits of a datagram's first byte are its version, which is never 0.
  private static final byte FRAGMENT = 1;

  private static final int FRAGMENT_HEADER_BYTES = 8;
  private static final int FRAGMENT_BYTES = SAFE_BYTES - FRAGMENT_HEADER_BYTES;

  /** A datagram whose fragments are arriving. */
  private static final class Partial {
    private final byte[] bytes;
    private int missingMask;

    private Partial(int length) {
      bytes = new byte[length];
      missingMask = (2 << ((length - 1) / FRAGMENT_BYTES)) - 1;
    }
  }

  private final Map<Long, Partial> partials = new PeerTable<>();

  static boolean isFragment(byte[] packet) {
    return packet.length > FRAGMENT_HEADER_BYTES && packet[0] == FRAGMENT;
  }

  static List<byte[]> createFragments(byte[] datagram) {
    List<byte[]> fragments = new ArrayList<>();
    for (int offset = 0; offset < datagram.length; offset += FRAGMENT_BYTES) {
      int length = Math.min(FRAGMENT_BYTES, datagram.length - offset);
      fragments.add(
          ByteBuffer.allocate(FRAGMENT_HEADER_BYTES + length)
              .put(FRAGMENT)
              // The end of the authentication tag is an ID that no outsider can predict.
              .put(datagram, datagram.length - Integer.BYTES, Integer.BYTES)
              .putChar((char) datagram.length)
              .put((byte) fragments.size())
              .put(datagram, offset, length)
              .array());
    }
    return fragments;
  }

  /**
   * Returns the datagram that {@code packet} completes, or null. Returns a malformed fragment
   * unchanged, so that the protocol counts and drops it.
   */
  byte @Nullable [] addFragment(byte[] packet) {
    ByteBuffer fragment = ByteBuffer.wrap(packet).position(1);
    long datagramId = fragment.getInt();
    int length = fragment.getChar();
    int index = Byte.toUnsignedInt(fragment.get());
    int offset = index * FRAGMENT_BYTES;
    if (length > Host.MAX_DATAGRAM_BYTES
        || fragment.remaining() != Math.min(FRAGMENT_BYTES, length - offset)) {
      return packet;
    }
    long key = datagramId << Character.SIZE | length;
    Partial partial = partials.computeIfAbsent(key, unused -> new Partial(length));
    fragment.get(partial.bytes, offset, fragment.remaining());
    partial.missingMask &= ~(1 << index);
    if (partial.missingMask != 0) {
      return null;
    }
    partials.remove(key);
    return partial.bytes;
  }
}
