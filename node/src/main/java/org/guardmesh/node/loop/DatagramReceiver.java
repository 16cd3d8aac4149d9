package org.guardmesh.node.loop;

import org.guardmesh.core.platform.Host;

/** Handles the datagrams of one network interface. */
public interface DatagramReceiver {
  /**
   * Handles a datagram.
   *
   * @param sender the address for replies
   * @param signalDbm the received power, or {@link Host#SIGNAL_UNAVAILABLE}
   */
  void onDatagram(long sender, byte[] bytes, int signalDbm);
}
