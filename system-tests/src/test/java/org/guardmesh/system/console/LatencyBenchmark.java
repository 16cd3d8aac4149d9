package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

/** Measures the console's delays in the browser, over three radio hops. It runs when named. */
class LatencyBenchmark extends ChainTestBase {
  private static final long DURATION_MS = 30_000;
  private static final int TAP_COUNT = 40;

  /** From the browser's capture time of a barcode to the animation frame that shows it. */
  @Test
  void measureCameraToScreen() throws Exception {
    reportFightOnCamera();
    wall.waitForText(".feed", "All layers");
    handheld.evaluate("probe.recordCamera()");
    wall.evaluate("probe.recordPictures()");
    Thread.sleep(DURATION_MS);

    double[] shownIndexes =
        wall.evaluateNumbers("(window.shown = [...probe.pictures]).map(p => p.index)");
    double[] shownTimesMs = wall.evaluateNumbers("shown.map(p => p.timeMs)");
    double[] indexes = handheld.evaluateNumbers("probe.captures.map(c => c.index)");
    double[] timesMs = handheld.evaluateNumbers("probe.captures.map(c => c.timeMs)");
    DoubleStream.Builder delaysMs = DoubleStream.builder();
    for (int shown = 0; shown < shownIndexes.length; shown++) {
      for (int capture = 0; capture < indexes.length; capture++) {
        double delayMs = shownTimesMs[shown] - timesMs[capture];
        // The file repeats every six seconds.
        if (indexes[capture] == shownIndexes[shown] && Math.abs(delayMs) < 3000) {
          delaysMs.add(delayMs);
        }
      }
    }
    Percentiles.printDistribution("camera to screen", delaysMs.build().toArray());

    double[] layerKbps = handheld.evaluateNumbers("probe.getLayerKbps()");
    System.out.printf(Locale.ROOT, "published kbps by layer: %s%n", Arrays.toString(layerKbps));
  }

  /** From a piece of speech leaving the microphone track to its leaving the audio output. */
  @Test
  void measureMouthToEar() throws Exception {
    handheld.evaluate("probe.isRecordingMicrophone = true");
    wall.evaluate("probe.recordSpeaker()");
    handheld.press("#talk");
    Thread.sleep(DURATION_MS);
    handheld.release();

    double[] spoken = handheld.evaluateNumbers("probe.microphone.samples");
    double[] spokenTimesMs = handheld.evaluateNumbers("probe.microphone.timesMs");
    double[] heard = wall.evaluateNumbers("probe.speaker.samples");
    double[] heardTimesMs = wall.evaluateNumbers("probe.speaker.timesMs");
    DoubleStream.Builder delaysMs = DoubleStream.builder();
    int end = 0;
    for (int start = 0;
        start + Waveforms.WINDOW_SAMPLES <= heard.length;
        start += Waveforms.WINDOW_SAMPLES) {
      while (end < spoken.length && spokenTimesMs[end] < heardTimesMs[start] + 500) {
        end++;
      }
      int from = Math.max(0, end - 2 * Waveforms.SAMPLE_RATE_HZ);
      int index = Waveforms.findWindow(spoken, from, end, heard, start);
      if (index >= 0) {
        delaysMs.add(heardTimesMs[start] - spokenTimesMs[index]);
      }
    }
    Percentiles.printDistribution("mouth to ear", delaysMs.build().toArray());
    System.out.printf(
        Locale.ROOT,
        "played %d voice frames with %d gaps%n",
        wall.evaluateLong("probe.voiceFrameCount"),
        wall.evaluateLong("probe.voiceGapCount"));
  }

  /** From a tap on an alert to the animation frame with its first picture, in a running feed. */
  @Test
  void measureTapToPicture() throws Exception {
    // With the wall closed, no other viewer keeps the feed flowing past the responder.
    Browser responder = wall;
    venue.openConsole(responder, ChainVenue.RESPONDER);
    reportFightOnCamera();
    responder.evaluate("probe.recordPictures()");
    double[] delaysMs = new double[TAP_COUNT];
    double[] meshDelaysMs = new double[TAP_COUNT];
    for (int index = 0; index < TAP_COUNT; index++) {
      Thread.sleep(2000 + 37L * index);
      responder.evaluate("probe.pictures = []");
      responder.click("#alerts [data-slot=watch]");
      responder.waitForCondition("probe.pictures.length > 0");
      delaysMs[index] = responder.evaluateLong("probe.pictures[0].timeMs - probe.lastTapMs");
      meshDelaysMs[index] = responder.evaluateLong("probe.firstFrameMs - probe.lastTapMs");
      assertThat(delaysMs[index]).isPositive();
      responder.click("#close-feed");
    }
    Percentiles.printDistribution("tap to picture", delaysMs);
    Percentiles.printDistribution("tap to the node's first frame", meshDelaysMs);
  }
}
