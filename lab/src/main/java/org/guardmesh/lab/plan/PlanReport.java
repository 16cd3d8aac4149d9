package org.guardmesh.lab.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.LinkBudget;
import org.guardmesh.lab.scenario.Device;

/** A plan as text for a terminal. Long lists are cut short; {@link PlanJson} has them whole. */
public final class PlanReport {
  private static final int MAX_ROW_COUNT = 15;
  private static final int MAX_STATION_ROW_COUNT = 5;
  private static final int MAX_NAME_COUNT = 4;
  private static final int MAX_HOP_RANGE_COUNT = 8;

  /** Radios within this distance of a listed one count as the same crowd. */
  private static final double CROWD_RADIUS_M = 50;

  private final Plan plan;
  private final Survey current;
  private final List<String> lines = new ArrayList<>();

  private PlanReport(Plan plan) {
    this.plan = plan;
    current = plan.current();
  }

  public static List<String> formatLines(Plan plan) {
    PlanReport report = new PlanReport(plan);
    report.addInputs();
    report.addGaps(plan.current(), "");
    report.addHopCounts();
    report.addStationCounts();
    report.addSuggestions();
    return report.lines;
  }

  private void addInputs() {
    LinkBudget budget = plan.options().budget();
    addLine(
        "Radios: %d. Levels: %d. Walls: %s. A link reaches %.1f m in the open.",
        current.getRadios().size(),
        current.getRadios().stream().map(radio -> radio.elevation().level()).distinct().count(),
        budget.walls().isEmpty() ? "none (see --walls)" : budget.walls().size(),
        budget.radio().computeMeanRangeM(FieldParameters.LINK_DBM));
    if (!current.listGuardsWithoutRadio().isEmpty()) {
      addLine(
          "Guards without a radio, who depend on the uplink: %s",
          formatNames(current.listGuardsWithoutRadio()));
    }
  }

  private void addGaps(Survey survey, String qualifier) {
    addHeading(
        "Isolated guards%s (no radio path to command): %d",
        qualifier, survey.countIsolatedGuards());
    addRows(
        survey.getIslands(),
        island ->
            island.size() + " near " + formatPosition(island.get(0)) + ": " + formatNames(island));
    addHeading(
        "Cut vertices%s (radios whose loss cuts guards off): %d",
        qualifier, survey.getCutVertices().size());
    addRows(
        survey.getCutVertices(),
        cut ->
            formatName(cut.device())
                + " at "
                + formatPosition(cut.device())
                + " cuts off "
                + cut.guardCount()
                + ": "
                + formatNames(cut.listedGuards(), cut.guardCount()));
  }

  private void addHopCounts() {
    int[] hopCounts = current.listGuardHopCounts();
    int maxHopCount = current.getHopQuantile(1);
    if (hopCounts.length > 0) {
      addHeading(
          "Hops to command: median %d, maximum %d", current.getHopQuantile(0.5), maxHopCount);
    }
    int step = (maxHopCount - 1) / MAX_HOP_RANGE_COUNT + 1;
    for (int start = 1; start <= maxHopCount; start += step) {
      int first = start;
      int last = Math.min(first + step - 1, maxHopCount);
      long guardCount =
          Arrays.stream(hopCounts).filter(count -> count >= first && count <= last).count();
      addLine(
          "  %7s %5d %s",
          first == last ? first : first + "-" + last,
          guardCount,
          "#".repeat((int) Math.ceil(60.0 * (double) guardCount / hopCounts.length)));
    }
  }

  private void addStationCounts() {
    List<Device> radios = new ArrayList<>(current.listRadiosNearStationLimit());
    long overCount = radios.stream().filter(current::isOverStationLimit).count();
    addHeading(
        "Station limit of %d (IBSS mode only): %d radios over it, and %d more within %.0f%% of it",
        plan.options().budget().radio().maxStations(),
        overCount,
        radios.size() - overCount,
        100 * (1 - Survey.NEAR_LIMIT_SHARE));
    for (int row = 0; row < MAX_STATION_ROW_COUNT && !radios.isEmpty(); row++) {
      Device fullest = radios.get(0);
      addLine(
          "  %s at %s hears about %d",
          formatName(fullest), formatPosition(fullest), current.getStationCount(fullest));
      radios.removeIf(
          radio ->
              radio.elevation().level() == fullest.elevation().level()
                  && radio.getDistanceM(fullest.xM(), fullest.yM()) <= CROWD_RADIUS_M);
    }
  }

  private void addSuggestions() {
    Survey planned = plan.planned();
    addHeading("Suggested sites: %d", plan.suggestions().size());
    plan.suggestions()
        .forEach(
            radio ->
                addLine(
                    "  %s at %s%s",
                    radio.name(),
                    formatPosition(radio),
                    plan.uncertainIds().contains(radio.id())
                        ? ", away from the posts: check that the site exists"
                        : ""));
    if (!plan.suggestions().isEmpty()) {
      addHeading("%-20s %8s %15s", "", "Now", "With the sites");
      addComparison("Isolated guards", "%.0f", Survey::countIsolatedGuards);
      addComparison("Cut vertices", "%.0f", survey -> survey.getCutVertices().size());
      addComparison("Mean hops", "%.1f", Survey::getMeanHopCount);
      addComparison("Maximum hops", "%.0f", survey -> survey.getHopQuantile(1));
      addComparison("Peak load", "%.2f", Survey::getPeakLoad);
    }
    if (!planned.getIslands().isEmpty() || !planned.getCutVertices().isEmpty()) {
      if (!plan.suggestions().isEmpty()) {
        addGaps(planned, " that remain");
      }
      addHeading(
          "Gaps remain. Allow more --repeaters, or --wired-radios where repeaters cannot help.");
    }
  }

  private void addComparison(String name, String format, ToDoubleFunction<Survey> metric) {
    addLine(
        "%-20s %8s %15s",
        name,
        String.format(Locale.ROOT, format, metric.applyAsDouble(current)),
        String.format(Locale.ROOT, format, metric.applyAsDouble(plan.planned())));
  }

  private <T> void addRows(List<T> items, Function<T, String> formatter) {
    items.stream().limit(MAX_ROW_COUNT).forEach(item -> addLine("  %s", formatter.apply(item)));
    if (items.size() > MAX_ROW_COUNT) {
      addLine("  and %d more, which --json lists", items.size() - MAX_ROW_COUNT);
    }
  }

  private void addHeading(String format, Object... arguments) {
    lines.add("");
    addLine(format, arguments);
  }

  private void addLine(String format, Object... arguments) {
    lines.add(String.format(Locale.ROOT, format, arguments));
  }

  private static String formatNames(List<Device> devices) {
    return formatNames(devices, devices.size());
  }

  private static String formatNames(List<Device> firstDevices, int totalCount) {
    String names =
        firstDevices.stream()
            .limit(MAX_NAME_COUNT)
            .map(PlanReport::formatName)
            .collect(Collectors.joining(", "));
    return totalCount > MAX_NAME_COUNT
        ? names + " and " + (totalCount - MAX_NAME_COUNT) + " more"
        : names;
  }

  static String formatName(Device device) {
    return device.name().endsWith("-" + device.id())
        ? device.name()
        : device.name() + " (" + device.id() + ")";
  }

  static String formatPosition(Device device) {
    return String.format(
        Locale.ROOT,
        "(%.1f, %.1f) on level %d",
        device.xM(),
        device.yM(),
        device.elevation().level());
  }
}
