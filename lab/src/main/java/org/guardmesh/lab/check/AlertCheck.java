package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.guardmesh.lab.check.AlertLog.Alert;
import org.guardmesh.lab.check.AlertLog.Disk;
import org.guardmesh.lab.check.Connectivity.Timeline;

/** The alert promises and metrics that depend on the whole history: saving and delivery. */
final class AlertCheck {
  private static final double DELIVERY_MS = 5000;

  /** How long after storing an alert a device may show it. */
  private static final double SHOW_LAG_MS = 500;

  private final AlertLog log;
  private final Roster roster;
  private final Connectivity connectivity;
  private final FullDisks fullDisks;
  private final StaffLog staff;
  private final Findings findings;
  private final List<Replica> replicas = new ArrayList<>();
  private final Samples saveTimesMs = new Samples();
  private final Samples reachTimesMs = new Samples();

  /** A client's disk, and when its device ran. */
  private record Replica(Disk disk, Timeline timeline) {}

  AlertCheck(
      AlertLog log,
      Roster roster,
      Connectivity connectivity,
      FullDisks fullDisks,
      StaffLog staff,
      Findings findings) {
    this.log = log;
    this.roster = roster;
    this.connectivity = connectivity;
    this.fullDisks = fullDisks;
    this.staff = staff;
    this.findings = findings;
    for (Disk disk : log.getDisks()) {
      if (roster.clients().contains(disk.device)) {
        replicas.add(new Replica(disk, connectivity.getTimeline(disk.device)));
      }
    }
  }

  void checkAlerts() {
    for (Alert alert : log.getAlerts()) {
      checkSaveTime(alert);
      checkReplicas(alert);
      checkDelivery(alert);
      measureReach(alert);
    }
    findings.addDistribution("alert_saved", saveTimesMs);
    findings.addDistribution("alert_reach", reachTimesMs);
  }

  private void checkSaveTime(Alert alert) {
    if (alert.savedMs > alert.sendMs + DELIVERY_MS) {
      if (!hadQuorumWhileUnsaved(alert)
          || staff.wasSuspended(
              alert.senderDisk.device, alert.sendMs, alert.sendMs + SHOW_LAG_MS)) {
        return;
      }
      findings.addViolation(
          Promise.ALERT_NOT_SAVED, "%s from device %d", alert.key, alert.senderDisk.device);
    }
    saveTimesMs.add(alert.savedMs - alert.sendMs);
  }

  /** Returns whether one quorum stayed connected to the sender for a whole delivery time. */
  private boolean hadQuorumWhileUnsaved(Alert alert) {
    int sender = alert.senderDisk.device;
    Spans unsaved = Spans.of(alert.sendMs, Math.min(alert.savedMs, alert.senderCrashMs));
    // The times at which a window that is long enough can begin with some peer seen so far.
    Spans earlierStarts = Spans.EMPTY;
    for (int peer : roster.clients()) {
      if (peer == sender) {
        continue;
      }
      Spans contact = connectivity.getConnected(sender, peer).intersect(unsaved);
      contact = fullDisks.selectWritable(contact, peer);
      if (!roster.isScreen(peer)) {
        contact = fullDisks.selectWritable(contact, sender);
      }
      for (int index = 0; index < contact.getCount(); index++) {
        Spans starts = Spans.of(contact.getStartMs(index), contact.getEndMs(index) - DELIVERY_MS);
        if (!(roster.isScreen(peer) ? starts : starts.intersect(earlierStarts)).isEmpty()) {
          return true;
        }
        earlierStarts = earlierStarts.union(starts);
      }
    }
    return false;
  }

  private void checkReplicas(Alert alert) {
    if (getShowCutoffMs(alert) > connectivity.getEndMs()) {
      return;
    }
    Set<Integer> holders = findStoringPeers(alert);
    if (!roster.isQuorum(holders)) {
      findings.addViolation(
          Promise.ALERT_SAVED_EARLY,
          "%s is reported saved at %.0f ms with copies only on %s",
          alert.key,
          alert.savedMs,
          holders);
    }
  }

  /**
   * Returns peers that may have stored {@code alert} before its saved report. The search ends at a
   * quorum.
   */
  private Set<Integer> findStoringPeers(Alert alert) {
    double cutoffMs = getShowCutoffMs(alert);
    Set<Integer> peers = new TreeSet<>();
    for (Replica replica : replicas) {
      Disk disk = replica.disk;
      if ((alert.getShowMs(disk) <= cutoffMs || mayHaveStoredWhileSuspended(alert, disk.device))
          && isWritablePeer(alert, disk.device)) {
        peers.add(disk.device);
        if (roster.isQuorum(peers)) {
          return peers;
        }
      }
    }
    for (AlertLog.Stop stop : log.getStops()) {
      if (isWritablePeer(alert, stop.disk().device) && mayHaveStored(alert, stop)) {
        peers.add(stop.disk().device);
      }
    }
    return peers;
  }

  /** Returns whether {@code device} is another client that could write before the saved report. */
  private boolean isWritablePeer(Alert alert, int device) {
    return device != alert.senderDisk.device
        && roster.clients().contains(device)
        && !fullDisks.selectWritable(Spans.of(alert.sendMs, alert.savedMs), device).isEmpty();
  }

