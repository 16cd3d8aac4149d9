package org.guardmesh.core.transport;

/** Describes this node's current position in one stream. */
interface AdvertSource {
  Advert createAdvert(Outlet outlet, long nowUs);
}
