package org.guardmesh.system.audio;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.run.Cluster;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.console.Percentiles;
import org.guardmesh.system.console.Waveforms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Measures two headsets that are five emulated radio hops apart. It runs when named. */
class HeadsetBenchmark {
  private static final int LISTENER = 6;
  private static final int PRESS_COUNT = 6;
  private static final long PRESS_MS = 9_000;

  @Test
  void measureMouthToEarAndCpuTime(@TempDir Path directory) throws Exception {
    Path speech = Speech.createFile(directory, 90);
    try (PulseAudio pulse = new PulseAudio(directory.resolve("pulse"));
        Cluster cluster = Cluster.start(createScenario(), directory.resolve("cluster"));
        HeadsetProcess talker = startHeadset(directory, 1, pulse, PulseAudio.UNUSED);
        HeadsetProcess listener = startHeadset(directory, LISTENER, pulse, PulseAudio.EAR)) {
      Recording mouth = pulse.record(PulseAudio.MOUTH);
      Recording ear = pulse.record(PulseAudio.EAR);
      ApiClient node = cluster.getEndpoint(1).createClient();
      Waits.waitUntil("the listener replies", () -> ping(node).get("replied").equals(true));
      Thread.sleep(15_000);
      System.out.println("hops: " + ping(node).get("hop_count"));
      Duration idleTime = listener.getCpuTime();
      Thread.sleep(10_000);
      printCpuShare("idle", listener, idleTime, 10_000);

      Duration listenerTime = listener.getCpuTime();
      Duration talkerTime = talker.getCpuTime();
      double spokenMs = 0;
      pulse.speak(speech);
      for (int press = 0; press < PRESS_COUNT; press++) {
        int startIndex = mouth.getSampleCount();
        talker.setKey(HeadsetProcess.TALK_KEY, true);
        Thread.sleep(PRESS_MS);
        talker.setKey(HeadsetProcess.TALK_KEY, false);
        spokenMs += mouth.measureSoundMs(startIndex);
        Thread.sleep(1_000);
      }
      // The pauses' CPU time counts too, and their duration does not.
      printCpuShare("listening", listener, listenerTime, PRESS_COUNT * PRESS_MS);
      printCpuShare("talking", talker, talkerTime, PRESS_COUNT * PRESS_MS);
      Percentiles.printDistribution("mouth to ear", measureDelaysMs(mouth, ear));
      System.out.printf(
          Locale.ROOT, "heard: %.1f%% of the speech%n", 100 * ear.measureSoundMs(0) / spokenMs);
    }
  }

  private static Map<String, Object> ping(ApiClient node) throws Exception {
    return node.post("/ping", Map.of("target", LISTENER));
  }

  private static void printCpuShare(
      String name, HeadsetProcess headset, Duration startTime, long durationMs) {
    System.out.printf(
        Locale.ROOT,
        "%s: %.1f%% of a core%n",
        name,
        100.0 * headset.getCpuTime().minus(startTime).toMillis() / durationMs);
  }

  private static double[] measureDelaysMs(Recording mouth, Recording ear) {
    double[] spoken = mouth.getSamples();
    double[] heard = ear.getSamples();
    double offsetMs = ear.getStartTimeMs() - mouth.getStartTimeMs();
    DoubleStream.Builder delaysMs = DoubleStream.builder();
    for (int start = 0;
        start + Waveforms.WINDOW_SAMPLES <= heard.length;
        start += Waveforms.WINDOW_SAMPLES) {
      int end =
          start + Waveforms.WINDOW_SAMPLES + (int) (offsetMs * Recording.SAMPLE_RATE_HZ / 1e3);
      int from = Math.max(0, end - Waveforms.WINDOW_SAMPLES - Recording.SAMPLE_RATE_HZ);
      int index = Waveforms.findWindow(spoken, from, Math.min(end, spoken.length), heard, start);
      if (index >= 0) {
        delaysMs.add(offsetMs + Recording.getDurationMs(start - index));
      }
    }
    return delaysMs.build().toArray();
  }

  private static HeadsetProcess startHeadset(
      Path directory, int deviceId, PulseAudio pulse, String sink) throws Exception {
    return new HeadsetProcess(
        directory.resolve("cluster/devices/" + deviceId + "/node.conf"), pulse, sink);
  }

  private static Scenario createScenario() {
    List<Device> chain =
        IntStream.rangeClosed(1, LISTENER)
            .mapToObj(
                id ->
                    new Device(
                        id, "Device " + id, Role.GUARD, 16 * (id - 1), 0, true, List.of("north")))
            .toList();
    return ScenarioReader.parseScenario(
        "{name: chain, warmup_s: 0, duration_s: 900, radio: {one_way_share: 0}}", chain, List.of());
  }
}
