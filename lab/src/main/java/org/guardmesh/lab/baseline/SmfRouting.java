package org.guardmesh.lab.baseline;

import org.guardmesh.core.platform.Medium;

/** Simplified Multicast Forwarding (RFC 6621), with the E-CDS or the S-MPR relay set. */
final class SmfRouting implements Routing {
  private final int deviceId;
  private final boolean isSourceSpecific;
  private final Neighborhood neighborhood;
  private boolean isEssential;

  SmfRouting(Station station) {
    deviceId = station.deviceId;
    isSourceSpecific = station.settings.get(Setting.MPR_COVERAGE) > 0;
    neighborhood = new Neighborhood(station, this::electRelay);
  }

  private void electRelay() {
    isEssential =
        !isSourceSpecific
            && RelaySelection.isEssential(deviceId, neighborhood.listSymmetricLinks());
  }

  @Override
  public void onControl(int sender, Medium medium, long address, Packet.Part part) {
    neighborhood.onHello(sender, medium, address, (Packet.Hello) part);
  }

  @Override
  public boolean isRelayFor(int sender) {
    return isSourceSpecific ? neighborhood.isSelectedBy(sender) : isEssential;
  }
}
