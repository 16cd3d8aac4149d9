package org.guardmesh.core.transport.coding;

import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.send.Egress;

/** Describes this node's current position in one stream. */
public interface AdvertSource {
  Advert createAdvert(Egress egress, long nowUs);
}
