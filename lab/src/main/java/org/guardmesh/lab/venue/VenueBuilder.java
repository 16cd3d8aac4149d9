package org.guardmesh.lab.venue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.Point;
import org.guardmesh.emulator.Wall;
import org.guardmesh.lab.scenario.Device;

/** Lays out synthetic venues. IDs count from 1: guards by zone, then screens, then relays. */
public final class VenueBuilder {
  /** The talkgroup of every guard and screen. */
  public static final String ALL_CALL = "all";

  private static final double COMMAND_RADIO_SPACING_M = 9;

  private final SplittableRandom random;
  private final List<Point> guardPosts = new ArrayList<>();
  private final List<Wall> walls = new ArrayList<>();
  private Point commandPost = new Point(0, 0);
  private int screenCount;
  private int radioScreenCount;
  private int relayCount;

  public VenueBuilder(SplittableRandom random) {
    this.random = random;
  }

  /**
   * Fills a strip of {@code widthM} around the line between two points. Each guard is placed in its
   * own cell of a grid, so that the strip has no large gap.
   */
  public VenueBuilder addStrip(Point from, Point to, double widthM, int guardCount) {
    double dxM = to.xM() - from.xM();
    double dyM = to.yM() - from.yM();
    double lengthM = StrictMath.hypot(dxM, dyM);
    int laneCount = Math.max(1, (int) Math.round(Math.sqrt(guardCount * widthM / lengthM)));
    for (int index = 0; index < guardCount; index++) {
      double along = (index + (random.nextDouble() - 0.5) * laneCount * 0.8 + 0.5) / guardCount;
      double across =
          ((index % laneCount + random.nextDouble()) / laneCount - 0.5) * widthM / lengthM;
      guardPosts.add(
          new Point(
              from.xM() + along * dxM - across * dyM, from.yM() + along * dyM + across * dxM));
    }
    return this;
  }

  /** Fills a ring, or a disc if {@code innerRadiusM} is 0. */
  public VenueBuilder addRing(
      Point center, double innerRadiusM, double outerRadiusM, int guardCount) {
    for (int index = 0; index < guardCount; index++) {
      double angle = 2 * Math.PI * (index + random.nextDouble()) / guardCount;
      double radiusM =
          Math.sqrt(random.nextDouble(innerRadiusM * innerRadiusM, outerRadiusM * outerRadiusM));
      guardPosts.add(
          new Point(
              center.xM() + radiusM * StrictMath.cos(angle),
              center.yM() + radiusM * StrictMath.sin(angle)));
    }
    return this;
  }

  public VenueBuilder addWall(double x1M, double y1M, double x2M, double y2M) {
    walls.add(
        new Wall(
            roundCoordinate(x1M),
            roundCoordinate(y1M),
            roundCoordinate(x2M),
            roundCoordinate(y2M)));
    return this;
  }

  /** Places the screens and relays. The screens that have a radio surround {@code post}. */
  public VenueBuilder setCommandPost(
      Point post, int screenCount, int radioScreenCount, int relayCount) {
    this.commandPost = post;
    this.screenCount = screenCount;
    this.radioScreenCount = radioScreenCount;
    this.relayCount = relayCount;
    return this;
  }

  public List<Point> getGuardPosts() {
    return List.copyOf(guardPosts);
  }

  public List<Wall> getWalls() {
    return List.copyOf(walls);
  }

  /** Returns the devices, in {@code zoneCount} compact talkgroups of about equal size. */
  public List<Device> createDevices(int zoneCount) {
    List<Device> devices = new ArrayList<>();
    addZones(devices, guardPosts, 0, zoneCount);
    for (int index = 0; index < screenCount; index++) {
      boolean hasRadio = index < radioScreenCount;
      double offsetM = hasRadio ? COMMAND_RADIO_SPACING_M : 0;
      double angle = 2 * Math.PI * index / Math.max(radioScreenCount, 1);
      Point post =
          new Point(
              commandPost.xM() + offsetM * StrictMath.cos(angle),
              commandPost.yM() + offsetM * StrictMath.sin(angle));
      addDevice(devices, Role.SCREEN, post, hasRadio, getTalkgroups(index % zoneCount));
    }
    for (int index = 0; index < relayCount; index++) {
      addDevice(devices, Role.RELAY, commandPost, false, List.of());
    }
    return List.copyOf(devices);
  }

  /** Splits {@code posts} across their longer extent until each part is one zone. */
  private static void addZones(
      List<Device> devices, List<Point> posts, int firstZone, int zoneCount) {
    if (zoneCount == 1) {
      posts.forEach(post -> addDevice(devices, Role.GUARD, post, true, getTalkgroups(firstZone)));
      return;
    }
    ToDoubleFunction<Point> axis =
        getExtentM(posts, Point::xM) >= getExtentM(posts, Point::yM) ? Point::xM : Point::yM;
    List<Point> sorted = posts.stream().sorted(Comparator.comparingDouble(axis)).toList();
    int lowerCount = zoneCount / 2;
    int splitIndex = posts.size() * lowerCount / zoneCount;
    addZones(devices, sorted.subList(0, splitIndex), firstZone, lowerCount);
    addZones(
        devices,
        sorted.subList(splitIndex, sorted.size()),
        firstZone + lowerCount,
        zoneCount - lowerCount);
  }

  private static double getExtentM(List<Point> posts, ToDoubleFunction<Point> axis) {
    DoubleSummaryStatistics range = posts.stream().mapToDouble(axis).summaryStatistics();
    return range.getMax() - range.getMin();
  }

  private static List<String> getTalkgroups(int zoneIndex) {
    return List.of("zone-" + (zoneIndex + 1), ALL_CALL);
  }

  private static void addDevice(
      List<Device> devices, Role role, Point post, boolean hasRadio, List<String> talkgroups) {
    int id = devices.size() + 1;
    String name = role.name().toLowerCase(Locale.ROOT) + "-" + id;
    devices.add(
        new Device(
            id,
            name,
            role,
            roundCoordinate(post.xM()),
            roundCoordinate(post.yM()),
            hasRadio,
            talkgroups));
  }

  private static double roundCoordinate(double coordinateM) {
    return Math.round(coordinateM * 10) / 10.0;
  }
}
