package org.guardmesh.lab.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;
import org.guardmesh.lab.history.HistoryEvent.VideoCapture;
import org.jspecify.annotations.Nullable;

/** Keeps the events of a history that tell where the time from an alert to a picture went. */
public final class Timeline implements HistorySink {
  /** An alert that is sent this near to its sender's camera start is part of the same press. */
  private static final double INCIDENT_WINDOW_MS = 20;

  /** An alert's delays from its submission. */
  public static final class Alert {
    private final double sendMs;
    private double savedDelayMs = Double.POSITIVE_INFINITY;
    private final Map<Integer, Double> showDelaysMsByDevice = new HashMap<>();

    private Alert(double sendMs) {
      this.sendMs = sendMs;
    }

    /** Is infinite if the alert was never saved. */
    public double getSavedDelayMs() {
      return savedDelayMs;
    }

    public Collection<Double> getShowDelaysMs() {
      return showDelaysMsByDevice.values();
    }
  }

  private record Viewing(int device, int source) {}

  private record Request(Viewing viewing, double watchMs) {}

  private final Map<Integer, List<Double>> publishTimesMs = new HashMap<>();
  private final Map<Integer, List<Double>> restartTimesMs = new HashMap<>();
  private final Map<Integer, List<VideoCapture>> capturesBySource = new HashMap<>();
  private final Map<Viewing, Double> pendingWatchTimesMs = new HashMap<>();
  private final Map<Request, Long> firstFrames = new HashMap<>();
  private final Map<Integer, HistoryEvent.AlertSend> latestSends = new HashMap<>();
  private final Map<Integer, Alert> alertsBySource = new HashMap<>();
  private final Map<String, Alert> alertsByKey = new HashMap<>();

  @Override
  public void accept(HistoryEvent event) {
    if (event instanceof HistoryEvent.VideoShow show) {
      Viewing viewing = new Viewing(show.device(), show.source());
      Double watchMs = pendingWatchTimesMs.remove(viewing);
      if (watchMs != null) {
        firstFrames.put(new Request(viewing, watchMs), show.frame());
      }
    } else if (event instanceof VideoCapture capture) {
      addEntry(capturesBySource, capture.device(), capture);
    } else if (event instanceof HistoryEvent.Watch watch) {
      pendingWatchTimesMs.put(new Viewing(watch.device(), watch.source()), watch.timeMs());
    } else if (event instanceof HistoryEvent.Restart) {
      addEntry(restartTimesMs, event.device(), event.timeMs());
    } else if (event instanceof HistoryEvent.Publish) {
      addEntry(publishTimesMs, event.device(), event.timeMs());
      trackIncidentAlert(event.device());
    } else {
      acceptAlertEvent(event);
    }
  }

  /** Returns the first start of a camera, if the history has one. */
  private Optional<Double> findStartMs(int source) {
    return listPublishTimesMs(source).stream().findFirst();
  }

  /** Returns the alert that came with the first start of a camera. */
  public @Nullable Alert findIncidentAlert(int source) {
    return alertsBySource.get(source);
  }

  public List<Double> listPublishTimesMs(int source) {
    return publishTimesMs.getOrDefault(source, List.of());
  }

  public List<VideoCapture> listCaptures(int source) {
    return capturesBySource.getOrDefault(source, List.of());
  }

  public DoubleStream streamRestartTimesMs(int device) {
    return restartTimesMs.getOrDefault(device, List.of()).stream().mapToDouble(Double::doubleValue);
  }

  /** Returns the capture of the first frame that the request at {@code watchMs} was given. */
  public Optional<VideoCapture> findFirstFrame(int device, int source, double watchMs) {
    Long frame = firstFrames.get(new Request(new Viewing(device, source), watchMs));
    return listCaptures(source).stream()
        .filter(capture -> frame != null && capture.frame() == frame)
        .findFirst();
  }

  private void acceptAlertEvent(HistoryEvent event) {
    if (event instanceof HistoryEvent.AlertSend send) {
      latestSends.put(send.device(), send);
      trackIncidentAlert(send.device());
    } else if (event instanceof HistoryEvent.AlertShow show) {
      Alert alert = alertsByKey.get(show.key());
      if (alert != null) {
        alert.showDelaysMsByDevice.putIfAbsent(show.device(), show.timeMs() - alert.sendMs);
      }
    } else if (event instanceof HistoryEvent.AlertSaved saved) {
      Alert alert = alertsByKey.get(saved.key());
      if (alert != null) {
        alert.savedDelayMs = Math.min(alert.savedDelayMs, saved.timeMs() - alert.sendMs);
      }
    }
  }

  private void trackIncidentAlert(int source) {
    HistoryEvent.AlertSend send = latestSends.get(source);
    Optional<Double> startMs = findStartMs(source);
    if (send != null
        && startMs.isPresent()
        && Math.abs(send.timeMs() - startMs.get()) <= INCIDENT_WINDOW_MS
        && !alertsBySource.containsKey(source)) {
      Alert alert = new Alert(send.timeMs());
      alertsBySource.put(source, alert);
      alertsByKey.put(send.key(), alert);
    }
  }

  private static <T> void addEntry(Map<Integer, List<T>> listsByDevice, int device, T entry) {
    listsByDevice.computeIfAbsent(device, unused -> new ArrayList<>()).add(entry);
  }
}
