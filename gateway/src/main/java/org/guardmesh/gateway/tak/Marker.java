package org.guardmesh.gateway.tak;

import java.net.URI;
import org.guardmesh.node.config.GeoReference;
import org.jspecify.annotations.Nullable;

/**
 * A point on the TAK clients' maps. It has everything that leaves the venue.
 *
 * @param radiusM null if the accuracy is unknown
 */
record Marker(
    String uid,
    Kind kind,
    String callsign,
    GeoReference.Fix fix,
    @Nullable Double radiusM,
    String remarks,
    @Nullable URI videoUrl) {

  /** A marker's Cursor on Target type. */
  enum Kind {
    /** A sensor's location, which can have a video. */
    INCIDENT("b-m-p-s-p-loc"),
    /** A friendly unit on the ground. */
    RESPONDER("a-f-G-U");

    final String type;

    Kind(String type) {
      this.type = type;
    }
  }
}
