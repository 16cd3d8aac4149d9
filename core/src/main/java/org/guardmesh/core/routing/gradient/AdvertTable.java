package org.guardmesh.core.routing.gradient;

import java.util.Arrays;
import org.guardmesh.core.link.Neighbor;
import org.jspecify.annotations.Nullable;

/** The last {@link GradientAdvert} of each neighbor, with the corrections made since. */
final class AdvertTable {
  private @Nullable GradientAdvert[] advertsBySlot = new GradientAdvert[64];
  private int[] advertisedCostsBySlot = new int[advertsBySlot.length];

  /** Returns the advert of {@code neighbor}, unless its round is before {@code minRound}. */
  @Nullable GradientAdvert find(Neighbor neighbor, long minRound) {
    int slot = neighbor.getSlot();
    GradientAdvert advert = slot < advertsBySlot.length ? advertsBySlot[slot] : null;
    return advert == null || advert.round() < minRound ? null : advert;
  }

  void store(Neighbor neighbor, @Nullable GradientAdvert advert) {
    int slot = neighbor.getSlot();
    if (slot >= advertsBySlot.length) {
      advertsBySlot = Arrays.copyOf(advertsBySlot, 2 * slot);
      advertisedCostsBySlot = Arrays.copyOf(advertisedCostsBySlot, 2 * slot);
    }
    advertsBySlot[slot] = advert;
    advertisedCostsBySlot[slot] = advert == null ? 0 : advert.meshCost();
  }

  /**
   * Corrects the mesh cost of a stored {@code advert}, but not below what it advertised. A cost
   * that comes with data names no round, and can have waited in a queue since an earlier one.
   */
  void correct(Neighbor neighbor, GradientAdvert advert, int meshCost) {
    int slot = neighbor.getSlot();
    advertsBySlot[slot] =
        advert.raise(Math.max(meshCost, advertisedCostsBySlot[slot]) - advert.meshCost());
  }
}
