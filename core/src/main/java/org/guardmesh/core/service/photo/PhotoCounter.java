package org.guardmesh.core.service.photo;

import org.guardmesh.core.platform.Counter;

/** The counters of orders' photos. */
public enum PhotoCounter implements Counter {
  /** Photos that this node decoded, and whose hash matched their order. */
  ORDER_PHOTO_RECEIVED,
  /** Decoded photos that were discarded, because their hash or length was wrong. */
  ORDER_PHOTO_INVALID,
  /** Photos that were erased, because no open order carries them. */
  ORDER_PHOTO_ERASED,
  /** Failed reads, writes and deletions of a photo's file. */
  ORDER_PHOTO_DISK_FAILURES,
  ORDER_PHOTO_OFFERS_SENT,
  /** Requests for symbols. Those for an offer travel in beacons, and are not counted. */
  ORDER_PHOTO_REQUESTS_SENT,
  ORDER_PHOTO_SYMBOLS_SENT
}
