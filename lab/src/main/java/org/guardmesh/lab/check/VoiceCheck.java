package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.crypto.Talkgroups;
import org.jspecify.annotations.Nullable;

/** The push-to-talk promises and metrics. */
final class VoiceCheck {
  private static final double MAX_AGE_MS = 400;
  private static final double MAX_REPLY_MS = 1000;
  private static final double GRANT_ALLOWANCE_MS = 500;
  private static final int FRAMES_PER_SECOND = 50;

  final RequestLog<String, Press> presses = new RequestLog<>();
  final ListeningLog listening;

  private final RequestLog<String, Hold> holds = new RequestLog<>();
  private final SpeechMeter speech;
  private final Roster roster;
  private final StaffLog staff;
  private final Connectivity connectivity;
  private final Findings findings;
  private final CaptureLog captures;
  private final ShedOrder shedOrder;

  /** One press of a talk button and the node's replies. */
  static final class Press extends Request {
    private final String talkgroup;
    private final boolean isEmergency;
    private double firstReplyMs = Double.POSITIVE_INFINITY;
    private double firstGrantMs = Double.POSITIVE_INFINITY;
    private boolean isLastReplyGrant;

    private Press(int device, String talkgroup, boolean isEmergency, double startMs) {
      super(device, startMs);
      this.talkgroup = talkgroup;
      this.isEmergency = isEmergency;
    }
  }

  /** A time for which a device holds a talkgroup's floor. */
  private static final class Hold extends Request {
    private final String talkgroup;

    private Hold(int device, String talkgroup, double startMs) {
      super(device, startMs);
      this.talkgroup = talkgroup;
    }
  }

  VoiceCheck(
      Roster roster,
      StaffLog staff,
      Connectivity connectivity,
      Findings findings,
      ShedOrder shedOrder) {
    this.roster = roster;
    this.staff = staff;
    this.connectivity = connectivity;
    this.findings = findings;
    this.captures = new CaptureLog("voice", MAX_AGE_MS, Promise.VOICE_STALE, findings);
    this.shedOrder = shedOrder;
    listening = new ListeningLog(roster);
    speech = new SpeechMeter(roster, listening, connectivity, captures);
  }

  void onPress(int device, String talkgroup, boolean isEmergency, double timeMs) {
    holds.close(device, talkgroup, timeMs);
    presses.open(device, talkgroup, () -> new Press(device, talkgroup, isEmergency, timeMs));
  }

  void onReply(int device, String talkgroup, @Nullable String refusalReason, double timeMs) {
    Press press = presses.getLatest(device, talkgroup);
    if (press == null || timeMs > press.endMs) {
      return;
    }
    press.firstReplyMs = Math.min(press.firstReplyMs, timeMs);
    press.isLastReplyGrant = refusalReason == null;
    if (refusalReason != null) {
      press.refusalReason = refusalReason;
      holds.close(device, talkgroup, timeMs);
      return;
    }
    press.firstGrantMs = Math.min(press.firstGrantMs, timeMs);
    if (press.isOpen()) {
      holds.open(device, talkgroup, () -> new Hold(device, talkgroup, timeMs));
    }
  }

  void onRelease(int device, String talkgroup, double timeMs) {
    presses.close(device, talkgroup, timeMs);
    holds.close(device, talkgroup, timeMs);
  }

  void onCrash(int device, double timeMs) {
    presses.closeAll(device, timeMs);
    holds.closeAll(device, timeMs);
    listening.onCrash(device, timeMs);
  }

  void onCapture(int device, String talkgroup, long frame, double timeMs) {
    captures.add(device, frame, timeMs, ShedOrder.Tier.VOICE, null, talkgroup);
    Hold hold = holds.getLatest(device, talkgroup);
    if (hold == null || timeMs > hold.endMs + WorkloadCheck.TOLERANCE_MS) {
      findings.addViolation(
          Promise.WORKLOAD, "device %d speaks without the floor at %.0f ms", device, timeMs);
    }
  }

  void onPlay(int device, int source, long frame, double timeMs) {
    Capture capture =
        captures.checkDelivery(speech.getDecoder(source, device), device, source, frame, timeMs);
    if (capture != null
        && !staff.wasMember(roster, device, capture.talkgroup(), capture.timeMs(), timeMs)) {
      findings.addViolation(
          Promise.MEDIA_LEAK,
          "device %d plays %s and is not a member",
          device,
          capture.talkgroup());
    } else if (capture != null
        && listening.isTurnedOff(device, capture.talkgroup(), timeMs)
        && !isAllCall(source, capture)) {
      findings.addViolation(
          Promise.MEDIA_LEAK,
          "device %d plays %s and has deselected it",
          device,
          capture.talkgroup());
    }
  }

  /** Command's all-call reaches every client, whatever it has selected. */
  private boolean isAllCall(int talker, Capture capture) {
    return roster.isScreen(talker)
        && capture.talkgroup().equals(Talkgroups.ALL)
        && isEmergencySpeech(talker, capture);
  }

  void onSelectedPlay(int device, int source, long frame, double timeMs) {
    Capture capture =
        captures.checkDelivery(speech.getDecoder(source, device), device, source, frame, timeMs);
    if (capture != null && !listening.isSelected(device, capture.talkgroup())) {
      findings.addViolation(
          Promise.MEDIA_LEAK,
          "device %d plays %s and has not selected it",
          device,
          capture.talkgroup());
    }
  }

