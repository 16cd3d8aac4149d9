package org.guardmesh.lab.check;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The video promises and metrics. */
final class VideoCheck {
  private static final double MAX_AGE_MS = 1500;
  private static final double MAX_SILENCE_MS = 2000;
  private static final double LIVE_MS = 500;
  private static final double CONTINUATION_MS = 1000;
  private static final double UNWATCH_GRACE_MS = 100;

  /** A keyframe cannot cross one hop in this time, so a faster join came from the node's cache. */
  private static final double CACHED_JOIN_MS = 5;

  /** A viewing that is shorter than this and gets no live frame gives no join sample. */
  private static final double MIN_VIEWING_MS = 1000;

  private static final double JOIN_ALLOWANCE_MS = 1000;
  private static final int FRAMES_PER_SECOND = 30;
  private static final int MIN_CAMERA_KBPS = 900;
  private static final int MIN_PREVIEW_BYTES = 2400;
  private static final int MIN_BITRATE_FRAME_COUNT = 300;

  /** Keyed by the device twice, because a device has one camera. */
  final RequestLog<Integer, Request> cameras = new RequestLog<>();

  final RequestLog<Integer, Viewing> viewings = new RequestLog<>();

  private final Roster roster;
  private final Connectivity connectivity;
  private final Findings findings;
  private final CaptureLog captures;
  private final CaptureLog previews;
  private final ShedOrder shedOrder;
  private final Samples joinsMs = new Samples();
  private final Samples uncachedJoinsMs = new Samples();
  private final Samples screenJoinsMs = new Samples();
  private final Samples freezesMs = new Samples();
  private final Share liveShare = new Share();
  private final Share screenLiveShare = new Share();
  private final Map<Integer, FeedTally> talliesBySource = new LinkedHashMap<>();
  private long capturedBytes;
  private long capturedFrameCount;

  VideoCheck(Roster roster, Connectivity connectivity, Findings findings, ShedOrder shedOrder) {
    this.roster = roster;
    this.connectivity = connectivity;
    this.findings = findings;
    this.captures = new CaptureLog("video", MAX_AGE_MS, Promise.VIDEO_STALE, findings);
    this.previews = new CaptureLog("preview", MAX_AGE_MS, Promise.PREVIEW_STALE, findings);
    this.shedOrder = shedOrder;
  }

  void onPublish(int device, double timeMs) {
    cameras.open(device, device, () -> new Request(device, timeMs));
  }

  void onCapture(
      int device, long frame, int layer, @Nullable Long reference, int bytes, double timeMs) {
    ShedOrder.Tier tier = layer == 0 ? ShedOrder.Tier.BASE : ShedOrder.Tier.ENHANCEMENT;
    captures.add(device, frame, timeMs, tier, reference, "");
    capturedBytes += bytes;
    capturedFrameCount++;
  }

  void onWatch(int device, int source, double timeMs) {
    Viewing previous = viewings.getLatest(device, source);
    viewings.open(device, source, () -> new Viewing(device, source, timeMs, previous));
  }

  void onShow(int device, int source, long frame, double timeMs) {
    Viewing viewing = checkRequested(device, source, timeMs);
    Capture capture = captures.checkDelivery(viewing.decoder, device, source, frame, timeMs);
    addVisibleSpan(viewing, capture, timeMs);
    if (timeMs <= viewing.endMs) {
      if (capture != null && timeMs - capture.timeMs() <= LIVE_MS) {
        viewing.liveShows.set(viewing.showTimesMs.getCount());
      }
      viewing.showTimesMs.add(timeMs);
    }
  }

  void onPreviewCapture(int device, long frame, int bytes, double timeMs) {
    previews.add(device, frame, timeMs, ShedOrder.Tier.BASE, null, "");
    if (bytes < MIN_PREVIEW_BYTES) {
      findings.addViolation(
          Promise.WORKLOAD, "preview %d of device %d has only %d bytes", frame, device, bytes);
    }
  }

  void onPreviewShow(int device, int source, long frame, double timeMs) {
    Viewing viewing = checkRequested(device, source, timeMs);
    Capture capture = previews.checkDelivery(viewing.previewDecoder, device, source, frame, timeMs);
    addVisibleSpan(viewing, capture, timeMs);
  }

  /** Returns the device's latest request for {@code source}, or an unrecorded one without it. */
  private Viewing checkRequested(int device, int source, double timeMs) {
    Viewing viewing = viewings.getLatest(device, source);
    if (viewing == null || timeMs > viewing.endMs + UNWATCH_GRACE_MS) {
      findings.addViolation(
          Promise.MEDIA_LEAK,
          "device %d shows %d without a request at %.0f ms",
          device,
          source,
          timeMs);
    }
    return viewing == null ? new Viewing(device, source, timeMs, null) : viewing;
  }

