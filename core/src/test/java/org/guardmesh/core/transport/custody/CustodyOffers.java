package org.guardmesh.core.transport.custody;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.message.Custody;

/** Offers custody for tests in other packages. */
public final class CustodyOffers {
  private CustodyOffers() {}

  /** Makes device 1 the only candidate for the custody of {@code chunk}. */
  public static void offer(Chunk chunk, Neighbor custodian) {
    chunk
        .findOrAddCustody()
        .merge(custodian, new Custody(CommandPath.MESH, new int[] {1}, 100, 100, false), 0, 0, 0);
  }
}
