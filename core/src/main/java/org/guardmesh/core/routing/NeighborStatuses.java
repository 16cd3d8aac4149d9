package org.guardmesh.core.routing;

import java.util.Arrays;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;

/**
 * The last {@link RelayStatus} of each neighbor, packed by slot so that a beacon costs one store.
 */
final class NeighborStatuses {
  private static final int SELECTED_RELAY_MASK = 0xffff;
  private static final int KNOWN = 1 << 16;
  private static final int RELAY = 1 << 17;
  private static final int SPARSE = 1 << 18;

  private int[] statuses = new int[64];

  NeighborStatuses(LinkLayer link) {
    link.register(RelayStatus.TYPE, this::onStatus);
    link.addRemovalListener(neighbor -> store(neighbor, 0));
  }

  /** Returns whether the neighbor takes part in routing, which a probing uplink peer does not. */
  boolean isKnown(Neighbor neighbor) {
    return load(neighbor) != 0;
  }

  boolean isRelay(Neighbor neighbor) {
    return (load(neighbor) & RELAY) != 0;
  }

  boolean isSparse(Neighbor neighbor) {
    return (load(neighbor) & SPARSE) != 0;
  }

  int getSelectedRelay(Neighbor neighbor) {
    return load(neighbor) & SELECTED_RELAY_MASK;
  }

  private void onStatus(Neighbor sender, RelayStatus status) {
    store(
        sender,
        KNOWN
            | (status.isRelay() ? RELAY : 0)
            | (status.isSparse() ? SPARSE : 0)
            | status.selectedRelay());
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
