package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Scenario;

/** Checks that the scenario's requests and faults happened, so that an idle run cannot pass. */
final class WorkloadCheck {
  /** How late the harness may act, which matters on the wall clock. */
  static final double TOLERANCE_MS = 500;

  /** The share of its nominal rate that a camera, microphone or prober must reach. */
  static final double MIN_RATE_SHARE = 0.9;

  /** How early an event may be, through rounding. */
  private static final double ROUNDING_MS = 1;

  private static final double MAX_STARTUP_MS = 10_000;

  private final Roster roster;
  private final Connectivity connectivity;
  private final Findings findings;
  private final VideoCheck video;
  private final VoiceCheck voice;
  private final Map<Issue, Samples> timesByIssue = new HashMap<>();
  private final Set<Integer> stoppedDevices = new TreeSet<>();
  private final Map<Integer, List<Outage>> outagesByDevice = new TreeMap<>();

  /** An action at one device. {@code action} includes the parameters that its event repeats. */
  private record Issue(int device, String action) {}

  /** A scheduled crash or pause, and how long after its end the device may stay stopped. */
  private record Outage(double startMs, double endMs, double graceMs) {}

  WorkloadCheck(
      Roster roster,
      Connectivity connectivity,
      Findings findings,
      VideoCheck video,
      VoiceCheck voice) {
    this.roster = roster;
    this.connectivity = connectivity;
    this.findings = findings;
    this.video = video;
    this.voice = voice;
  }

  void recordEvent(HistoryEvent event) {
    if (event instanceof HistoryEvent.AlertSend send) {
      addIssue(event, send.device(), "alert");
    } else if (event instanceof HistoryEvent.PingSend send) {
      addIssue(event, send.device(), "ping");
    } else if (event instanceof HistoryEvent.Publish publish) {
      addIssue(event, publish.device(), "publish");
    } else if (event instanceof HistoryEvent.Watch watch) {
      addIssue(event, watch.device(), "watch of " + watch.source());
    } else if (event instanceof HistoryEvent.Talk talk) {
      addIssue(event, talk.device(), describeTalk(talk.talkgroup(), talk.emergency()));
    } else if (event instanceof HistoryEvent.Crash crash) {
      addIssue(event, crash.device(), "crash with disk " + crash.disk());
      stoppedDevices.add(crash.device());
    } else if (event instanceof HistoryEvent.Pause pause) {
      addIssue(event, pause.device(), "pause");
      stoppedDevices.add(pause.device());
    }
  }

  private void addIssue(HistoryEvent event, int device, String action) {
    timesByIssue
        .computeIfAbsent(new Issue(device, action), unused -> new Samples())
        .add(event.timeMs());
  }

  private static String describeTalk(String talkgroup, boolean isEmergency) {
    return (isEmergency ? "emergency talk on " : "talk on ") + talkgroup;
  }

  void checkScenario(Scenario scenario) {
    if (connectivity.getEndMs() < toMs(scenario.durationS())) {
      findings.addViolation(
          Promise.WORKLOAD, "the history ends early, at %.0f ms", connectivity.getEndMs());
    }
    scenario.events().forEach(this::checkAction);
    outagesByDevice.forEach(this::checkOutagesLast);
    stoppedDevices.forEach(this::checkDowntime);
  }

