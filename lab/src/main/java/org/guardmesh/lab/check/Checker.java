package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.history.Timeline;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.Limit;
import org.guardmesh.lab.scenario.Scenario;

/**
 * Checks a history against the promises and a scenario's limits.
 *
 * <p>Events are checked as they arrive and then discarded: a shown frame leaves 16 bytes behind,
 * and a shown alert 8. Whatever depends on connectivity is evaluated in {@link #finish}.
 */
public final class Checker implements HistorySink {
  private final Scenario scenario;
  private final Roster roster;
  private final Findings findings = new Findings();
  private final Connectivity connectivity = new Connectivity();
  private final ShedOrder shedOrder = new ShedOrder();
  private final NetworkCheck network = new NetworkCheck();
  private final LocationCheck location = new LocationCheck();
  private final Timeline timeline = new Timeline();
  private final AlertLog alerts;
  private final OrderCheck orders;
  private final PhotoCheck photos;
  private final VideoCheck video;
  private final VoiceCheck voice;
  private final WorkloadCheck workload;
  private final StaffLog staff;
  private final FullDisks fullDisks;

  public Checker(Scenario scenario) {
    this.scenario = scenario;
    roster = new Roster(new LinkedHashSet<>(), new HashSet<>(), new HashMap<>());
    for (Device device : scenario.devices()) {
      if (device.hasClient()) {
        roster.clients().add(device.id());
      }
      if (device.role() == Role.SCREEN) {
        roster.screens().add(device.id());
      }
      for (String talkgroup : device.talkgroups()) {
        roster.talkgroups().computeIfAbsent(talkgroup, unused -> new HashSet<>()).add(device.id());
      }
    }
    staff = new StaffLog(scenario, findings);
    fullDisks = new FullDisks(scenario.events());
    alerts = new AlertLog(roster, findings);
    orders = new OrderCheck(roster, connectivity, findings);
    photos = new PhotoCheck(roster, connectivity, findings);
    video = new VideoCheck(roster, connectivity, findings, shedOrder);
    voice = new VoiceCheck(roster, staff, connectivity, findings, shedOrder);
    workload = new WorkloadCheck(roster, connectivity, findings, video, voice);
  }

  @Override
  public void accept(HistoryEvent event) {
    double timeMs = event.timeMs();
    staff.recordEvent(event);
    timeline.accept(event);
    if (event instanceof HistoryEvent.VideoShow show) {
      video.onShow(show.device(), show.source(), show.frame(), timeMs);
    } else if (event instanceof HistoryEvent.VoicePlay play) {
      voice.onPlay(play.device(), play.source(), play.frame(), timeMs);
    } else if (event instanceof HistoryEvent.SelectedVoicePlay play) {
      voice.onSelectedPlay(play.device(), play.source(), play.frame(), timeMs);
    } else if (event instanceof HistoryEvent.AlertShow show) {
      alerts.onShow(show.device(), show.key(), show.id(), show.late(), timeMs);
    } else {
      orders.recordEvent(event);
      photos.recordEvent(event);
      workload.recordEvent(event);
      acceptVideoEvent(event, timeMs);
      acceptVoiceEvent(event, timeMs);
      acceptMessageEvent(event, timeMs);
      acceptVenueEvent(event, timeMs);
    }
  }

  private void acceptVideoEvent(HistoryEvent event, double timeMs) {
    if (event instanceof HistoryEvent.VideoCapture capture) {
      video.onCapture(
          capture.device(),
          capture.frame(),
          capture.layer(),
          capture.ref(),
          capture.bytes(),
          timeMs);
    } else if (event instanceof HistoryEvent.PreviewCapture capture) {
      video.onPreviewCapture(capture.device(), capture.frame(), capture.bytes(), timeMs);
    } else if (event instanceof HistoryEvent.PreviewShow show) {
      video.onPreviewShow(show.device(), show.source(), show.frame(), timeMs);
    } else if (event instanceof HistoryEvent.Publish publish) {
      video.onPublish(publish.device(), timeMs);
    } else if (event instanceof HistoryEvent.Unpublish unpublish) {
      video.cameras.closeAll(unpublish.device(), timeMs);
    } else if (event instanceof HistoryEvent.Watch watch) {
      video.onWatch(watch.device(), watch.source(), timeMs);
    } else if (event instanceof HistoryEvent.Unwatch unwatch) {
      video.viewings.close(unwatch.device(), unwatch.source(), timeMs);
    } else if (event instanceof HistoryEvent.VideoRefused refused) {
      video.onRefused(refused.device(), refused.source(), refused.reason(), timeMs);
    }
  }

