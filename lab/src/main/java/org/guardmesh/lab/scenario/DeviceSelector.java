package org.guardmesh.lab.scenario;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.input.YamlMapping;

/** Resolves an event's devices, given as IDs and ranges or by talkgroup, role and distance. */
final class DeviceSelector {

  private final Map<Integer, Device> devicesById = new TreeMap<>();

  DeviceSelector(List<Device> devices) {
    devices.forEach(device -> devicesById.put(device.id(), device));
  }

  /**
   * Returns the devices that {@code key} names. A device whose role is not among {@code roles} is
   * an error in a list of IDs, and is left out of a selector's matches.
   */
  DeviceIds selectDevices(YamlMapping event, String key, Set<Role> roles) {
    List<Device> selected;
    if (event.isMapping(key)) {
      selected = event.getMapping(key, selector -> matchSelector(selector, roles));
    } else if (event.isMappingList(key)) {
      selected =
          event.getMappings(key, selector -> matchSelector(selector, roles)).stream()
              .flatMap(List::stream)
              .distinct()
              .toList();
    } else {
      selected = parseIds(event, key, roles);
    }
    if (selected.isEmpty()) {
      throw event.createError(key, "no device matches");
    }
    return new DeviceIds(selected.stream().map(Device::id).toList());
  }

  /** Returns the one device whose ID {@code key} holds. */
  Device selectDevice(YamlMapping event, String key, Set<Role> roles) {
    return getDevice(event, key, event.getInt(key, 1, DeviceIds.MAX_ID), roles);
  }

  private List<Device> parseIds(YamlMapping event, String key, Set<Role> roles) {
    List<Device> selected = new ArrayList<>();
    for (String part : String.join(",", event.getStrings(key)).split(",", -1)) {
      IdRange range = IdRange.parse(part, message -> event.createError(key, message));
      for (int id = range.first(); id <= range.last(); id++) {
        selected.add(getDevice(event, key, id, roles));
      }
      if (selected.size() > DeviceIds.MAX_ID) {
        throw event.createError(key, "more than " + DeviceIds.MAX_ID + " IDs");
      }
    }
    return selected;
  }

  private List<Device> matchSelector(YamlMapping selector, Set<Role> roles) {
    Stream<Device> matches =
        selector.has("ids")
            ? parseIds(selector, "ids", roles).stream()
            : devicesById.values().stream().filter(device -> roles.contains(device.role()));
    if (selector.has("role")) {
      Role role = selector.getEnum("role", Role.class);
      matches = matches.filter(device -> device.role() == role);
    }
    if (selector.has("talkgroup")) {
      String talkgroup = selector.getString("talkgroup");
      matches = matches.filter(device -> device.talkgroups().contains(talkgroup));
    }
    if (selector.has("except")) {
      Set<Device> excluded = new HashSet<>(parseIds(selector, "except", EnumSet.allOf(Role.class)));
      matches = matches.filter(device -> !excluded.contains(device));
    }
    return selector.has("nearest") ? selectNearest(selector, matches) : matches.toList();
  }

  private List<Device> selectNearest(YamlMapping selector, Stream<Device> matches) {
    int count = selector.getInt("nearest", 1, DeviceIds.MAX_ID);
    if (selector.has("to") == selector.has("to_m")) {
      throw selector.createError("nearest", "expected either 'to: ID' or 'to_m: [x, y]'");
    }
    Device origin =
        selector.has("to") ? selectDevice(selector, "to", EnumSet.allOf(Role.class)) : null;
    List<Double> center =
        origin == null ? ActionParser.getPair(selector, "to_m") : List.of(origin.xM(), origin.yM());
    List<Device> nearest =
        matches
            .filter(device -> !device.equals(origin))
            .sorted(
                Comparator.comparingDouble(
                    each ->
                        StrictMath.hypot(
                            each.getDistanceM(center.get(0), center.get(1)),
                            origin == null ? 0 : each.elevation().zM() - origin.elevation().zM())))
            .limit(count)
            .sorted(Comparator.comparingInt(Device::id))
            .toList();
    if (nearest.size() < count) {
      throw selector.createError("nearest", "only " + nearest.size() + " devices match");
    }
    return nearest;
  }

  private Device getDevice(YamlMapping event, String key, int id, Set<Role> roles) {
    Device device = devicesById.get(id);
    if (device == null) {
      throw event.createError(key, "device " + id + " is not in the device file");
    }
    if (!roles.contains(device.role())) {
      String expected = roles.stream().map(Role::name).collect(Collectors.joining(" or "));
      String message = "device " + id + " is a " + device.role() + "; expected a " + expected;
      throw event.createError(key, message.toLowerCase(Locale.ROOT));
    }
    return device;
  }
}