  private static void addVisibleSpan(Viewing viewing, @Nullable Capture capture, double timeMs) {
    if (capture != null) {
      viewing.visibleSpans.add(timeMs, capture.timeMs() + MAX_AGE_MS);
    }
  }

  void onRefused(int device, int source, String reason, double timeMs) {
    Viewing viewing = viewings.getLatest(device, source);
    if (viewing != null) {
      viewing.addRefusal(reason, timeMs);
    }
  }

  void onCrash(int device, double timeMs) {
    cameras.closeAll(device, timeMs);
    viewings.closeAll(device, timeMs);
  }

  void finish() {
    for (Viewing viewing : viewings.getRequests()) {
      checkSilence(viewing);
      measureViewing(viewing);
      if (viewing.showTimesMs.getCount() == 0) {
        viewing.reportUnserved(findings, "the video of device " + viewing.source);
      }
    }
    checkCameras();
    captures.finish();
    previews.finish();
    findings.addDistribution("video_join", joinsMs);
    findings.addDistribution("video_uncached_join", uncachedJoinsMs);
    findings.addDistribution("video_screen_join", screenJoinsMs);
    findings.addDistribution("video_freeze", freezesMs);
    findings.addShare("video_live_share", liveShare);
    findings.addShare("video_screen_live_share", screenLiveShare);
    talliesBySource.forEach((source, tally) -> findings.feeds.add(tally.createResult(source)));
    addFeedMetrics();
  }

  private void addFeedMetrics() {
    for (FeedTally tally : talliesBySource.values()) {
      for (FeedTally.Shares shares : tally.sharesByIsScreen.values()) {
        findings.addWorstShare("video_worst_feed_share", shares.live);
        if (shares.visible.hasSamples()) {
          findings.metrics.put("video_visible_feed_count", countFeeds(FeedResult::isVisible));
        }
      }
    }
    if (liveShare.hasSamples()) {
      findings.metrics.put("video_served_feed_count", countFeeds(FeedResult::isServed));
    }
    List<FeedResult> offered = findings.feeds.stream().filter(FeedResult::isOffered).toList();
    if (!offered.isEmpty()) {
      findings.metrics.put(
          "video_served_feed_share",
          countFeeds(feed -> feed.isOffered() && feed.isServed()) / offered.size());
      findings.metrics.put(
          "video_visible_feed_share",
          countFeeds(feed -> feed.isOffered() && feed.isVisible()) / offered.size());
      addViewerMaximums("video_first_feed", offered.get(0));
      addViewerMaximums("video_last_feed", offered.get(offered.size() - 1));
    }
  }

  private void addViewerMaximums(String prefix, FeedResult feed) {
    for (FeedResult.Viewer viewer : feed.viewers()) {
      findings.metrics.merge(prefix + "_join_max_ms", viewer.joinMs(), Math::max);
      findings.metrics.merge(prefix + "_freeze_max_ms", viewer.freezeMs(), Math::max);
    }
  }

  private double countFeeds(Predicate<FeedResult> isCounted) {
    return (double) findings.feeds.stream().filter(isCounted).count();
  }

  /** Silence runs from the request or a frame to the next frame or refusal. */
  private void checkSilence(Viewing viewing) {
    Spans running = connectivity.getRunning(viewing.device).intersect(viewing.getSpan());
    double sinceMs = viewing.startMs;
    int refusalIndex = 0;
    for (int show = 0; show <= viewing.showTimesMs.getCount(); show++) {
      while (viewing.refusalTimesMs.getOrInfinity(refusalIndex) < sinceMs) {
        refusalIndex++;
      }
      double showMs = viewing.showTimesMs.getOrInfinity(show);
      double untilMs = Math.min(showMs, viewing.refusalTimesMs.getOrInfinity(refusalIndex));
      if (running.getTotalMs(sinceMs, untilMs) > MAX_SILENCE_MS) {
        findings.addViolation(
            Promise.SILENT_REFUSAL,
            "device %d got neither a frame of %d nor a refusal after %.0f ms",
            viewing.device,
            viewing.source,
            sinceMs);
        return;
      }
      sinceMs = showMs;
    }
  }

