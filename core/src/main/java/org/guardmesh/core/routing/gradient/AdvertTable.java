package org.guardmesh.core.routing.gradient;

import java.util.Arrays;
import org.guardmesh.core.link.Neighbor;
import org.jspecify.annotations.Nullable;

/** The last {@link GradientAdvert} of each neighbor, with the corrections made since. */
final class AdvertTable {
  /** An advert of this age has missed its successor. */
  private static final long OVERDUE_US = 450_000;

  private @Nullable GradientAdvert[] advertsBySlot = new GradientAdvert[64];
  private long[] receivedUsBySlot = new long[advertsBySlot.length];

  @Nullable GradientAdvert find(Neighbor neighbor) {
    int slot = neighbor.getSlot();
    return slot < advertsBySlot.length ? advertsBySlot[slot] : null;
  }

  void store(Neighbor neighbor, @Nullable GradientAdvert advert, long nowUs) {
    int slot = neighbor.getSlot();
    if (slot >= advertsBySlot.length) {
      advertsBySlot = Arrays.copyOf(advertsBySlot, 2 * slot);
      receivedUsBySlot = Arrays.copyOf(receivedUsBySlot, 2 * slot);
    }
    advertsBySlot[slot] = advert;
    receivedUsBySlot[slot] = nowUs;
  }

  /**
   * Assumes that neighbors whose last beacon was lost share a {@code rise} that another reports, up
   * to {@code maxCost}. Otherwise the most outdated advert looks best, and holds the costs down.
   */
  void raiseOverdue(int rise, int maxCost, long nowUs) {
    for (int slot = 0; slot < advertsBySlot.length; slot++) {
      GradientAdvert advert = advertsBySlot[slot];
      if (nowUs - receivedUsBySlot[slot] > OVERDUE_US
          && advert != null
          && advert.meshCost() < maxCost) {
        advertsBySlot[slot] = advert.raise(Math.min(rise, maxCost - advert.meshCost()));
      }
    }
  }
}
