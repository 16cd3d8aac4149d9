package org.guardmesh.lab.chaos;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.Cell;
import org.guardmesh.emulator.DeadZone;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.Patrol;
import org.guardmesh.emulator.Point;
import org.guardmesh.emulator.RadioParameters;
import org.guardmesh.emulator.RadioProfile;
import org.guardmesh.emulator.Wall;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.CellParameters;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Limit;
import org.guardmesh.lab.scenario.Profile;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.venue.VenueBuilder;

/** A random multi-hop venue of 20 to 300 devices, and the ways to choose devices from it. */
record ChaosVenue(
    List<Device> devices,
    List<Wall> walls,
    RadioProfile radio,
    Patrol patrol,
    List<Cell> cells,
    List<DeadZone> deadZones) {
  private static final int MIN_DEVICES = 20;
  private static final int MIN_ROOM_DEVICES = 60;
  private static final int MAX_TUNNEL_GUARDS = 60;
  private static final int MAX_DEVICES = 300;
  private static final Point ORIGIN = new Point(0, 0);

  private enum Shape {
    FIELD,
    CORRIDOR,
    RING,
    /** Two crowds that a single file of guards joins. */
    BRIDGE,
    /** Two crowds with no radio path between them. */
    ISLAND,
    /** Most guards within range of each other, and the rest in a corridor from there. */
    ROOM,
    /** A crowd at the entrance of a single file of up to 60 guards. */
    TUNNEL
  }

  static ChaosVenue generate(SplittableRandom random, Profile profile) {
    Sampler sampler = new Sampler(random);
    Shape shape = sampler.drawItem(List.of(Shape.values()));
    boolean hasCells = sampler.drawBoolean(shape == Shape.ISLAND ? 0.9 : 0.5);
    int screenCount = sampler.drawBoolean(0.1) ? 0 : sampler.drawCount(6);
    int relayCount = hasCells ? sampler.drawInt(1, 2) : 0;
    int guardCount =
        (int)
                sampler.drawLogUniform(
                    shape == Shape.ROOM ? MIN_ROOM_DEVICES : MIN_DEVICES, MAX_DEVICES)
            - screenCount
            - relayCount;
    VenueBuilder builder = new VenueBuilder(random.split());
    addGuards(builder, sampler, shape, guardCount);
    List<Point> posts = builder.getGuardPosts();
    builder.setCommandPost(
        sampler.drawItem(posts),
        screenCount,
        Math.min(screenCount, sampler.drawInt(1, 4)),
        relayCount);
    for (int remaining = sampler.drawInt(0, 3); remaining > 0; remaining--) {
      Point start = sampler.drawItem(posts);
      builder.addWall(
          start.xM() + 1,
          start.yM() + 1,
          start.xM() + sampler.drawUniform(-30, 30),
          start.yM() + sampler.drawUniform(-30, 30));
    }
    List<Device> devices = builder.createDevices(sampler.drawInt(1, 5));
    List<Cell> cells = new ArrayList<>();
    List<DeadZone> deadZones = new ArrayList<>();
    for (int remaining = hasCells ? sampler.drawInt(1, 3) : 0; remaining > 0; remaining--) {
      Device site = sampler.drawItem(devices);
      Cell cell =
          new Cell(
              "cell-" + remaining,
              site.xM(),
              site.yM(),
              sampler.drawInt(60, 600),
              0,
              0,
              0,
              0,
              0,
              0);
      cells.add(CellParameters.applyChanges(cell, drawCellQuality(sampler)));
      if (sampler.drawBoolean(0.4)) {
        Device corner = sampler.drawItem(devices);
        double xM = Math.round(corner.xM());
        double yM = Math.round(corner.yM());
        deadZones.add(new DeadZone(xM - 20, yM - 20, xM + 30, yM + 30));
      }
    }
    Patrol patrol =
        sampler.drawBoolean(0.2)
            ? Patrol.NONE
            : new Patrol(sampler.drawUniform(0.5, 2), sampler.drawInt(1, 6));
    RadioProfile radio =
        profile == Profile.FIELD ? drawFieldRadio(sampler) : drawIdealRadio(sampler);
    return new ChaosVenue(devices, builder.getWalls(), radio, patrol, cells, deadZones);
  }

  /** Returns the parameters of a cell that works, is choked, or drops everything. */
  static Map<String, Double> drawCellQuality(Sampler sampler) {
    boolean isChoked = sampler.drawBoolean(0.5);
    double upKbps =
        Math.round(isChoked ? sampler.drawLogUniform(100, 2000) : sampler.drawUniform(5e3, 5e4));
    Map<String, Double> quality = new LinkedHashMap<>();
    quality.put("up_kbps", upKbps);
    quality.put("down_kbps", 3 * upKbps);
    quality.put("delay_ms", isChoked ? 250.0 : 25.0);
    quality.put("jitter_ms", isChoked ? 300.0 : 10.0);
    quality.put("buffer_ms", isChoked ? 3000.0 : 300.0);
    quality.put("loss", sampler.drawBoolean(0.15) ? 1 : isChoked ? 0.1 : 0.002);
    return quality;
  }

  Scenario createScenario(
      String name,
      long seed,
      double warmupS,
      double durationS,
      List<Action> actions,
      Map<String, Limit> requiredLimits) {
    List<Action> events = actions.stream().sorted(Comparator.comparingDouble(Action::atS)).toList();
    return new Scenario(
        name,
        seed,
        warmupS,
        durationS,
        devices,
        walls,
        radio,
        patrol,
        cells,
        deadZones,
        events,
        requiredLimits,
        Map.of(),
        DeviceIds.NONE);
  }

  List<Device> getClients() {
    return devices.stream().filter(Device::hasClient).toList();
  }

  List<Device> getDevices(Role role) {
    return devices.stream().filter(device -> device.role() == role).toList();
  }

  /** Returns the {@code count} devices among {@code candidates} nearest to {@code center}. */
  static List<Device> findNearest(List<Device> candidates, Device center, int count) {
    return candidates.stream()
        .sorted(Comparator.comparingDouble(each -> each.getDistanceM(center.xM(), center.yM())))
        .limit(count)
        .toList();
  }

  static DeviceIds toIds(List<Device> devices) {
    return new DeviceIds(devices.stream().map(Device::id).distinct().sorted().toList());
  }

  private static void addGuards(
      VenueBuilder builder, Sampler sampler, Shape shape, int guardCount) {
    // From about 12 to 60 neighbors in an open area.
    double areaM2 = guardCount * sampler.drawLogUniform(33, 160);
    switch (shape) {
      case FIELD -> {
        double lengthM = Math.max(70, Math.sqrt(areaM2 * sampler.drawUniform(1, 4)));
        builder.addStrip(ORIGIN, new Point(lengthM, 0), areaM2 / lengthM, guardCount);
      }
      case CORRIDOR -> {
        double lengthM = Math.min(500, guardCount * sampler.drawUniform(3, 9));
        builder.addStrip(ORIGIN, new Point(lengthM, 0), sampler.drawUniform(3, 20), guardCount);
      }
      case RING -> {
        double radiusM = Math.min(120, Math.max(25, guardCount * sampler.drawUniform(0.3, 1.2)));
        builder.addRing(ORIGIN, radiusM, radiusM + sampler.drawUniform(4, 25), guardCount);
      }
      case ROOM -> {
        int corridorCount = sampler.drawInt(0, 10);
        double radiusM = sampler.drawUniform(5, 12);
        builder.addRing(ORIGIN, 0, radiusM, guardCount - corridorCount);
        addSingleFile(builder, sampler, radiusM, corridorCount);
      }
      case TUNNEL -> {
        int tunnelCount =
            Math.min(MAX_TUNNEL_GUARDS, (int) (guardCount * sampler.drawUniform(0.5, 0.9)));
        double sideM = Math.sqrt(areaM2 * (guardCount - tunnelCount) / guardCount);
        builder.addStrip(new Point(-sideM, 0), ORIGIN, sideM, guardCount - tunnelCount);
        addSingleFile(builder, sampler, 0, tunnelCount);
      }
      case BRIDGE, ISLAND -> {
        int linkCount = shape == Shape.BRIDGE ? sampler.drawInt(2, 5) : 0;
        double gapM = linkCount > 0 ? linkCount * sampler.drawUniform(10, 15) : 80;
        int leftCount = (int) ((guardCount - linkCount) * sampler.drawUniform(0.3, 0.7));
        double sideM = Math.sqrt(areaM2 / 2);
        builder
            .addStrip(new Point(-sideM, 0), ORIGIN, sideM, leftCount)
            .addStrip(ORIGIN, new Point(gapM, 0), 2, linkCount)
            .addStrip(
                new Point(gapM, 0),
                new Point(gapM + sideM, 0),
                sideM,
                guardCount - linkCount - leftCount);
      }
    }
  }

  private static void addSingleFile(
      VenueBuilder builder, Sampler sampler, double startM, int guardCount) {
    double spacingM = sampler.drawUniform(7, 15);
    for (int index = 0; index < guardCount; index++) {
      double xM = startM + index * spacingM;
      builder.addStrip(new Point(xM, 0), new Point(xM + 1, 0), 2, 1);
    }
  }

  private static FieldParameters drawFieldRadio(Sampler sampler) {
    FieldParameters defaults = FieldParameters.DEFAULTS;
    return new FieldParameters(
        // With 6 dB more, pairs are linked up to the ideal profile's 25 m.
        defaults.txPowerDbm() + (sampler.drawBoolean(0.5) ? 6 : 0),
        defaults.exponent(),
        sampler.drawBoolean(0.2) ? 6 : defaults.wallLossDb(),
        defaults.levelLossDb(),
        sampler.drawBoolean(0.2) ? sampler.drawInt(0, 6) : defaults.shadowSigmaDb(),
        sampler.drawBoolean(0.2) ? 0.5 : defaults.shadowCorrelationS(),
        sampler.drawBoolean(0.2) ? 1 : defaults.nakagamiM(),
        sampler.drawBoolean(0.2) ? sampler.drawItem(List.of(6, 12)) : defaults.broadcastMbps(),
        defaults.maxStations(),
        !sampler.drawBoolean(0.25));
  }

  private static RadioParameters drawIdealRadio(Sampler sampler) {
    RadioParameters defaults = RadioParameters.DEFAULTS;
    return new RadioParameters(
        defaults.rangeM(),
        sampler.drawBoolean(0.2) ? 40 : defaults.rangeM(),
        sampler.drawBoolean(0.2) ? sampler.drawUniform(0.05, 0.3) : defaults.baseLoss(),
        defaults.edgeLoss(),
        defaults.shadowMs(),
        sampler.drawBoolean(0.2) ? sampler.drawUniform(0.03, 0.1) : defaults.shadowShare(),
        sampler.drawBoolean(0.2) ? 0.2 : defaults.oneWayShare(),
        defaults.levelLossDb(),
        !sampler.drawBoolean(0.25));
  }
}