  private void measureViewing(Viewing viewing) {
    Spans requested =
        viewing
            .getSpan()
            .intersect(cameras.getSpans(viewing.source, viewing.source))
            .intersect(connectivity.getRunning(viewing.device));
    if (requested.isEmpty()) {
      return;
    }
    Spans eligible = requested.intersect(connectivity.getConnected(viewing.device, viewing.source));
    FeedTally tally = talliesBySource.computeIfAbsent(viewing.source, unused -> new FeedTally());
    tally.isOffered |= requested.getTotalMs() > JOIN_ALLOWANCE_MS;
    addStalls(viewing, requested, eligible, tally.stalls);
    if (eligible.isEmpty()) {
      tally.disconnectedViewerCount++;
      return;
    }
    boolean isScreen = roster.isScreen(viewing.device);
    double[] waitsMs = eligible.splitAt(viewing.showTimesMs);
    double[] gapsMs = Arrays.copyOfRange(waitsMs, 1, waitsMs.length);
    double joinMs = findJoinMs(viewing, waitsMs);
    if (Double.isFinite(joinMs) || eligible.getTotalMs() >= MIN_VIEWING_MS) {
      joinsMs.add(joinMs);
      double freezeMs = Arrays.stream(gapsMs).max().orElse(Double.POSITIVE_INFINITY);
      tally.viewers.add(
          new FeedResult.Viewer(viewing.device, isScreen, viewing.startMs, joinMs, freezeMs));
      if (joinMs > CACHED_JOIN_MS) {
        uncachedJoinsMs.add(joinMs);
      }
      if (isScreen) {
        screenJoinsMs.add(joinMs);
      }
    }
    Arrays.stream(gapsMs).max().ifPresent(freezesMs::add);
    double liveMs = Arrays.stream(gapsMs).map(gapMs -> Math.min(gapMs, LIVE_MS)).sum();
    double viewingMs = gapsMs.length == 0 ? waitsMs[0] : Arrays.stream(gapsMs).sum();
    liveShare.add(liveMs, viewingMs);
    if (isScreen) {
      screenLiveShare.add(liveMs, viewingMs);
    }
    FeedTally.Shares shares = tally.getShares(isScreen);
    shares.live.add(liveMs, viewingMs);
    shares.served.add(liveMs, Math.max(0, eligible.getTotalMs() - JOIN_ALLOWANCE_MS));
    Spans due = eligible.clip(eligible.getStartMs(0) + JOIN_ALLOWANCE_MS, eligible.getLastMs());
    shares.visible.add(due.intersect(viewing.visibleSpans.build()).getTotalMs(), due.getTotalMs());
    captures.forEachDueFrame(
        captures.getCaptures(viewing.source), eligible, viewing.decoder, shedOrder::add);
  }

  private void addStalls(
      Viewing viewing, Spans requested, Spans eligible, List<FeedResult.Stall> stalls) {
    double previousMs = viewing.startMs;
    for (int show = 0; show <= viewing.showTimesMs.getCount(); show++) {
      double showMs = viewing.showTimesMs.getOrInfinity(show);
      double limitMs = show == 0 ? FeedResult.MAX_JOIN_MS : LIVE_MS;
      if (requested.getTotalMs(previousMs, showMs) > limitMs) {
        Spans wait = requested.clip(previousMs, showMs);
        stalls.add(
            new FeedResult.Stall(
                viewing.device,
                roster.isScreen(viewing.device),
                show == 0,
                wait.getStartMs(0),
                wait.getTotalMs(),
                eligible.getTotalMs(previousMs, showMs) <= limitMs,
                viewing.findMainRefusal(previousMs, wait.getLastMs())));
      }
      previousMs = showMs;
    }
  }

  private static double findJoinMs(Viewing viewing, double[] waitsMs) {
    double elapsedMs = 0;
    for (int show = 0; show + 1 < waitsMs.length; show++) {
      elapsedMs += waitsMs[show];
      if (viewing.liveShows.get(show) && waitsMs[show + 1] <= CONTINUATION_MS) {
        return elapsedMs;
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  private void checkCameras() {
    for (int device :
        cameras.getRequests().stream().map(camera -> camera.device).distinct().toList()) {
      Spans active = cameras.getSpans(device, device).intersect(connectivity.getRunning(device));
      captures.checkRate(device, active.getTotalMs(), FRAMES_PER_SECOND);
    }
    double kbps = capturedBytes * 8.0 * FRAMES_PER_SECOND / capturedFrameCount / 1000;
    if (capturedFrameCount >= MIN_BITRATE_FRAME_COUNT && kbps < MIN_CAMERA_KBPS) {
      findings.addViolation(Promise.WORKLOAD, "the cameras average only %.0f kbps", kbps);
    }
  }
}
