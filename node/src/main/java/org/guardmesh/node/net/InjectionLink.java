package org.guardmesh.node.net;

import java.io.IOException;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.node.wifi.DriverSampler;
import org.guardmesh.node.wifi.InjectionSocket;
import org.guardmesh.node.wifi.RadioAddresses;
import org.guardmesh.node.wifi.WifiDevice;

/** Raw 802.11 frames on a monitor interface. The protocol's addresses are MAC addresses. */
record InjectionLink(WifiDevice device, InjectionSocket socket, DriverSampler sampler)
    implements Link {
  @Override
  public String getAddress() {
    return RadioAddresses.formatMacAddress(device.macAddress());
  }

  @Override
  public boolean send(long address, AccessClass accessClass, byte[] bytes) throws IOException {
    return socket.send(address, accessClass, bytes);
  }

  @Override
  public int getQueueLength(AccessClass accessClass) {
    return socket.getQueueLength(accessClass);
  }

  @Override
  public long getBusyUs() {
    return sampler.getBusyUs();
  }

  @Override
  public void close() {
    sampler.close();
    socket.close();
  }
}
