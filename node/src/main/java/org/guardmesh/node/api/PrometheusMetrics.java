package org.guardmesh.node.api;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Formats every counter and the status gauges for Prometheus. */
final class PrometheusMetrics {
  private static final String PREFIX = "guardmesh_";

  /** A gauge, and the field of {@code get_status} that has its value. */
  private record StatusGauge(String name, String field, String help) {
    StatusGauge(String field, String help) {
      this(field, field, help);
    }
  }

  private static final List<StatusGauge> STATUS_GAUGES =
      List.of(
          new StatusGauge("neighbors", "neighbor_count", "The number of neighbors."),
          new StatusGauge("command_reachable", "1 if a path to command exists."),
          new StatusGauge("mesh_path", "1 if command is reachable without an uplink."),
          new StatusGauge("utilization", "The mesh's share of the airtime that is left to it."),
          new StatusGauge("busy_share", "The share of the time in which the channel is busy."),
          new StatusGauge("alerts_current", "1 if the node has caught up on alerts."),
          new StatusGauge("publishing", "1 if this device's camera is on."),
          new StatusGauge("roster_version", "The version of the roster."));

  /** Prometheus expects base units. */
  private static final Map<String, Double> UNITS_PER_SECOND_BY_SUFFIX =
      Map.of("_us", 1e6, "_ms", 1e3);

  private PrometheusMetrics() {}

  static StaticFiles.Content format(NodeReports reports) {
    List<MetricSnapshot> metrics = new ArrayList<>();
    reports.getCounters().forEach((name, value) -> metrics.add(createCounter(name, value)));
    Map<String, @Nullable Object> status = reports.getStatus();
    for (StatusGauge gauge : STATUS_GAUGES) {
      metrics.add(createGauge(gauge.name(), gauge.help(), status.get(gauge.field())));
    }
    metrics.add(
        createGauge("healthy", "1 if /health lists no problem.", reports.listProblems().isEmpty()));
    long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    metrics.add(createGauge("heap_used_bytes", "The Java heap in use.", heapBytes));

    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(metrics));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return new StaticFiles.Content(PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }

  private static MetricSnapshot createCounter(String name, long value) {
    String baseName = name.substring(0, Math.max(0, name.lastIndexOf('_')));
    Double unitsPerSecond = UNITS_PER_SECOND_BY_SUFFIX.get(name.substring(baseName.length()));
    String metricName = unitsPerSecond == null ? name : baseName + "_seconds";
    double total = value / Objects.requireNonNullElse(unitsPerSecond, 1.0);
    return CounterSnapshot.builder()
        .name(PREFIX + metricName)
        .help("Total since the node started: " + metricName.replace('_', ' ') + ".")
        .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder().value(total).build())
        .build();
  }

  private static MetricSnapshot createGauge(
      String name, String help, @Nullable Object numberOrBoolean) {
    double value =
        numberOrBoolean instanceof Number number
            ? number.doubleValue()
            : Objects.equals(numberOrBoolean, true) ? 1 : 0;
    return GaugeSnapshot.builder()
        .name(PREFIX + name)
        .help(help)
        .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder().value(value).build())
        .build();
  }
}
