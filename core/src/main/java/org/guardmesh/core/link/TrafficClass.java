package org.guardmesh.core.link;

import org.guardmesh.core.platform.AccessClass;

/** The scheduler's classes, from highest to lowest priority. */
public enum TrafficClass {
  /** Joins, repair requests, floor claims and acknowledgements: small and urgent. */
  SIGNAL(AccessClass.VO),
  /** The link layer's beacons. They have a budget of their own, and links die if they starve. */
  BEACON(AccessClass.VI),
  ALERT(AccessClass.VI),
  VOICE(AccessClass.VO),

  /** Requests, prunes and custody claims of video, and anypath acknowledgements. */
  VIDEO_SIGNAL(AccessClass.VI),

  /** Link state and other background traffic, inside the control airtime budget. */
  CONTROL(AccessClass.BE),
  /** Video has the widest contention window, because many forwarders send it at once. */
  BASE_VIDEO(AccessClass.BE),
  /** Alert catch-up and other transfers that their sender paces. */
  BULK(AccessClass.BE),
  /** An emergency's footage, and footage that an export awaits. */
  PRIORITY_UPLOAD(AccessClass.BK),
  ENHANCEMENT_VIDEO(AccessClass.BK),
  /** Other footage, and photos. */
  UPLOAD(AccessClass.BK),
  /** Base video on a choked uplink, whose rate the relay has admitted. No pacer holds it. */
  OFFLOADED_VIDEO(AccessClass.BE);

  private final AccessClass accessClass;

  TrafficClass(AccessClass accessClass) {
    this.accessClass = accessClass;
  }

  public AccessClass getAccessClass() {
    return accessClass;
  }

  /** Returns whether only the two ends repair a loss, and slow down when they do. */
  public boolean isUpload() {
    return this == PRIORITY_UPLOAD || this == UPLOAD;
  }
}
