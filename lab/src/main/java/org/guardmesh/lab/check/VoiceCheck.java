package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The push-to-talk promises and metrics. */
final class VoiceCheck {
  private static final double MAX_AGE_MS = 400;
  private static final double MAX_REPLY_MS = 1000;
  private static final double GRANT_ALLOWANCE_MS = 500;
  private static final int FRAMES_PER_SECOND = 50;

  final RequestLog<String, Press> presses = new RequestLog<>();

  private final RequestLog<String, Hold> holds = new RequestLog<>();
  private final Map<Pair, CaptureLog.Decoder> decoders = new HashMap<>();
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
        captures.checkDelivery(getDecoder(source, device), device, source, frame, timeMs);
    if (capture != null
        && !staff.wasMember(roster, device, capture.talkgroup(), capture.timeMs(), timeMs)) {
      findings.addViolation(
          Promise.MEDIA_LEAK,
          "device %d plays %s and is not a member",
          device,
          capture.talkgroup());
    }
  }

  private CaptureLog.Decoder getDecoder(int source, int listener) {
    return decoders.computeIfAbsent(new Pair(source, listener), unused -> new CaptureLog.Decoder());
  }

  void finish() {
    checkPresses();
    checkHolds();
    measureSpeech((talker, capture) -> true, shedOrder::add)
        .ifPresent(share -> findings.metrics.put("voice_worst_talker_share", share));
    measureFloors();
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
          measureSpeech(this::isEmergencySpeech, (capture, isDelivered) -> {}).orElse(0);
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

  /**
   * Returns the lowest delivered share of any talker's frames that pass {@code filter}, at guards
   * or at screens. {@code observer} is told whether each listener got each of those frames.
   */
  private OptionalDouble measureSpeech(
      BiPredicate<Integer, Capture> filter, BiConsumer<Capture, Boolean> observer) {
    List<Share> shares = new ArrayList<>();
    for (int talker : captures.getSources()) {
      captures.getCaptures(talker).stream()
          .filter(capture -> filter.test(talker, capture))
          .collect(Collectors.groupingBy(Capture::talkgroup))
          .forEach(
              (talkgroup, speech) ->
                  shares.addAll(measureTalker(talker, talkgroup, speech, observer)));
    }
    return shares.stream().filter(Share::hasSamples).mapToDouble(Share::getValue).min();
  }

  private List<Share> measureTalker(
      int talker, String talkgroup, List<Capture> speech, BiConsumer<Capture, Boolean> observer) {
    Share atGuards = new Share();
    Share atScreens = new Share();
    for (int listener : roster.getMembers(talkgroup)) {
      if (listener != talker) {
        Share share = roster.isScreen(listener) ? atScreens : atGuards;
        captures.forEachDueFrame(
            speech,
            connectivity.getConnected(talker, listener),
            getDecoder(talker, listener),
            observer.andThen((capture, isDelivered) -> share.add(isDelivered)));
      }
    }
    return List.of(atGuards, atScreens);
  }
}
