package org.guardmesh.node.wifi;

import io.netty.util.NetUtil;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/** The addresses that a device derives from its ID. A MAC address is a big-endian 48-bit value. */
public final class RadioAddresses {
  static final long BROADCAST = 0xffff_ffff_ffffL;

  /** The BSSID of every frame. It is locally administered, and 67:6d is "gm". */
  static final long BSSID = 0x0267_6d00_0001L;

  static final int MAC_ADDRESS_BYTES = 6;

  private static final long MAC_PREFIX = 0x0267_6d01_0000L;
  private static final int IPV4_PREFIX = 10 << 24 | 44 << 16;

  private RadioAddresses() {}

  public static long getMacAddress(int deviceId) {
    return MAC_PREFIX | deviceId;
  }

  static String formatIpv4Address(int deviceId) {
    return NetUtil.intToIpAddress(IPV4_PREFIX | deviceId) + "/16";
  }

  /** Returns the MAC address that goes with a derived {@code ipv4Address}, or 0 for any other. */
  public static long findMacAddress(int ipv4Address) {
    return (ipv4Address & ~0xffff) == IPV4_PREFIX ? getMacAddress(ipv4Address & 0xffff) : 0;
  }

  public static String formatMacAddress(long address) {
    ByteBuffer bytes = ByteBuffer.allocate(MAC_ADDRESS_BYTES);
    writeMacAddress(bytes, address);
    return HexFormat.ofDelimiter(":").formatHex(bytes.array());
  }

  static long readMacAddress(ByteBuffer input, int offset) {
    long address = 0;
    for (int index = 0; index < MAC_ADDRESS_BYTES; index++) {
      address = address << 8 | Byte.toUnsignedLong(input.get(offset + index));
    }
    return address;
  }

  static void writeMacAddress(ByteBuffer output, long address) {
    for (int index = MAC_ADDRESS_BYTES - 1; index >= 0; index--) {
      output.put((byte) (address >>> (8 * index)));
    }
  }
}