  /** Returns the time by which a device that helped to save {@code alert} has shown it. */
  private double getShowCutoffMs(Alert alert) {
    double cutoffMs = alert.savedMs + SHOW_LAG_MS;
    return staff.getFirstSuspensionMs() <= cutoffMs
        ? cutoffMs + StaffLog.MAX_ALERT_HOLD_MS
        : cutoffMs;
  }

  /** A suspended device stores alerts without showing them. */
  private boolean mayHaveStoredWhileSuspended(Alert alert, int peer) {
    return staff.wasSuspended(peer, alert.sendMs, getShowCutoffMs(alert))
        && hadContactWhileUnsaved(alert, peer);
  }

  private boolean hadContactWhileUnsaved(Alert alert, int peer) {
    Spans contact = connectivity.getConnected(alert.senderDisk.device, peer);
    return contact.getTotalMs(alert.sendMs, alert.savedMs) > 0;
  }

  /** A peer that stopped before it could show the alert must show it soon after it runs again. */
  private boolean mayHaveStored(Alert alert, AlertLog.Stop stop) {
    Disk disk = stop.disk();
    if (stop.timeMs() < alert.sendMs || stop.timeMs() > getShowCutoffMs(alert)) {
      return false;
    }
    Spans unshown = Spans.of(stop.timeMs(), Math.min(disk.endMs, alert.getShowMs(disk)));
    return hadContactWhileUnsaved(alert, disk.device)
        && connectivity.getRunning(disk.device).intersect(unshown).getLongestMs() <= DELIVERY_MS;
  }

  private void checkDelivery(Alert alert) {
    double savedMs = Double.isFinite(alert.savedMs) ? alert.savedMs : inferSavedMs(alert);
    if (Double.isInfinite(savedMs)) {
      findings.addUnserved(
          Unserved.UNSAVED_ALERTS,
          "%s %s of device %d, sent at %.1f s",
          alert.isEmergency ? "EMERGENCY" : "alert",
          alert.key,
          alert.senderDisk.device,
          alert.sendMs / 1000);
    }
    Map<Timeline, Spans> holders = null;
    Map<Timeline, Spans> contactByTimeline = new HashMap<>();
    for (Replica replica : replicas) {
      Disk disk = replica.disk;
      double startMs = Math.max(savedMs, disk.startMs);
      double endMs = Math.min(Math.min(disk.endMs, alert.getShowMs(disk)), connectivity.getEndMs());
      if (endMs - startMs <= DELIVERY_MS) {
        continue;
      }
      holders = holders == null ? findHolders(alert) : holders;
      Spans contact = contactByTimeline.get(replica.timeline);
      if (contact == null) {
        contact = findContact(replica.timeline, holders);
        contactByTimeline.put(replica.timeline, contact);
      }
      Spans overdue = staff.selectUnsuspended(contact.clip(startMs, endMs), disk.device);
      if (overdue.getLongestMs() > DELIVERY_MS) {
        findings.addViolation(
            Promise.ALERT_MISSED, "device %d lacks %s during %s", disk.device, alert.key, overdue);
      }
    }
  }

  /** Returns when a quorum had shown an unreported alert and run on long enough to store it. */
  private double inferSavedMs(Alert alert) {
    List<Replica> holders = new ArrayList<>();
    for (Replica replica : replicas) {
      double showMs = alert.getShowMs(replica.disk);
      if (replica.disk.device != alert.senderDisk.device
          && replica.timeline.getRunning().covers(showMs, showMs + SHOW_LAG_MS)) {
        holders.add(replica);
      }
    }
    holders.sort(Comparator.comparingDouble(replica -> alert.getShowMs(replica.disk)));
    Set<Integer> peers = new HashSet<>();
    for (Replica holder : holders) {
      peers.add(holder.disk.device);
      if (roster.isQuorum(peers)) {
        return alert.getShowMs(holder.disk) + SHOW_LAG_MS;
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  /** Returns, for each timeline, when some device that follows it holds {@code alert}. */
  private Map<Timeline, Spans> findHolders(Alert alert) {
    Map<Timeline, Spans> holders = new HashMap<>();
    for (Replica replica : replicas) {
      Disk disk = replica.disk;
      holders.merge(replica.timeline, Spans.of(alert.getShowMs(disk), disk.endMs), Spans::union);
    }
    return holders;
  }

  private static Spans findContact(Timeline timeline, Map<Timeline, Spans> holders) {
    return holders.entrySet().stream()
        .map(holder -> timeline.getConnected(holder.getKey()).intersect(holder.getValue()))
        .reduce(Spans.EMPTY, Spans::union);
  }

  private void measureReach(Alert alert) {
    Timeline sender = connectivity.getTimeline(alert.senderDisk.device);
    for (Replica replica : replicas) {
      Disk disk = replica.disk;
      double showMs = alert.getShowMs(disk);
      double endMs = Math.min(showMs, alert.sendMs + DELIVERY_MS);
      if (disk.startMs <= alert.sendMs
          && alert.sendMs < disk.endMs
          && sender.getConnected(replica.timeline).covers(alert.sendMs, endMs)
          && !staff.wasSuspended(disk.device, alert.sendMs, endMs)) {
        reachTimesMs.add(showMs - alert.sendMs);
      }
    }
  }
}
