package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Who sent, saved and showed each alert, with the promises that one event can break.
 *
 * <p>A device that loses its disk shows every alert again, so shows are recorded for each {@link
 * Disk}. Disks have dense indexes, which makes a show cost 8 bytes.
 */
final class AlertLog {

  private final Findings findings;
  private final Map<String, Alert> alertsByKey = new LinkedHashMap<>();
  private final Map<String, String> idsByKey = new HashMap<>();
  private final Map<String, String> keysById = new HashMap<>();
  private final Map<Integer, Sender> senders = new HashMap<>();
  private final Map<Integer, Disk> currentDisks = new HashMap<>();
  private final Set<Integer> erasedDevices = new HashSet<>();
  private final List<Disk> disks = new ArrayList<>();
  private final List<Stop> stops = new ArrayList<>();

  /** One device's storage, from its boot on an empty or old disk to the next such boot. */
  static final class Disk extends Request {
    private final int index;

    private Disk(int index, int device, double startMs) {
      super(device, startMs);
      this.index = index;
    }
  }

  /** A crash or pause of the device that uses {@code disk}. */
  record Stop(Disk disk, double timeMs) {}

  /** One submitted alert. Times that never came are infinite. */
  static final class Alert {
    final String key;
    final Disk senderDisk;
    final double sendMs;
    boolean isEmergency;
    double savedMs = Double.POSITIVE_INFINITY;
    double senderCrashMs = Double.POSITIVE_INFINITY;
    private final Sender sender;
    private final int sendIndex;
    private double[] showMsByDisk = new double[0];

    private Alert(String key, Sender sender, Disk senderDisk, double sendMs) {
      this.key = key;
      this.sender = sender;
      this.sendIndex = sender.alerts.size();
      this.senderDisk = senderDisk;
      this.sendMs = sendMs;
    }

    double getShowMs(Disk disk) {
      return disk.index < showMsByDisk.length ? showMsByDisk[disk.index] : Double.POSITIVE_INFINITY;
    }

    private void setShowMs(Disk disk, double timeMs, int diskCount) {
      int oldLength = showMsByDisk.length;
      if (disk.index >= oldLength) {
        showMsByDisk = Arrays.copyOf(showMsByDisk, diskCount);
        Arrays.fill(showMsByDisk, oldLength, diskCount, Double.POSITIVE_INFINITY);
      }
      showMsByDisk[disk.index] = timeMs;
    }
  }

  private static final class Sender {
    private final List<Alert> alerts = new ArrayList<>();

    /** For each disk, the highest send index that it has shown. */
    private int[] latestIndexByDisk = new int[0];
  }

  AlertLog(Roster roster, Findings findings) {
    this.findings = findings;
    roster.clients().forEach(this::getDisk);
  }

  Collection<Alert> getAlerts() {
    return alertsByKey.values();
  }

  List<Disk> getDisks() {
    return disks;
  }

  List<Stop> getStops() {
    return stops;
  }

  void onSend(int device, String key, boolean isEmergency, double timeMs) {
    Sender sender = senders.computeIfAbsent(device, unused -> new Sender());
    Alert alert = new Alert(key, sender, getDisk(device), timeMs);
    alert.isEmergency = isEmergency;
    sender.alerts.add(alert);
    alertsByKey.put(key, alert);
  }

  void onSaved(int device, String key, String id, double timeMs) {
    checkId(device, key, id);
    Alert alert = alertsByKey.get(key);
    if (alert != null) {
      alert.savedMs = Math.min(alert.savedMs, timeMs);
    }
  }

  void onShow(int device, String key, String id, boolean isLate, double timeMs) {
    checkId(device, key, id);
    Alert alert = alertsByKey.get(key);
    Disk disk = getDisk(device);
    if (alert == null) {
      findings.addViolation(Promise.CORRUPT, "device %d shows unsent alert %s", device, key);
    } else if (Double.isFinite(alert.getShowMs(disk))) {
      findings.addViolation(
          Promise.ALERT_DUPLICATE, "device %d shows %s again at %.0f ms", device, key, timeMs);
    } else {
      alert.setShowMs(disk, timeMs, disks.size());
      checkOrder(alert, disk, isLate);
    }
  }

  void onPause(int device, double timeMs) {
    stops.add(new Stop(getDisk(device), timeMs));
  }

  void onCrash(int device, boolean isDiskLost, double timeMs) {
    onPause(device, timeMs);
    if (isDiskLost) {
      erasedDevices.add(device);
    }
    Sender sender = senders.get(device);
    if (sender != null) {
      sender.alerts.forEach(alert -> alert.senderCrashMs = Math.min(alert.senderCrashMs, timeMs));
    }
  }

  void onRestart(int device, double timeMs) {
    if (erasedDevices.remove(device)) {
      getDisk(device).endMs = timeMs;
      addDisk(device, timeMs);
    }
  }

  private Disk getDisk(int device) {
    Disk disk = currentDisks.get(device);
    return disk != null ? disk : addDisk(device, 0);
  }

  private Disk addDisk(int device, double startMs) {
    Disk disk = new Disk(disks.size(), device, startMs);
    disks.add(disk);
    currentDisks.put(device, disk);
    return disk;
  }

  private void checkId(int device, String key, String id) {
    if (!idsByKey.computeIfAbsent(key, unused -> id).equals(id)
        || !keysById.computeIfAbsent(id, unused -> key).equals(key)) {
      findings.addViolation(Promise.ALERT_ID, "device %d gives %s the ID %s", device, key, id);
    }
  }

  private void checkOrder(Alert alert, Disk disk, boolean isLate) {
    Sender sender = alert.sender;
    if (disk.index >= sender.latestIndexByDisk.length) {
      sender.latestIndexByDisk = Arrays.copyOf(sender.latestIndexByDisk, disks.size());
    }
    int latestIndex = sender.latestIndexByDisk[disk.index];
    sender.latestIndexByDisk[disk.index] = Math.max(latestIndex, alert.sendIndex);
    for (int index = alert.sendIndex + 1; index <= latestIndex; index++) {
      Alert later = sender.alerts.get(index);
      boolean wasUnknownToSender =
          later.senderDisk != alert.senderDisk && alert.getShowMs(later.senderDisk) >= later.sendMs;
      if (Double.isFinite(later.getShowMs(disk)) && !(isLate && wasUnknownToSender)) {
        findings.addViolation(
            Promise.ALERT_ORDER, "device %d shows %s after %s", disk.device, alert.key, later.key);
        return;
      }
    }
  }
}
