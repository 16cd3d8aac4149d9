package org.guardmesh.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.guardmesh.node.api.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a command's result as text or, with {@code --json}, as one JSON object on a line. */
final class JsonOption {
  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init") // picocli injects it.
  private CommandSpec spec;

  @Option(names = "--json", description = "Print JSON, one object on each line.")
  private boolean isJson;

  boolean isJson() {
    return isJson;
  }

  /**
   * Prints {@code result}, or {@code lines} without the control characters that a terminal obeys.
   */
  void print(Map<String, ?> result, List<String> lines) {
    PrintWriter out = spec.commandLine().getOut();
    if (isJson) {
      out.println(new String(Json.encode(result), StandardCharsets.UTF_8));
    } else {
      lines.forEach(line -> out.println(line.replaceAll("[\\p{Cc}\\p{Cf}]", "?").stripTrailing()));
    }
    out.flush();
  }

  /** Prints the objects in the list {@code listName} of {@code result}, one on each row. */
  void printTable(Map<String, ?> result, String listName, String... columnNames) {
    List<List<String>> rows = formatRows(getObjects(result, listName), List.of(columnNames));
    print(result, rows.size() == 1 ? List.of("no " + listName) : alignColumns(rows));
  }

  /** Returns a header row, and a row for each of {@code items}. */
  static List<List<String>> formatRows(List<? extends Map<?, ?>> items, List<String> columnNames) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(columnNames);
    for (Map<?, ?> item : items) {
      rows.add(columnNames.stream().map(name -> formatValue(item.get(name))).toList());
    }
    return rows;
  }

  static List<Map<?, ?>> getObjects(Map<String, ?> result, String listName) {
    return ((List<?>) Objects.requireNonNull(result.get(listName)))
        .stream().<Map<?, ?>>map(item -> (Map<?, ?>) item).toList();
  }

  static List<String> alignColumns(List<List<String>> rows) {
    int[] widths = new int[rows.get(0).size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, index -> Math.max(widths[index], row.get(index).length()));
    }
    String format =
        Arrays.stream(widths)
            .mapToObj(width -> "%-" + (width + 2) + "s")
            .collect(Collectors.joining());
    return rows.stream().map(row -> format.formatted(row.toArray())).toList();
  }

  static String formatValue(@Nullable Object value) {
    if (value instanceof Double number) {
      return String.format(Locale.ROOT, "%.2f", number);
    } else if (value instanceof Boolean flag) {
      return flag ? "yes" : "no";
    } else if (value instanceof List<?> items) {
      return items.stream().map(JsonOption::formatValue).collect(Collectors.joining("; "));
    } else if (value instanceof Map<?, ?> object) {
      return object.entrySet().stream()
          .map(field -> field.getKey() + "=" + formatValue(field.getValue()))
          .collect(Collectors.joining(" "));
    }
    return value == null ? "-" : value.toString();
  }
}
