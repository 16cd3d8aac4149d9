package org.guardmesh.core.routing;

import java.util.Arrays;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.UplinkPort;
import org.guardmesh.core.platform.Medium;

/**
 * The last {@link BackboneStatus} of each neighbor, packed by slot so that a beacon costs one
 * store.
 */
final class NeighborStatuses {
  private static final int ADVERTISER_ID_MASK = 0xffff;
  private static final int KNOWN = 1 << 16;
  private static final int MEMBER = 1 << 17;
  private static final int SPARSE = 1 << 18;

  private final UplinkPort uplinkPort;
  private int[] statuses = new int[64];

  NeighborStatuses(LinkLayer link) {
    uplinkPort = link.getUplinkPort();
    // A former bridge stays a neighbor for as long as it probes.
    uplinkPort.setBridgeEndListener(peer -> store(peer, 0));
    link.register(BackboneStatus.TYPE, this::onStatus);
    link.addRemovalListener(neighbor -> store(neighbor, 0));
  }

  /** Returns whether the neighbor takes part in routing, which a probing uplink peer does not. */
  boolean isKnown(Neighbor neighbor) {
    return load(neighbor) != 0;
  }

  boolean isBackbone(Neighbor neighbor) {
    return (load(neighbor) & MEMBER) != 0;
  }

  boolean isSparse(Neighbor neighbor) {
    return (load(neighbor) & SPARSE) != 0;
  }

  int getAdvertiserId(Neighbor neighbor) {
    return load(neighbor) & ADVERTISER_ID_MASK;
  }

  private void onStatus(Neighbor sender, BackboneStatus status) {
    if (sender.getMedium() == Medium.UPLINK
        && !(uplinkPort.isRoutable() && uplinkPort.getBridges().contains(sender))) {
      return;
    }
    store(
        sender,
        KNOWN
            | (status.isBackbone() ? MEMBER : 0)
            | (status.isSparse() ? SPARSE : 0)
            | status.advertiserId());
  }

  private int load(Neighbor neighbor) {
    int slot = neighbor.getSlot();
    return slot < statuses.length ? statuses[slot] : 0;
  }

  private void store(Neighbor neighbor, int status) {
    int slot = neighbor.getSlot();
    if (slot >= statuses.length) {
      statuses = Arrays.copyOf(statuses, 2 * slot);
    }
    statuses[slot] = status;
  }
}
