package org.guardmesh.lab.history;

import java.util.Locale;

/**
 * The situation of a guard whose position is sampled. docs/internals/positioning.md defines each.
 */
public enum LocationGroup {
  STANDING,
  WALKING,
  RUNNING,
  CROWD,
  /** The position in an emergency, when the first screen shows it. */
  EMERGENCY;

  /** Returns the start of the names of this group's metrics. */
  public String getMetricPrefix(boolean isAtCommand) {
    String name = name().toLowerCase(Locale.ROOT);
    return isAtCommand && this != EMERGENCY ? "location_map_" + name : "location_" + name;
  }
}
