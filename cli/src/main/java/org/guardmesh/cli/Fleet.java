package org.guardmesh.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.guardmesh.lab.scenario.IdRange;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;

/** Decides from a screen's roster and roll call whether each device is ready for a shift. */
final class Fleet {
  static final List<String> COLUMNS =
      List.of(
          "id",
          "name",
          "role",
          "version",
          "roster_version",
          "battery_percent",
          "disk",
          "pending_footage_mib",
          "last_contact_s",
          "state",
          "problems");

  /** A report follows health by at most 33 s, and counts as contact for 30 s. */
  private static final long MAX_HEALTH_AGE_MS = 66_000;

  private static final String NOT_READY = "not_ready";

  /** The result: an object with the {@link #COLUMNS} for each device, and each problem's count. */
  record Assessment(
      List<Map<String, ?>> devices, int inUseCount, Map<String, Integer> problemCounts) {
    boolean isReady() {
      return problemCounts.isEmpty();
    }

    List<Map<String, ?>> listNotReadyDevices() {
      return devices.stream().filter(device -> NOT_READY.equals(device.get("state"))).toList();
    }

    String formatVerdict() {
      if (isReady()) {
        return "READY: all " + inUseCount + " devices in use";
      }
      return "NOT READY: problems on %d of %d devices in use (%s)"
          .formatted(
              listNotReadyDevices().size(),
              inUseCount,
              problemCounts.entrySet().stream()
                  .map(entry -> entry.getValue() + " " + entry.getKey())
                  .collect(Collectors.joining(", ")));
    }
  }

  private final Map<String, ?> screenStatus;
  private final List<Map<?, ?>> members;
  private final Map<Long, Map<?, ?>> contactsById = new HashMap<>();
  private long newestRosterVersion;

  /** The arguments are the results of get_status, get_roster and get_contacts on one screen. */
  Fleet(Map<String, ?> screenStatus, List<Map<?, ?>> members, List<Map<?, ?>> contacts) {
    this.screenStatus = screenStatus;
    this.members = members;
    newestRosterVersion = getNumber(screenStatus, "roster_version", 0);
    for (Map<?, ?> contact : contacts) {
      contactsById.put(getNumber(contact, "id", 0), contact);
      newestRosterVersion = Math.max(newestRosterVersion, getNumber(contact, "roster_version", 0));
    }
  }

  Assessment assessDevices(int minBatteryPercent, List<IdRange> excludedIds) {
    for (IdRange range : excludedIds) {
      if (members.stream().noneMatch(member -> range.contains(getNumber(member, "id", 0)))) {
        throw new InputException("--exclude: the roster has no device " + range);
      }
    }
    List<Map<String, ?>> devices = new ArrayList<>();
    Map<String, Integer> problemCounts = new TreeMap<>();
    int inUseCount = 0;
    for (Map<?, ?> member : members) {
      long id = getNumber(member, "id", 0);
      Map<?, ?> contact = contactsById.getOrDefault(id, Map.of());
      if (excludedIds.stream().anyMatch(range -> range.contains(id))) {
        devices.add(describeDevice(member, contact, "excluded", List.of()));
      } else if (isSet(member, "suspended")) {
        devices.add(describeDevice(member, contact, "suspended", List.of()));
      } else {
        inUseCount++;
        List<String> problems = listProblems(member.get("role"), contact, minBatteryPercent);
        problems.forEach(problem -> problemCounts.merge(problem, 1, Integer::sum));
        devices.add(
            describeDevice(member, contact, problems.isEmpty() ? "ready" : NOT_READY, problems));
      }
    }
    if (inUseCount == 0) {
      throw new InputException("--exclude: no device remains in use");
    }
    return new Assessment(devices, inUseCount, problemCounts);
  }

  private List<String> listProblems(
      @Nullable Object role, Map<?, ?> contact, int minBatteryPercent) {
    if (!isSet(contact, "in_contact")) {
      return List.of(contact.isEmpty() ? "never_heard" : "out_of_contact");
    }
    Map<String, Boolean> checks = new TreeMap<>();
    checks.put("page_closed", "guard".equals(role) && !isSet(contact, "page_open"));
    checks.put("off_lan", "wired_radio".equals(role) && !isSet(contact, "on_lan"));
    if (getNumber(contact, "health_age_ms", Long.MAX_VALUE) > MAX_HEALTH_AGE_MS) {
      checks.put("awaiting_health", true);
    } else {
      checks.put(
          "other_version", !Objects.equals(contact.get("version"), screenStatus.get("version")));
      checks.put("old_roster", getNumber(contact, "roster_version", 0) < newestRosterVersion);
      checks.put("low_battery", getNumber(contact, "battery_percent", 100) < minBatteryPercent);
      checks.put("disk_" + contact.get("disk"), !"ok".equals(contact.get("disk")));
      checks.put("unhealthy", !isSet(contact, "healthy"));
    }
    return checks.entrySet().stream().filter(Map.Entry::getValue).map(Map.Entry::getKey).toList();
  }

  private static Map<String, ?> describeDevice(
      Map<?, ?> member, Map<?, ?> contact, String state, List<String> problems) {
    return Json.createObject(
        "id", member.get("id"),
        "name", member.get("name"),
        "role", Boolean.TRUE.equals(member.get("observer")) ? "observer" : member.get("role"),
        "version", contact.get("version"),
        "roster_version", contact.get("roster_version"),
        "battery_percent", contact.get("battery_percent"),
        "disk", contact.get("disk"),
        "pending_footage_mib", contact.get("pending_footage_mib"),
        "last_contact_s", contact.isEmpty() ? null : getNumber(contact, "silence_ms", 0) / 1000,
        "state", state,
        "problems", problems);
  }

  private static boolean isSet(Map<?, ?> object, String field) {
    return Objects.equals(object.get(field), true);
  }

  private static long getNumber(Map<?, ?> object, String field, long defaultValue) {
    return object.get(field) instanceof Number number ? number.longValue() : defaultValue;
  }
}
