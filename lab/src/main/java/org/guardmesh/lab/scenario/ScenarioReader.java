package org.guardmesh.lab.scenario;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.Cell;
import org.guardmesh.emulator.DeadZone;
import org.guardmesh.emulator.Patrol;
import org.guardmesh.emulator.Wall;
import org.guardmesh.node.input.YamlMapping;
import org.jspecify.annotations.Nullable;

/** Reads scenarios. Invalid input raises an {@link InputException} with the file and line. */
public final class ScenarioReader {
  private ScenarioReader() {}

  /** Reads a scenario file, and the device and wall files that it names. */
  public static Scenario readScenario(Path file) {
    return readScenario(file, null);
  }

  /** Reads a scenario file, with {@code devicesFile}, unless it is null, in place of its own. */
  public static Scenario readScenario(Path file, @Nullable Path devicesFile) {
    return YamlMapping.readFile(
        file,
        root -> {
          Path ownDevicesFile = root.getPath("devices");
          return parseRoot(
              root,
              VenueFiles.readDevices(devicesFile == null ? ownDevicesFile : devicesFile),
              root.has("walls") ? VenueFiles.readWalls(root.getPath("walls")) : List.of());
        });
  }

  /** Parses a scenario that has no {@code devices} and {@code walls} keys. */
  public static Scenario parseScenario(String yaml, List<Device> devices, List<Wall> walls) {
    return YamlMapping.parseText(
        Path.of("<inline>"), yaml, root -> parseRoot(root, devices, walls));
  }

  private static Scenario parseRoot(YamlMapping root, List<Device> devices, List<Wall> walls) {
    double durationS = root.getDouble("duration_s", 0.001, ActionParser.MAX_TIME_S);
    List<Cell> cells = parseCells(root);
    List<Lan> lans = parseLans(root, devices);
    return new Scenario(
        root.getString("name"),
        root.has("seed") ? root.getLong("seed", Long.MIN_VALUE, Long.MAX_VALUE) : 1,
        root.getDouble("warmup_s", 0, ActionParser.MAX_TIME_S, 15),
        durationS,
        devices,
        walls,
        RadioProfiles.parseProfile(root),
        root.getMapping("patrol", ScenarioReader::parsePatrol, Patrol.NONE),
        cells,
        root.getMappings("dead_zones", ScenarioReader::parseDeadZone),
        root.getMappings("events", new ActionParser(devices, cells, lans, durationS)::parseAction),
        root.getMapping("require", ScenarioReader::parseLimits, Map.of()),
        root.getMapping("goal", ScenarioReader::parseLimits, Map.of()),
        root.has("recorders")
            ? new DeviceSelector(devices).selectDevices(root, "recorders", Set.of(Role.SCREEN))
            : DeviceIds.NONE,
        lans);
  }

  private static List<Lan> parseLans(YamlMapping root, List<Device> devices) {
    Set<String> names = new HashSet<>();
    Set<Integer> listedIds = new HashSet<>();
    Set<Role> wiredRoles =
        Arrays.stream(Role.values())
            .filter(Role::isWired)
            .collect(Collectors.toCollection(() -> EnumSet.noneOf(Role.class)));
    return root.getMappings(
        "lans",
        fields -> {
          Lan lan =
              new Lan(
                  fields.getString("name"),
                  new DeviceSelector(devices).selectDevices(fields, "devices", wiredRoles),
                  fields.getBoolean("linked", true));
          if (!names.add(lan.name())) {
            throw fields.createError("name", "the LAN " + lan.name() + " is already defined");
          }
          for (int id : lan.devices()) {
            if (!listedIds.add(id)) {
              throw fields.createError("devices", "device " + id + " is already on a LAN");
            }
          }
          return lan;
        });
  }

  private static List<Cell> parseCells(YamlMapping root) {
    Set<String> names = new HashSet<>();
    return root.getMappings(
        "cells",
        fields -> {
          Cell cell = CellParameters.parseCell(fields);
          if (!names.add(cell.name())) {
            throw fields.createError("name", "the cell " + cell.name() + " is already defined");
          }
          return cell;
        });
  }

  private static Patrol parsePatrol(YamlMapping patrol) {
    return new Patrol(
        patrol.getDouble("speed_mps", 0, 100),
        patrol.getDouble("radius_m", 0, RadioProfiles.MAX_RANGE_M));
  }

  private static DeadZone parseDeadZone(YamlMapping zone) {
    return new DeadZone(
        VenueFiles.getCoordinate(zone, "x1_m"),
        VenueFiles.getCoordinate(zone, "y1_m"),
        VenueFiles.getCoordinate(zone, "x2_m"),
        VenueFiles.getCoordinate(zone, "y2_m"));
  }

  private static Map<String, Limit> parseLimits(YamlMapping limits) {
    Map<String, Limit> limitsByMetric = new LinkedHashMap<>();
    for (String metric : limits.getKeys()) {
      if (!Metrics.listNames().contains(metric)) {
        throw limits.createError(
            metric, "unknown metric; expected one of " + String.join(", ", Metrics.listNames()));
      }
      limitsByMetric.put(metric, limits.getMapping(metric, ScenarioReader::parseLimit));
    }
    return limitsByMetric;
  }

  private static Limit parseLimit(YamlMapping limit) {
    double min = limit.getDouble("min", 0, 1e12, Double.NEGATIVE_INFINITY);
    return new Limit(min, limit.getDouble("max", Math.max(min, 0), 1e12, Double.POSITIVE_INFINITY));
  }
}
