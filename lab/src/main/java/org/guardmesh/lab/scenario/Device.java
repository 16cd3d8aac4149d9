package org.guardmesh.lab.scenario;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.Elevation;
import org.guardmesh.emulator.Point;
import org.guardmesh.emulator.Station;

/**
 * One row of a scenario's device file.
 *
 * @param isObserver is kept for the files that are written; a run treats the device as a screen
 */
public record Device(
    int id,
    String name,
    Role role,
    double xM,
    double yM,
    Elevation elevation,
    boolean hasRadio,
    List<String> talkgroups,
    boolean isObserver) {
  /** The walk that takes as long as the stairs between two levels. */
  private static final double LEVEL_LENGTH_M = 25;

  /** Creates a device that is not an observer. */
  public Device(
      int id,
      String name,
      Role role,
      double xM,
      double yM,
      Elevation elevation,
      boolean hasRadio,
      List<String> talkgroups) {
    this(id, name, role, xM, yM, elevation, hasRadio, talkgroups, false);
  }

  /** Creates a device on the ground level. */
  public Device(
      int id,
      String name,
      Role role,
      double xM,
      double yM,
      boolean hasRadio,
      List<String> talkgroups) {
    this(id, name, role, xM, yM, Elevation.GROUND, hasRadio, talkgroups);
  }

  /** Returns whether the device runs a scripted client, as guards and screens do. */
  public boolean hasClient() {
    return role.isAttended();
  }

  /** Returns the interfaces that the emulated network gives this device. */
  public Set<Medium> getMedia() {
    Set<Medium> media =
        switch (role) {
          case GUARD -> EnumSet.of(Medium.UPLINK);
          case REPEATER -> EnumSet.noneOf(Medium.class);
          case SCREEN, WIRED_RADIO -> EnumSet.of(Medium.LAN);
          case RELAY -> EnumSet.of(Medium.LAN, Medium.UPLINK);
        };
    if (hasRadio) {
      media.add(Medium.RADIO);
    }
    return media;
  }

  public Station toStation() {
    return new Station(Station.Kind.valueOf(role.name()), new Point(xM, yM), elevation, hasRadio);
  }

  public Member toMember() {
    return new Member(id, name, role, new Position(xM, yM, elevation.level()), talkgroups);
  }

  public String getZone() {
    return talkgroups.stream()
        .filter(talkgroup -> !talkgroup.equals(Talkgroups.ALL))
        .findFirst()
        .orElse(Talkgroups.ALL);
  }

  /** Returns the way between two devices' posts, as the pages estimate it. */
  public double estimateWalkM(Device other) {
    return getDistanceM(other.xM, other.yM)
        + LEVEL_LENGTH_M * Math.abs(elevation.level() - other.elevation.level());
  }

  public double getDistanceM(double otherXM, double otherYM) {
    return StrictMath.hypot(xM - otherXM, yM - otherYM);
  }
}
