package org.guardmesh.lab.run;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Turns one host's samples into warnings. It repeats one only when its value has grown fourfold.
 */
final class OverloadMonitor {
  /** Half of the limit on a voice frame's age. */
  static final long MAX_STALL_MS = 200;

  private static final int REPEAT_FACTOR = 4;

  /**
   * A host's state at {@code timeUs}. The counts are of UDP datagrams since the run's start.
   *
   * @param lagUs how far the model or a distributor is behind real time
   * @param emulatorDropCount dropped by the sockets that the nodes send to
   * @param nodeDropCount dropped by the nodes' own sockets
   */
  record Sample(
      long timeUs,
      long lagUs,
      long emulatorDropCount,
      long nodeDropCount,
      List<String> lostPeers) {}

  private enum Symptom {
    LAG(MAX_STALL_MS, "the emulator is %d ms behind real time"),
    EMULATOR_DROPS(1, "the emulator's sockets have dropped %d datagrams of the nodes"),
    NODE_DROPS(1, "nodes read too slowly, and their sockets have dropped %d datagrams"),
    LOST_PEERS(1, "the connections to %d hosts have ended");

    private final long threshold;
    private final String format;

    Symptom(long threshold, String format) {
      this.threshold = threshold;
      this.format = format;
    }
  }

  private final String hostName;
  private final Consumer<OverloadWarning> listener;
  private final Map<Symptom, Long> thresholds = new EnumMap<>(Symptom.class);

  OverloadMonitor(String hostName, Consumer<OverloadWarning> listener) {
    this.hostName = hostName;
    this.listener = listener;
  }

  void checkSample(Sample sample) {
    checkValue(Symptom.LAG, sample.lagUs() / 1000, sample, "");
    checkValue(Symptom.EMULATOR_DROPS, sample.emulatorDropCount(), sample, "");
    checkValue(Symptom.NODE_DROPS, sample.nodeDropCount(), sample, "");
    checkValue(
        Symptom.LOST_PEERS,
        sample.lostPeers().size(),
        sample,
        ": " + String.join(", ", sample.lostPeers()));
  }

  private void checkValue(Symptom symptom, long value, Sample sample, String suffix) {
    if (value >= thresholds.getOrDefault(symptom, symptom.threshold)) {
      thresholds.put(symptom, REPEAT_FACTOR * value);
      String origin = String.format(Locale.ROOT, "%s at %.1f s: ", hostName, sample.timeUs() / 1e6);
      listener.accept(
          new OverloadWarning(
              origin + String.format(Locale.ROOT, symptom.format, value) + suffix,
              symptom == Symptom.EMULATOR_DROPS));
    }
  }
}
