package org.guardmesh.core.transport.send;

import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.Advert;

/** Describes this node's current position in one stream. */
public interface AdvertSource {
  Advert createAdvert(Egress egress, long nowUs);
}