  private void checkAction(Action action) {
    if (action instanceof Action.Alert alert) {
      double spanS = alert.spreadS() + alert.intervalS() * (alert.count() - 1);
      checkIssued(action, alert.devices(), "alert", alert.count(), spanS);
    } else if (action instanceof Action.Order order) {
      checkIssued(action, order.devices(), "alert", 1, 0);
    } else if (action instanceof Action.Emergency emergency) {
      checkEmergency(emergency);
    } else if (action instanceof Action.Listen listen) {
      checkListening(listen);
    } else if (action instanceof Action.Ping ping) {
      double count = MIN_RATE_SHARE * ping.durationS() / ping.intervalS();
      checkIssued(action, ping.devices(), "ping", count, ping.durationS());
    } else if (action instanceof Action.Publish publish) {
      checkRequest(publish, "publish", 0, device -> video.cameras.getSpans(device, device));
    } else if (action instanceof Action.Watch watch) {
      checkRequest(
          watch,
          "watch of " + watch.source(),
          watch.spreadS(),
          device -> video.viewings.getSpans(device, watch.source()));
    } else if (action instanceof Action.Talk talk) {
      checkRequest(
          talk,
          describeTalk(talk.talkgroup(), talk.emergency()),
          0,
          device -> voice.presses.getSpans(device, talk.talkgroup()));
    } else if (action instanceof Action.Crash crash) {
      checkIssued(action, crash.devices(), "crash with disk " + crash.disk(), 1, 0);
      double downS = Objects.requireNonNullElse(crash.downS(), Double.POSITIVE_INFINITY);
      addOutage(action, crash.devices(), downS, MAX_STARTUP_MS);
    } else if (action instanceof Action.Pause pause) {
      checkIssued(action, pause.devices(), "pause", 1, 0);
      addOutage(action, pause.devices(), pause.durationS(), TOLERANCE_MS);
    } else if (action instanceof Action.Partition partition) {
      checkPartition(partition);
    }
  }

  private void checkEmergency(Action.Emergency emergency) {
    checkIssued(emergency, emergency.devices(), "alert", 1, emergency.spreadS());
    checkRequest(
        emergency.toCameraRequest(),
        "publish",
        emergency.spreadS(),
        device -> video.cameras.getSpans(device, device));
    double startMs = toMs(emergency.atS());
    double endMs = startMs + toMs(emergency.spreadS()) + TOLERANCE_MS;
    for (int device : emergency.devices()) {
      Spans pressed = voice.presses.getSpans(device, Talkgroups.getEmergencyName(device));
      if (wasRunning(device, startMs, endMs) && pressed.clip(startMs, endMs).isEmpty()) {
        addViolation(emergency, "open microphone", "is missing", device);
      }
    }
  }

  /** Overlapping requests can replace each other, so only the start of a selection is checked. */
  private void checkListening(Action.Listen listen) {
    double startMs = toMs(listen.atS());
    double endMs = startMs + TOLERANCE_MS;
    for (int device : listen.devices()) {
      if (listen.enabled()
          && !roster.getMembers(listen.talkgroup()).contains(device)
          && wasRunning(device, startMs, endMs)
          && voice
              .listening
              .getSelectedSpans(device, listen.talkgroup())
              .clip(startMs, endMs)
              .isEmpty()) {
        addViolation(listen, "selection of " + listen.talkgroup(), "is missing", device);
      }
    }
  }

  /** Checks that each device that was running issued {@code count} events within {@code spanS}. */
  private void checkIssued(
      Action action, DeviceIds devices, String description, double count, double spanS) {
    double startMs = toMs(action.atS());
    double endMs = startMs + toMs(spanS) + TOLERANCE_MS;
    for (int device : devices) {
      Samples timesMs = timesByIssue.getOrDefault(new Issue(device, description), new Samples());
      if (wasRunning(device, startMs, action instanceof Action.Crash ? startMs : endMs)
          && timesMs.countBetween(startMs - ROUNDING_MS, endMs) < count) {
        addViolation(action, description, "is missing", device);
      }
    }
  }

