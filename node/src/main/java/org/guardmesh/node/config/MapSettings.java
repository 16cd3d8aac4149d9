package org.guardmesh.node.config;

import org.jspecify.annotations.Nullable;

/**
 * How venue coordinates relate to the Earth and to a picture; docs/operating/console.md describes
 * the keys.
 */
public record MapSettings(@Nullable GeoReference geoReference, @Nullable FloorPlan floorPlan) {
  public static final MapSettings NONE = new MapSettings(null, null);

  static MapSettings read(ConfigFile file) {
    return new MapSettings(GeoReference.read(file), FloorPlan.read(file));
  }
}
