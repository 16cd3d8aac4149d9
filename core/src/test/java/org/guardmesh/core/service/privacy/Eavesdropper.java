package org.guardmesh.core.service.privacy;

import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.testing.StaffedChain;

/** A device of a chain that hears every transmission, and asks each source for each of its keys. */
final class Eavesdropper {
  private final StaffedChain chain;
  private final MeshNode node;
  private final CapturedTraffic traffic;

  Eavesdropper(StaffedChain chain, int deviceId) {
    this.chain = chain;
    node = chain.getClient(deviceId).getNode();
    traffic = new CapturedTraffic(node.getKeyring(), deviceId, StaffedChain.SCREEN_ID);
    chain.getNetwork().setObserver(transmission -> traffic.addDatagram(transmission.bytes()));
  }

  boolean canRead(String text) {
    traffic.findGrants().stream()
        .map(KeyGrant::name)
        .distinct()
        .forEach(
            name ->
                node.getRouting()
                    .getRouter()
                    .send(name.source(), TrafficClass.CONTROL, new KeyRequest(name)));
    chain.runForMs(500);
    return traffic.canRead(text);
  }
}