  private void checkRequest(
      Action.Request request, String description, double spreadS, IntFunction<Spans> inForce) {
    checkIssued(request, request.devices(), description, 1, spreadS);
    double startMs = toMs(request.atS());
    double issuedMs = startMs + toMs(spreadS);
    for (int device : request.devices()) {
      if (!wasRunning(device, startMs, issuedMs + TOLERANCE_MS)) {
        continue;
      }
      Spans expected =
          connectivity.getRunning(device).clip(issuedMs, startMs + toMs(request.durationS()));
      // A client repeats a publish or a watch after a restart, but not a press of the talk button.
      int spanCount =
          Math.min(expected.getCount(), request instanceof Action.Talk ? 1 : Integer.MAX_VALUE);
      for (int index = 0; index < spanCount; index++) {
        double fromMs = expected.getStartMs(index) + TOLERANCE_MS;
        double untilMs = expected.getEndMs(index) - TOLERANCE_MS;
        if (fromMs < untilMs && !inForce.apply(device).covers(fromMs, untilMs)) {
          addViolation(request, description, "is not in force throughout", device);
        }
      }
    }
  }

  private boolean wasRunning(int device, double startMs, double endMs) {
    return connectivity.getRunning(device).covers(Math.max(startMs - ROUNDING_MS, 0), endMs);
  }

  private void addViolation(Action action, String description, String problem, int device) {
    findings.addViolation(
        Promise.WORKLOAD,
        "the %s at_s=%s %s for device %d",
        description,
        action.atS(),
        problem,
        device);
  }

  private void addOutage(Action action, DeviceIds devices, double durationS, double graceMs) {
    double startMs = toMs(action.atS());
    for (int device : devices) {
      outagesByDevice
          .computeIfAbsent(device, unused -> new ArrayList<>())
          .add(new Outage(startMs, startMs + toMs(durationS), graceMs));
    }
  }

  /** Overlapping faults can end each other, so only an isolated one must last its full time. */
  private void checkOutagesLast(int device, List<Outage> outages) {
    Spans running = connectivity.getRunning(device);
    for (Outage outage : outages) {
      long overlapCount =
          outages.stream()
              .filter(other -> other.startMs < outage.endMs && outage.startMs < other.endMs)
              .count();
      if (overlapCount == 1
          && running.covers(outage.startMs - ROUNDING_MS, outage.startMs)
          && running.getTotalMs(outage.startMs + TOLERANCE_MS, outage.endMs - TOLERANCE_MS) > 0) {
        findings.addViolation(
            Promise.WORKLOAD,
            "the fault at %.0f ms ends early for device %d",
            outage.startMs,
            device);
      }
    }
  }

  private void checkDowntime(int device) {
    Spans running = connectivity.getRunning(device);
    Spans explained = running;
    for (Outage outage : outagesByDevice.getOrDefault(device, List.of())) {
      explained =
          explained.union(Spans.of(outage.startMs - ROUNDING_MS, outage.endMs + outage.graceMs));
    }
    if (!explained.covers(0, connectivity.getEndMs())) {
      findings.addViolation(
          Promise.UNEXPECTED_DOWNTIME, "device %d runs only during %s", device, running);
    }
  }

  private void checkPartition(Action.Partition partition) {
    Set<Integer> inside = new HashSet<>();
    partition.devices().forEach(inside::add);
    Set<Integer> outside = new HashSet<>(roster.clients());
    outside.removeAll(inside);
    double startMs = toMs(partition.atS());
    double durationMs = toMs(partition.durationS());
    double marginMs = Math.min(TOLERANCE_MS, durationMs / 2);
    for (double timeMs : new double[] {startMs + marginMs, startMs + durationMs - marginMs}) {
      if (timeMs < connectivity.getEndMs()
          && !Collections.disjoint(
              connectivity.findComponents(inside, timeMs),
              connectivity.findComponents(outside, timeMs))) {
        findings.addViolation(
            Promise.WORKLOAD,
            "the partition at_s=%s is missing from the components at %.0f ms",
            partition.atS(),
            timeMs);
      }
    }
  }

  /** Converts seconds to milliseconds at the history's resolution of one microsecond. */
  private static double toMs(double seconds) {
    return Math.rint(seconds * 1e6) / 1e3;
  }
}
