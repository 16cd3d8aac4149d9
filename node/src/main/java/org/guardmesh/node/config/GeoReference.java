package org.guardmesh.node.config;

import java.util.Locale;
import org.guardmesh.core.platform.Position;
import org.guardmesh.node.input.NumberLists;
import org.jspecify.annotations.Nullable;

/**
 * The location of the venue's origin on WGS 84, which turns a satellite fix into venue coordinates.
 *
 * @param bearingDeg the compass bearing of the venue's y axis
 */
public record GeoReference(double latitudeDeg, double longitudeDeg, double bearingDeg) {
  public static final String KEY = "map_origin";
  public static final String SYNTAX =
      "a latitude, a longitude and an optional bearing in decimal degrees, such as 53.48, -2.2, 30";

  private static final double EQUATORIAL_RADIUS_M = 6_378_137;
  private static final double ECCENTRICITY_SQUARED = 6.694_379_990_14e-3;

  /** A point on WGS 84. */
  public record Fix(double latitudeDeg, double longitudeDeg) {}

  /** Returns null unless {@code text} has the {@link #SYNTAX}. */
  public static @Nullable GeoReference parse(String text) {
    double[] values = NumberLists.parse(text);
    if (values.length < 2 || values.length > 3) {
      return null;
    }
    double bearingDeg = values.length == 3 ? values[2] : 0;
    return Math.abs(values[0]) <= 90 && Math.abs(values[1]) <= 180 && Math.abs(bearingDeg) <= 360
        ? new GeoReference(values[0], values[1], bearingDeg)
        : null;
  }

  static @Nullable GeoReference read(ConfigFile file) {
    if (!file.has(KEY)) {
      return null;
    }
    GeoReference reference = parse(file.getString(KEY));
    if (reference == null) {
      throw file.createValueError(KEY, SYNTAX);
    }
    return reference;
  }

  /** Returns the line of a node's configuration that sets this reference. */
  public String formatSetting() {
    return String.format(
        Locale.ROOT, "%s = %.7f %.7f %.3f", KEY, latitudeDeg, longitudeDeg, bearingDeg);
  }

  /** Projects a fix with the ellipsoid's curvature at the origin, which suits a few kilometres. */
  public Position project(double fixLatitudeDeg, double fixLongitudeDeg) {
    double eastM = Math.IEEEremainder(fixLongitudeDeg - longitudeDeg, 360) * getEastMPerDeg();
    double northM = (fixLatitudeDeg - latitudeDeg) * getNorthMPerDeg();
    double bearing = Math.toRadians(bearingDeg);
    return new Position(
        eastM * Math.cos(bearing) - northM * Math.sin(bearing),
        eastM * Math.sin(bearing) + northM * Math.cos(bearing));
  }

  /** Reverses {@link #project}. */
  public Fix unproject(Position position) {
    double bearing = Math.toRadians(bearingDeg);
    double eastM = position.xM() * Math.cos(bearing) + position.yM() * Math.sin(bearing);
    double northM = position.yM() * Math.cos(bearing) - position.xM() * Math.sin(bearing);
    return new Fix(
        latitudeDeg + northM / getNorthMPerDeg(),
        Math.IEEEremainder(longitudeDeg + eastM / getEastMPerDeg(), 360));
  }

  private double getEastMPerDeg() {
    double primeVerticalRadiusM = EQUATORIAL_RADIUS_M / Math.sqrt(getCurvatureTerm());
    return Math.toRadians(primeVerticalRadiusM * Math.cos(Math.toRadians(latitudeDeg)));
  }

  private double getNorthMPerDeg() {
    return Math.toRadians(
        EQUATORIAL_RADIUS_M * (1 - ECCENTRICITY_SQUARED) / Math.pow(getCurvatureTerm(), 1.5));
  }

  private double getCurvatureTerm() {
    return 1 - ECCENTRICITY_SQUARED * Math.pow(Math.sin(Math.toRadians(latitudeDeg)), 2);
  }
}