  void finish() {
    checkPresses();
    checkHolds();
    speech
        .findWorstShare((talker, capture) -> true, shedOrder::add)
        .ifPresent(share -> findings.metrics.put("voice_worst_talker_share", share));
    measureFloors();
    findings.addDistribution("voice_gap", speech.measureGapsMs());
    presses.getRequests().stream()
        .filter(press -> press.isEmergency && press.talkgroup.equals(Talkgroups.ALL))
        .forEach(this::measureAllCall);
    captures.finish();
  }

  private void checkPresses() {
    Samples grantsMs = new Samples();
    Samples emergencyGrantsMs = new Samples();
    Share grantShare = new Share();
    for (Press press : presses.getRequests()) {
      Spans running = connectivity.getRunning(press.device).intersect(press.getSpan());
      if (running.getTotalMs(press.startMs, press.firstReplyMs) > MAX_REPLY_MS) {
        findings.addViolation(
            Promise.SILENT_REFUSAL,
            "device %d got no reply to its press on %s at %.0f ms",
            press.device,
            press.talkgroup,
            press.startMs);
      } else if (Double.isInfinite(press.firstReplyMs)) {
        continue; // The button was released before a reply was due.
      }
      boolean wasGranted = Double.isFinite(press.firstGrantMs);
      double waitMs =
          wasGranted
              ? running.getTotalMs(press.startMs, press.firstGrantMs)
              : Double.POSITIVE_INFINITY;
      if (wasGranted) {
        grantsMs.add(waitMs);
      } else {
        press.reportUnserved(findings, "the floor of " + press.talkgroup);
      }
      if (press.isEmergency) {
        emergencyGrantsMs.add(waitMs);
      }
      boolean wasPaused =
          !running.covers(press.startMs, Math.min(press.endMs, connectivity.getEndMs()));
      grantShare.add(wasGranted && (press.isLastReplyGrant || wasPaused || wasPreempted(press)));
    }
    findings.addDistribution("talk_grant", grantsMs);
    findings.addDistribution("talk_emergency_grant", emergencyGrantsMs);
    findings.addShare("talk_grant_share", grantShare);
  }

  private boolean wasPreempted(Press press) {
    return presses.getRequests().stream()
        .filter(other -> other.isEmergency && other.device != press.device)
        .filter(other -> other.talkgroup.equals(press.talkgroup))
        .anyMatch(other -> press.startMs <= other.startMs && other.startMs <= press.endMs);
  }

  private void checkHolds() {
    Map<Integer, Double> speakingMsByDevice = new TreeMap<>();
    double overlapMs = 0;
    List<Hold> allHolds = holds.getRequests();
    for (int index = 0; index < allHolds.size(); index++) {
      Hold hold = allHolds.get(index);
      double speakingMs = connectivity.getRunning(hold.device).getTotalMs(hold.startMs, hold.endMs);
      speakingMsByDevice.merge(hold.device, speakingMs, Double::sum);
      for (Hold later : allHolds.subList(index + 1, allHolds.size())) {
        if (later.startMs < hold.endMs && later.talkgroup.equals(hold.talkgroup)) {
          Spans overlap =
              connectivity
                  .getConnected(hold.device, later.device)
                  .clip(later.startMs, Math.min(hold.endMs, later.endMs));
          overlapMs = Math.max(overlapMs, overlap.getLongestMs());
        }
      }
    }
    speakingMsByDevice.forEach(
        (device, speakingMs) -> captures.checkRate(device, speakingMs, FRAMES_PER_SECOND));
    findings.metrics.put("talk_overlap_max_ms", overlapMs);
  }

  private void measureFloors() {
    Share floorShare = new Share();
    List<Double> emergencyShares = new ArrayList<>();
    for (Press press : presses.getRequests()) {
      Spans due =
          connectivity
              .getRunning(press.device)
              .clip(press.startMs + GRANT_ALLOWANCE_MS, press.endMs);
      double heldMs = due.intersect(holds.getSpans(press.device, press.talkgroup)).getTotalMs();
      floorShare.add(heldMs, due.getTotalMs());
      if (press.isEmergency && !due.isEmpty()) {
        emergencyShares.add(heldMs / due.getTotalMs());
      }
    }
    findings.addShare("talk_floor_share", floorShare);
    if (!emergencyShares.isEmpty()) {
      double deliveredShare =
          speech.findWorstShare(this::isEmergencySpeech, (capture, isDelivered) -> {}).orElse(0);
      findings.metrics.put(
          "voice_emergency_share", deliveredShare * Collections.min(emergencyShares));
    }
  }

  private boolean isEmergencySpeech(int talker, Capture capture) {
    return presses.getRequests(talker, capture.talkgroup()).stream()
        .anyMatch(
            press ->
                press.isEmergency && press.getSpan().covers(capture.timeMs(), capture.timeMs()));
  }

  /** Each whole second's share is that of the floor times that of the delivered frames. */
  private void measureAllCall(Press press) {
    Spans held = holds.getSpans(press.device, press.talkgroup);
    Spans running = connectivity.getRunning(press.device).intersect(press.getSpan());
    for (double startMs = press.startMs + GRANT_ALLOWANCE_MS;
        startMs + 1000 <= running.getLastMs();
        startMs += 1000) {
      Spans second = Spans.of(startMs, startMs + 1000);
      if (running.covers(startMs, startMs + 1000)) {
        double deliveredShare =
            speech
                .findWorstShare(
                    (talker, capture) ->
                        talker == press.device
                            && capture.talkgroup().equals(press.talkgroup)
                            && second.covers(capture.timeMs(), capture.timeMs()),
                    (capture, isDelivered) -> {})
                .orElse(0);
        findings.metrics.merge(
            "voice_all_call_worst_second_share",
            deliveredShare * held.intersect(second).getTotalMs() / second.getTotalMs(),
            Math::min);
      }
    }
  }
}
