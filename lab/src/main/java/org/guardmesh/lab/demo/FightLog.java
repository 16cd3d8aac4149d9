package org.guardmesh.lab.demo;

import java.io.PrintWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.scenario.Device;

/** Reads the history as it is written, and tabulates what each viewer of the fight got. */
final class FightLog implements HistorySink {
  private static final int MAX_ROW_COUNT = 24;

  private static final String LEGEND =
      """
      How to read the table (times are wall-clock):
        alert          from the guard's press until the device shows the alert
        first picture  from the request for the feed until its first frame
        video          the share of the camera's frames that were shown: 100% is 30 frames a
                       second. A busy channel drops frames first, to 50% (15 a second) and then
                       25% (7.5 a second), and the picture stays live. Less means that it froze.
        voice          the share of the speech that was played within 400 ms""";

  private static final class Viewer {
    double watchMs = Double.NaN;
    double firstFrameMs = Double.NaN;
    double alertMs = Double.NaN;
    int videoFrameCount;
    int voiceFrameCount;

    double getJoinMs() {
      return firstFrameMs - watchMs;
    }
  }

  private final DemoVenue venue;
  private final Map<Integer, Viewer> viewers = new HashMap<>();
  private final Set<Integer> alertedDevices = new HashSet<>();
  private String alertKey = "";
  private double alertSendMs;
  private double lastAlertShowMs;
  private int videoFrameCount;
  private int voiceFrameCount;

  FightLog(DemoVenue venue) {
    this.venue = venue;
  }

  @Override
  public synchronized void accept(HistoryEvent event) {
    if (event instanceof HistoryEvent.AlertSend send) {
      alertKey = send.key();
      alertSendMs = send.timeMs();
    } else if (event instanceof HistoryEvent.AlertShow show && show.key().equals(alertKey)) {
      alertedDevices.add(show.device());
      lastAlertShowMs = show.timeMs();
      getViewer(show.device()).alertMs = show.timeMs() - alertSendMs;
    } else if (event instanceof HistoryEvent.Watch watch) {
      getViewer(watch.device()).watchMs = watch.timeMs();
    } else if (event instanceof HistoryEvent.VideoCapture) {
      videoFrameCount++;
    } else if (event instanceof HistoryEvent.VoiceCapture) {
      voiceFrameCount++;
    } else if (event instanceof HistoryEvent.VideoShow show) {
      Viewer viewer = getViewer(show.device());
      if (viewer.videoFrameCount++ == 0) {
        viewer.firstFrameMs = show.timeMs();
      }
    } else if (event instanceof HistoryEvent.VoicePlay play) {
      getViewer(play.device()).voiceFrameCount++;
    }
  }

  /** Prints the table, and returns whether every viewer got the picture. */
  synchronized boolean printResults(PrintWriter out) {
    List<Device> devices = venue.listViewers();
    Device source = venue.getSource();
    out.printf(
        "%n%-12s %9s %9s %14s %8s %8s%n",
        "viewer", "distance", "alert", "first picture", "video", "voice");
    int skippedCount = Math.max(devices.size() - MAX_ROW_COUNT, 0);
    if (skippedCount > 0) {
      out.println("(" + skippedCount + " nearer guards are not listed)");
    }
    for (Device device : devices.subList(skippedCount, devices.size())) {
      Viewer viewer = getViewer(device.id());
      out.printf(
          Locale.ROOT,
          "%-12s %7.0f m %9s %14s %7.0f%% %7.0f%%%n",
          device.name(),
          device.getDistanceM(source.xM(), source.yM()),
          formatDelay(viewer.alertMs),
          formatDelay(viewer.getJoinMs()),
          100.0 * viewer.videoFrameCount / Math.max(videoFrameCount, 1),
          100.0 * viewer.voiceFrameCount / Math.max(voiceFrameCount, 1));
    }
    double[] joinsMs =
        devices.stream()
            .mapToDouble(device -> getViewer(device.id()).getJoinMs())
            .filter(Double::isFinite)
            .sorted()
            .toArray();
    out.printf("%n%d of %d viewers got the picture", joinsMs.length, devices.size());
    if (joinsMs.length > 0) {
      out.printf(
          ": median %s, slowest %s",
          formatDelay(joinsMs[joinsMs.length / 2]), formatDelay(joinsMs[joinsMs.length - 1]));
    }
    out.printf(
        ".%nThe alert reached %d devices within %s.%n",
        alertedDevices.size(),
        formatDelay(alertedDevices.isEmpty() ? Double.NaN : lastAlertShowMs - alertSendMs));
    out.println(LEGEND);
    return joinsMs.length == devices.size();
  }

  private Viewer getViewer(int deviceId) {
    return viewers.computeIfAbsent(deviceId, unused -> new Viewer());
  }

  private static String formatDelay(double delayMs) {
    return Double.isNaN(delayMs) ? "never" : Math.round(delayMs) + " ms";
  }
}
