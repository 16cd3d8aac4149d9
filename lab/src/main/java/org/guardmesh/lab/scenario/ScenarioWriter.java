package org.guardmesh.lab.scenario;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.emulator.Elevation;
import org.guardmesh.emulator.Wall;
import org.guardmesh.node.enrollment.LevelColumns;

/**
 * Writes a scenario in its plain form: devices as IDs and ranges, explicit defaults, and
 * comma-separated files. A tool that knows nothing of selectors or spreadsheets can read it.
 */
public final class ScenarioWriter {
  public static final String FILE_NAME = "scenario.yaml";

  public static final String DEVICES_FILE_NAME = "devices.csv";
  public static final String WALLS_FILE_NAME = "walls.csv";
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .build();

  private ScenarioWriter() {}

  /** Writes the scenario and its venue files into {@code directory}, and returns the YAML file. */
  public static Path writeScenario(Scenario scenario, Path directory) throws IOException {
    writeVenueFiles(scenario.devices(), scenario.walls(), directory);
    Map<String, Object> root = new LinkedHashMap<>();
    root.put("name", scenario.name());
    root.put("seed", scenario.seed());
    root.put("warmup_s", scenario.warmupS());
    root.put("duration_s", scenario.durationS());
    root.put("devices", DEVICES_FILE_NAME);
    root.put("walls", WALLS_FILE_NAME);
    root.put("profile", scenario.getProfile());
    root.put("radio", scenario.radio());
    root.put("patrol", scenario.patrol());
    root.put("cells", scenario.cells());
    root.put("dead_zones", scenario.deadZones());
    if (!scenario.recorders().ids().isEmpty()) {
      root.put("recorders", scenario.recorders());
    }
    if (!scenario.lans().isEmpty()) {
      root.put("lans", scenario.lans());
    }
    root.put("events", scenario.events());
    root.put("require", scenario.require());
    root.put("goal", scenario.goal());
    StringBuilder yaml = new StringBuilder();
    root.forEach(
        (key, value) -> {
          yaml.append(key).append(':');
          if (value instanceof List<?> items && !items.isEmpty()) {
            items.forEach(
                item -> yaml.append("\n  - ").append(formatFlow(MAPPER.valueToTree(item))));
          } else {
            yaml.append(' ').append(formatFlow(MAPPER.valueToTree(value)));
          }
          yaml.append('\n');
        });
    return Files.writeString(directory.resolve(FILE_NAME), yaml);
  }

  /** Writes the device file and the wall file into {@code directory}. */
  public static void writeVenueFiles(List<Device> devices, List<Wall> walls, Path directory)
      throws IOException {
    boolean hasSpaceInTalkgroup =
        devices.stream()
            .flatMap(device -> device.talkgroups().stream())
            .anyMatch(name -> name.contains(" "));
    Files.createDirectories(directory);
    writeCsv(
        directory.resolve(DEVICES_FILE_NAME),
        VenueFiles.DEVICE_COLUMNS,
        devices.stream().allMatch(device -> device.elevation().equals(Elevation.GROUND))
            ? List.of()
            : List.of(LevelColumns.LEVEL, LevelColumns.HEIGHT),
        devices.stream().map(device -> formatDevice(device, hasSpaceInTalkgroup)));
    writeCsv(
        directory.resolve(WALLS_FILE_NAME),
        VenueFiles.WALL_COLUMNS,
        walls.stream().allMatch(wall -> wall.level() == null)
            ? List.of()
            : List.of(LevelColumns.LEVEL),
        walls.stream()
            .map(
                wall ->
                    List.of(
                        wall.x1M(),
                        wall.y1M(),
                        wall.x2M(),
                        wall.y2M(),
                        Objects.toString(wall.level(), ""))));
  }

  /** Returns a value in YAML's flow style, which keeps each event on one line. */
  private static String formatFlow(JsonNode value) {
    if (value.isObject()) {
      return value
          .propertyStream()
          .filter(entry -> !Double.isInfinite(entry.getValue().doubleValue()))
          .map(entry -> entry.getKey() + ": " + formatFlow(entry.getValue()))
          .collect(Collectors.joining(", ", "{", "}"));
    } else if (value.isArray()) {
      return value
          .valueStream()
          .map(ScenarioWriter::formatFlow)
          .collect(Collectors.joining(", ", "[", "]"));
    } else if (value.isDouble()) {
      // YAML 1.1 reads Java's exponent notation as a string.
      return BigDecimal.valueOf(value.doubleValue()).stripTrailingZeros().toPlainString();
    }
    return value.toString();
  }

  private static List<?> formatDevice(Device device, boolean usesSemicolons) {
    return List.of(
        device.id(),
        device.name(),
        device.isObserver()
            ? Member.OBSERVER_ROLE_NAME
            : device.role().name().toLowerCase(Locale.ROOT),
        device.xM(),
        device.yM(),
        device.hasRadio(),
        device.talkgroups().stream()
            .map(name -> usesSemicolons ? name + ";" : name)
            .collect(Collectors.joining(" ")),
        device.elevation().level(),
        device.elevation().zM());
  }

  /** Writes the leading cells of each row, one for each column. */
  private static void writeCsv(
      Path file, List<String> requiredColumns, List<String> optionalColumns, Stream<List<?>> rows)
      throws IOException {
    List<String> columns =
        Stream.concat(requiredColumns.stream(), optionalColumns.stream()).toList();
    try (SequenceWriter writer =
        new CsvMapper()
            .writer()
            .with(CsvGenerator.Feature.STRICT_CHECK_FOR_QUOTING)
            .writeValues(Files.newBufferedWriter(file))) {
      writer.write(columns).writeAll(rows.map(row -> row.subList(0, columns.size())).toList());
    }
  }
}