  private void acceptVoiceEvent(HistoryEvent event, double timeMs) {
    if (event instanceof HistoryEvent.VoiceCapture capture) {
      voice.onCapture(capture.device(), capture.talkgroup(), capture.frame(), timeMs);
    } else if (event instanceof HistoryEvent.Talk talk) {
      voice.onPress(talk.device(), talk.talkgroup(), talk.emergency(), timeMs);
    } else if (event instanceof HistoryEvent.TalkGrant grant) {
      voice.onReply(grant.device(), grant.talkgroup(), null, timeMs);
    } else if (event instanceof HistoryEvent.TalkRefused refused) {
      voice.onReply(refused.device(), refused.talkgroup(), refused.reason(), timeMs);
    } else if (event instanceof HistoryEvent.Listen listen) {
      voice.listening.onListen(listen.device(), Set.copyOf(listen.talkgroups()), timeMs);
    } else if (event instanceof HistoryEvent.TalkEnd end) {
      voice.onRelease(end.device(), end.talkgroup(), timeMs);
    }
  }

  private void acceptMessageEvent(HistoryEvent event, double timeMs) {
    if (event instanceof HistoryEvent.AlertSend send) {
      alerts.onSend(send.device(), send.key(), send.emergency(), timeMs);
    } else if (event instanceof HistoryEvent.AlertSaved saved) {
      alerts.onSaved(saved.device(), saved.key(), saved.id(), timeMs);
    } else if (event instanceof HistoryEvent.PingSend send) {
      network.onPingSend(send.device(), send.target(), timeMs);
    } else if (event instanceof HistoryEvent.PingReceive receive) {
      network.onPingReceive(receive.source(), receive.device(), timeMs);
    } else if (event instanceof HistoryEvent.Corrupt corrupt) {
      findings.addViolation(Promise.CORRUPT, "device %d: %s", corrupt.device(), corrupt.detail());
    }
  }

  private void acceptVenueEvent(HistoryEvent event, double timeMs) {
    if (event instanceof HistoryEvent.Crash crash) {
      connectivity.setRunning(crash.device(), false, timeMs);
      alerts.onCrash(crash.device(), crash.disk() != Disk.KEEP, timeMs);
      video.onCrash(crash.device(), timeMs);
      voice.onCrash(crash.device(), timeMs);
    } else if (event instanceof HistoryEvent.Restart restart) {
      connectivity.setRunning(restart.device(), true, timeMs);
      alerts.onRestart(restart.device(), timeMs);
    } else if (event instanceof HistoryEvent.Pause pause) {
      connectivity.setRunning(pause.device(), false, timeMs);
      alerts.onPause(pause.device(), timeMs);
    } else if (event instanceof HistoryEvent.Resume resume) {
      connectivity.setRunning(resume.device(), true, timeMs);
    } else if (event instanceof HistoryEvent.Components components) {
      connectivity.setComponents(components.groups(), timeMs);
    } else if (event instanceof HistoryEvent.Airtime airtime) {
      network.onAirtime(airtime.busyMean(), airtime.busyMax(), airtime.transmitMs(), timeMs);
    } else if (event instanceof HistoryEvent.RouteTrace trace) {
      network.onRouteTrace(trace);
    } else if (event instanceof HistoryEvent.Location sample) {
      location.onSample(sample);
    } else if (event instanceof HistoryEvent.End) {
      connectivity.finish(timeMs);
    }
  }

  /** Returns the verdict. Call it once, after the end event. */
  public CheckResult finish() {
    workload.checkScenario(scenario);
    new AlertCheck(alerts, roster, connectivity, fullDisks, staff, findings).checkAlerts();
    new AssignmentCheck(scenario, staff, connectivity, findings).checkAssignments();
    IsolationCheck.checkDevices(scenario.devices(), roster, connectivity, findings);
    orders.finish();
    photos.finish();
    video.finish();
    voice.finish();
    shedOrder.finish(findings);
    location.finish(findings);
    network.finish(roster, connectivity, findings);
    return new CheckResult(
        findings.getViolations(),
        findings.unserved,
        findings.metrics,
        findings.distributions,
        findings.feeds,
        timeline,
        network.airtime,
        applyLimits(scenario.require()),
        applyLimits(scenario.goal()));
  }

  private List<CheckResult.LimitOutcome> applyLimits(Map<String, Limit> limits) {
    List<CheckResult.LimitOutcome> outcomes = new ArrayList<>();
    limits.forEach(
        (metric, limit) ->
            outcomes.add(
                new CheckResult.LimitOutcome(metric, limit, findings.metrics.get(metric))));
    return outcomes;
  }
}
