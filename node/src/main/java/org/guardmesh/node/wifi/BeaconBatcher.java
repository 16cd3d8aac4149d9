package org.guardmesh.node.wifi;

import com.sun.jna.Memory;
import com.sun.jna.NativeLong;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.guardmesh.node.loop.ChannelReader;
import org.guardmesh.node.loop.UdpSocket;

/**
 * Lets the neighbors' routine beacons wait in a socket of their own until the node wakes for
 * another reason. Waking for each one is most of an idle node's CPU time; see
 * journal/design/node-latency.md. The kernel's timestamps give the protocol their true arrival
 * times.
 */
public final class BeaconBatcher {
  private static final int SIOCGSTAMP = 0x8906;
  private static final int NO_DESCRIPTOR = -1;

  private final LongSupplier deviceClockUs;
  private final KernelTimestamps timestamps;
  private final Memory timeValue = new Memory(2L * NativeLong.SIZE);

  /** The batched socket, while the protocol handles one of its datagrams. */
  private int currentDescriptor = NO_DESCRIPTOR;

  public BeaconBatcher(LongSupplier deviceClockUs) {
    this.deviceClockUs = deviceClockUs;
    timestamps = new KernelTimestamps(deviceClockUs);
  }

  /** Divides the broadcasts between two sockets that are bound to the same address. */
  public void splitBroadcasts(UdpSocket immediate, UdpSocket batched) throws IOException {
    RawSocket.attachFilter(
        Descriptors.getDescriptor(immediate.getChannel()), FrameFilter.compileUdpProgram(false));
    int descriptor = Descriptors.getDescriptor(batched.getChannel());
    RawSocket.attachFilter(descriptor, FrameFilter.compileUdpProgram(true));
    startBatching(batched.getReader(), descriptor);
  }

  void startBatching(ChannelReader reader, int descriptor) {
    Libc.ioctl(descriptor, SIOCGSTAMP, timeValue); // The first call turns timestamps on.
    reader.startBatching(
        source ->
            () -> {
              currentDescriptor = descriptor;
              try {
                boolean hasRead = source.readDatagram();
                if (!hasRead) {
                  timestamps.onSocketEmpty();
                }
                return hasRead;
              } finally {
                currentDescriptor = NO_DESCRIPTOR;
              }
            });
  }

  /** Returns when the datagram that the protocol is handling arrived, on the device clock. */
  public long getArrivalTimeUs() {
    if (currentDescriptor == NO_DESCRIPTOR
        || Libc.ioctl(currentDescriptor, SIOCGSTAMP, timeValue) != 0) {
      return deviceClockUs.getAsLong();
    }
    return timestamps.toDeviceTimeUs(
        1_000_000 * timeValue.getNativeLong(0).longValue()
            + timeValue.getNativeLong(NativeLong.SIZE).longValue());
  }
}
