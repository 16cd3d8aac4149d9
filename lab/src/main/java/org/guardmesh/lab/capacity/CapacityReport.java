package org.guardmesh.lab.capacity;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.airtime.AirtimeSplit.Hotspot;
import org.guardmesh.node.api.Json;
import org.jspecify.annotations.Nullable;

/**
 * A capacity plan as text for a terminal, and as JSON. docs/operating/planning.md explains both.
 */
public final class CapacityReport {
  private static final String ROW_FORMAT = "%9s %12s  %-22s %-40s %s";

  private CapacityReport() {}

  public static List<String> formatLines(CapacityPlan plan) {
    Capacity chosen = plan.chosen();
    List<String> lines = new ArrayList<>();
    lines.add("");
    lines.add("Simulated incidents at once: " + chosen.feedCount());
    lines.add(
        ROW_FORMAT.formatted(
            "Repeaters", "Wired radios", "Feeds served", "Busiest radio", "Causes of the others"));
    plan.candidates().forEach(capacity -> lines.add(formatRow(capacity)));
    lines.add("");
    lines.add(
        String.format(
            Locale.ROOT,
            "The roster serves %.1f of %d feeds, and %.1f with the suggested sites (wired radios: %d).",
            plan.candidates().get(0).getMeanServedCount(),
            chosen.feedCount(),
            chosen.getMeanServedCount(),
            chosen.countRadios(Role.WIRED_RADIO)));
    if (!chosen.isSufficient()) {
      Capacity largest = plan.candidates().get(plan.candidates().size() - 1);
      boolean areMoreRadiosUseless =
          largest.countRadios(Role.WIRED_RADIO) > chosen.countRadios(Role.WIRED_RADIO);
      lines.add(
          "NOT ENOUGH: no plan that was tried serves every feed. "
              + (areMoreRadiosUseless
                  ? "More wired radios gained under half a feed."
                  : "Allow more --wired-radios or --repeaters."));
    }
    return lines;
  }

  private static String formatRow(Capacity capacity) {
    Hotspot bottleneck = capacity.getWorstTrial().bottleneck();
    return ROW_FORMAT.formatted(
        "+" + capacity.countRadios(Role.REPEATER),
        "+" + capacity.countRadios(Role.WIRED_RADIO),
        listServedCounts(capacity).stream().map(String::valueOf).collect(Collectors.joining(", ")),
        bottleneck == null
            ? ""
            : String.format(
                Locale.ROOT,
                "device %d at (%.0f, %.0f), %.0f%% busy",
                bottleneck.device(),
                bottleneck.xM(),
                bottleneck.yM(),
                100 * bottleneck.busyShare()),
        countCauses(capacity).entrySet().stream()
            .map(entry -> entry.getKey() + " x" + entry.getValue())
            .collect(Collectors.joining(", ")));
  }

  public static Map<String, ?> formatJson(CapacityPlan plan) {
    return Json.createObject(
        "feeds", plan.chosen().feedCount(),
        "sufficient", plan.chosen().isSufficient(),
        "current", formatCapacity(plan.candidates().get(0)),
        "planned", formatCapacity(plan.chosen()),
        "candidates", plan.candidates().stream().map(CapacityReport::formatCapacity).toList());
  }

  private static Map<String, ?> formatCapacity(Capacity capacity) {
    return Json.createObject(
        "repeaters", capacity.countRadios(Role.REPEATER),
        "wired_radios", capacity.countRadios(Role.WIRED_RADIO),
        "served", listServedCounts(capacity),
        "causes", countCauses(capacity),
        "bottleneck", formatBottleneck(capacity.getWorstTrial().bottleneck()));
  }

  private static @Nullable Map<String, ?> formatBottleneck(@Nullable Hotspot bottleneck) {
    return bottleneck == null
        ? null
        : Json.createObject(
            "id", bottleneck.device(),
            "x_m", bottleneck.xM(),
            "y_m", bottleneck.yM(),
            "busy_share", bottleneck.busyShare());
  }

  private static List<Integer> listServedCounts(Capacity capacity) {
    return capacity.trials().stream().map(Trial::servedCount).toList();
  }

  private static Map<String, Integer> countCauses(Capacity capacity) {
    Map<String, Integer> countsByCause = new TreeMap<>();
    for (Trial trial : capacity.trials()) {
      trial
          .unservedCountsByCause()
          .forEach((cause, count) -> countsByCause.merge(cause.getName(), count, Integer::sum));
    }
    return countsByCause;
  }
}
