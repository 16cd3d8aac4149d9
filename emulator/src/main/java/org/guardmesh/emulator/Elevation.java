package org.guardmesh.emulator;

/**
 * A station's vertical position, which never changes.
 *
 * @param level the storey; a signal loses {@link RadioProfile#levelLossDb} for each that it crosses
 * @param zM the height, which counts toward distances
 */
public record Elevation(int level, double zM) {
  public static final Elevation GROUND = new Elevation(0, 0);
}
