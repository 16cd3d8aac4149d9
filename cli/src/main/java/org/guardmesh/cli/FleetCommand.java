package org.guardmesh.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.guardmesh.lab.scenario.IdRange;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.input.CsvCells;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "fleet",
    description = {
      "On a screen, list every device's versions, battery, disk, footage and last contact.",
      "Exits with 1 if the venue is not ready for a shift."
    })
final class FleetCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init") // picocli injects it.
  private CommandSpec spec;

  @Mixin private NodeClientOptions node = new NodeClientOptions();

  @Option(names = "--csv", description = "Print CSV.")
  private boolean isCsv;

  @Option(names = "--not-ready", description = "List only the devices that are not ready.")
  private boolean isNotReadyOnly;

  @Option(
      names = "--min-battery",
      paramLabel = "PERCENT",
      description = "The lowest charge that is ready (default: 50).")
  private int minBatteryPercent = 50;

  @Option(
      names = "--exclude",
      paramLabel = "ID[-ID]",
      split = ",",
      description = "Devices that this shift does not use, such as spares.")
  private List<String> exclusions = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    OptionRanges.checkRange("--min-battery", minBatteryPercent, 0, 100);
    if (isCsv && node.getOutput().isJson()) {
      throw new InputException("--csv and --json exclude each other");
    }
    List<IdRange> excludedIds =
        exclusions.stream()
            .map(
                text -> IdRange.parse(text, message -> new InputException("--exclude: " + message)))
            .toList();
    ApiClient client = node.connect();
    Map<String, Object> status = client.get("/status", Map.of());
    if (!"screen".equals(status.get("role"))) {
      throw new InputException(
          "device %s is a %s; only a screen collects the roll call"
              .formatted(status.get("id"), status.get("role")));
    }
    Fleet fleet =
        new Fleet(
            status,
            JsonOption.getObjects(client.get("/roster", Map.of()), "devices"),
            JsonOption.getObjects(client.get("/contacts", Map.of()), "contacts"));
    Fleet.Assessment assessment = fleet.assessDevices(minBatteryPercent, excludedIds);
    printAssessment(assessment);
    return assessment.isReady() ? 0 : Main.EXIT_FAILED;
  }

  private void printAssessment(Fleet.Assessment assessment) {
    List<Map<String, ?>> devices =
        isNotReadyOnly ? assessment.listNotReadyDevices() : assessment.devices();
    if (isCsv) {
      PrintWriter out = spec.commandLine().getOut();
      out.println(String.join(",", Fleet.COLUMNS));
      for (Map<String, ?> device : devices) {
        out.println(
            Fleet.COLUMNS.stream()
                .map(column -> formatCsvCell(device.get(column)))
                .collect(Collectors.joining(",")));
      }
      out.flush();
      return;
    }
    List<String> lines = new ArrayList<>();
    if (!devices.isEmpty()) {
      lines.addAll(JsonOption.alignColumns(JsonOption.formatRows(devices, Fleet.COLUMNS)));
    }
    lines.add(assessment.formatVerdict());
    node.getOutput()
        .print(Json.createObject("ready", assessment.isReady(), "devices", devices), lines);
  }

  private static String formatCsvCell(@Nullable Object value) {
    if (value == null) {
      return "";
    }
    String text = JsonOption.formatValue(value);
    return value instanceof Number ? text : CsvCells.formatCell(text);
  }
}
