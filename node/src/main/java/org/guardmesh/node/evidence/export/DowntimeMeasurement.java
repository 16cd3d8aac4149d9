package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Measures a recorder's downtimes by the monotonic clocks of devices that ran through them. */
final class DowntimeMeasurement {
  /** The least offset of this many clips has little transit time, and little drift. */
  private static final int SAMPLE_COUNT = 8;

  /** How much longer than recorded the time from {@code earlierRun} to {@code run} was. */
  private record Sample(int earlierRun, int run, long errorUs) {}

  private DowntimeMeasurement() {}

  /** Returns the corrections for {@link RecordingClock}: none if the wall clock ran evenly. */
  static Map<Integer, Long> computeCorrectionsUs(RecordingIndex index) {
    List<Sample> samples = new ArrayList<>();
    index
        .uploadsBySource
        .values()
        .forEach(uploads -> uploads.listClipsByBoot().forEach(clips -> addSamples(clips, samples)));
    TreeMap<Integer, Long> correctionsUs = new TreeMap<>();
    samples.stream()
        .collect(Collectors.groupingBy(Sample::run, TreeMap::new, Collectors.toList()))
        .forEach(
            (run, runSamples) -> {
              long[] errorsUs =
                  runSamples.stream()
                      .mapToLong(
                          sample ->
                              sample.errorUs
                                  - correctionsUs
                                      .tailMap(sample.earlierRun, false)
                                      .values()
                                      .stream()
                                      .reduce(0L, Long::sum))
                      .sorted()
                      .toArray();
              long medianUs = errorsUs[errorsUs.length / 2];
              if (Math.abs(medianUs) >= 1000 * RecordingClock.MIN_STEP_MS) {
                correctionsUs.put(run, medianUs);
              }
            });
    return correctionsUs;
  }

  private static void addSamples(List<SourceUploads.Clip> clips, List<Sample> samples) {
    TreeMap<Integer, List<Long>> offsetsByRun = new TreeMap<>();
    clips.stream()
        .filter(SourceUploads.Clip::isTimeExact)
        .forEach(
            clip ->
                offsetsByRun
                    .computeIfAbsent(clip.run(), unused -> new ArrayList<>())
                    .add(clip.offsetUs()));
    offsetsByRun.forEach(
        (run, after) -> {
          Map.Entry<Integer, List<Long>> earlier = offsetsByRun.lowerEntry(run);
          if (earlier != null) {
            List<Long> before = earlier.getValue();
            long errorUs =
                Collections.min(
                        before.subList(Math.max(0, before.size() - SAMPLE_COUNT), before.size()))
                    - Collections.min(after.subList(0, Math.min(SAMPLE_COUNT, after.size())));
            samples.add(new Sample(earlier.getKey(), run, errorUs));
          }
        });
  }
}
