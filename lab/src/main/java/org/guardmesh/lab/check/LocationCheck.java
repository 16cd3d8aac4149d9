package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.lab.history.HistoryEvent.Location;
import org.guardmesh.lab.history.LocationGroup;

/** Computes the metrics of the guards' reported positions. */
final class LocationCheck {
  private static final int PERCENTILE = 90;

  private final Map<String, List<Location>> samplesByPrefix = new TreeMap<>();
  private final Samples emergencyAgesMs = new Samples();

  void onSample(Location sample) {
    String prefix = sample.group().getMetricPrefix(sample.atCommand());
    samplesByPrefix.computeIfAbsent(prefix, unused -> new ArrayList<>()).add(sample);
    if (sample.group() == LocationGroup.EMERGENCY) {
      Long ageMs = sample.ageMs();
      emergencyAgesMs.add(ageMs == null ? Double.POSITIVE_INFINITY : ageMs);
    }
  }

  void finish(Findings findings) {
    samplesByPrefix.forEach(
        (prefix, samples) -> {
          Samples errorsM = new Samples();
          samples.forEach(sample -> errorsM.add(sample.errorM()));
          long containedCount =
              samples.stream()
                  .filter(sample -> sample.levelCorrect() && sample.errorM() <= sample.radiusM())
                  .count();
          findings.metrics.put(prefix + "_p90_m", errorsM.summarize().getPercentileMs(PERCENTILE));
          findings.metrics.put(prefix + "_coverage", (double) containedCount / samples.size());
        });
    if (emergencyAgesMs.getCount() > 0) {
      findings.metrics.put(
          "location_emergency_age_max_ms", emergencyAgesMs.summarize().getPercentileMs(100));
    }
  }
}
