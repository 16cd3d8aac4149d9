package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.WallClock;
import org.jspecify.annotations.Nullable;

/**
 * The source's side of uploads: offers its clips to the recorders, and deletes those signed for.
 */
final class Uploader {
  /**
   * Time for a clip's last live frames to reach the recorder's disk, so that they are not sent
   * twice.
   */
  private static final long OFFER_DELAY_US = 2_000_000;

  private static final long POLL_INTERVAL_US = 1_000_000;
  private static final long MIN_RETRY_INTERVAL_US = 2_000_000;
  private static final long MAX_RETRY_INTERVAL_US = 16_000_000;
  private static final long REJECTION_BACKOFF_US = 600_000_000;

  /** No recorder acknowledges a backlog, so one that reports a drop is repeated. */
  private static final int DROP_REPORT_COUNT = 8;

  /** Clips that are further apart are reported as separate ranges. */
  private static final long MAX_PAUSE_US = 2_000_000;

  /** A clip without priority may get no airtime, so it must never block one with priority. */
  private static final Comparator<StoredClip> UPLOAD_ORDER =
      Comparator.comparing((StoredClip clip) -> clip.readFailureCount)
          .thenComparing(clip -> !clip.hasUploadPriority())
          .thenComparing(clip -> !clip.isPhoto)
          .thenComparing(clip -> !clip.isEmergency);

  /** When the next offer to one recorder is due. */
  private static final class Schedule {
    long dueUs;
    final Backoff retry = new Backoff(MIN_RETRY_INTERVAL_US, MAX_RETRY_INTERVAL_US);

    /** Whether the last offer had priority. */
    boolean hasPriority;
  }

  private final NodeContext context;
  private final UploadChannel channel;
  private final Keyring keyring;
  private final RecorderTable recorders;
  private final ClipStore store;
  private final ClipWriter writer;
  private final Counters<FootageCounter> counters;
  private final Timer timer;
  private final long bootUs;
  private final Map<Integer, Schedule> schedules = new HashMap<>();
  private int remainingDropReportCount;
  private long dropReportDueUs = Long.MIN_VALUE;

  Uploader(
      NodeContext context,
      UploadChannel channel,
      Keyring keyring,
      RecorderTable recorders,
      ClipStore store,
      ClipWriter writer) {
    this.context = context;
    this.channel = channel;
    this.keyring = keyring;
    this.recorders = recorders;
    this.store = store;
    this.writer = writer;
    counters = context.getCounters(FootageCounter.class);
    bootUs = context.getNowUs();
    timer = context.createTimer(this::onTimer);
    channel.register(ClipReceipt.TYPE, this::onReceipt);
    channel.register(ClipRejection.TYPE, this::onRejection);
    channel.register(FootageRequest.TYPE, this::onFootageRequest);
    recorders.updateMarkers(!store.getClips().isEmpty());
    startPolling();
  }

  /** Checks the store each second until it is empty. */
  void startPolling() {
    timer.scheduleNoLaterThan(context.getNowUs() + POLL_INTERVAL_US);
  }

  /** Returns the clips that no recorder has, or that a working one still lacks. */
  List<StoredClip> listAwaitingUpload() {
    List<Integer> targets = recorders.listUploadTargets();
    return store.getClips().stream()
        .filter(clip -> clip.receiptSigners.isEmpty() || !clip.receiptSigners.containsAll(targets))
        .collect(Collectors.toList());
  }

  /**
   * Postpones the next offer to a recorder that is downloading the last one, and returns true. It
   * returns false if that download must time out, to make way for a clip with priority.
   */
  boolean acceptBlockRequest(int recorder, BlockRequest request) {
    Schedule schedule = schedules.get(recorder);
    if (schedule == null || request.key() instanceof ObjectKey.Photo) {
      return true;
    }
    if (schedule.hasPriority && !request.hasPriority()) {
      return false;
    }
    schedule.retry.resetAttempts();
    schedule.dueUs = context.getNowUs() + MIN_RETRY_INTERVAL_US;
    return true;
  }

  private void onFootageRequest(int recorder, FootageRequest request) {
    if (keyring.hasAuthority(recorder) && keyring.mayWatch(recorder)) {
      for (StoredClip clip :
          store.selectWithDependencies(
              each -> request.overlaps(store.getAgeUs(each), getEndAgeUs(each)))) {
        counters.add(FootageCounter.FOOTAGE_CLIPS_AWAITED, clip.isAwaited ? 0 : 1);
        clip.isAwaited = true;
      }
      // A recorder that is no target would take the clip's airtime a third time.
      StoredClip next =
          recorders.listUploadTargets().contains(recorder) ? findNextClip(recorder) : null;
      sendBacklog(recorder, next, true);
    }
  }

  private void onReceipt(int recorder, ClipReceipt receipt) {
    StoredClip clip = store.findClip(receipt.id());
    if (clip == null) {
      return;
    }
    if (!receipt.isValidFor(clip, keyring)) {
      counters.increment(FootageCounter.FOOTAGE_DROPPED_INVALID);
    } else if (clip.receiptSigners.add(receipt.signed().getSigner())) {
      schedules.remove(recorder);
      timer.scheduleNoLaterThan(context.getNowUs());
    }
  }

  private void onRejection(int recorder, ClipRejection rejection) {
    StoredClip clip = store.findClip(rejection.id());
    if (clip != null && keyring.hasAuthority(recorder)) {
      clip.readFailureCount++;
      clip.nextOfferUs = context.getNowUs() + REJECTION_BACKOFF_US;
    }
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    List<Integer> targets = recorders.listUploadTargets();
    if (!targets.isEmpty()) {
      List<Integer> expected = recorders.listExpectedSigners();
      for (StoredClip clip : new ArrayList<>(store.getClips())) {
        if (clip.receiptSigners.containsAll(targets) && clip.receiptSigners.containsAll(expected)) {
          store.deleteClip(clip);
          counters.increment(FootageCounter.FOOTAGE_CLIPS_UPLOADED);
        }
      }
    }
    store.getClips().forEach(store::storeReceipts);
    recorders.updateMarkers(!store.getClips().isEmpty() || writer.hasPendingFrames());
    targets.forEach(recorder -> offerNextClip(recorder, nowUs));
    boolean hasUnreportedDrops = reportDrops(targets, nowUs);
    store.getDroppedClips().updateMarkers(hasUnreportedDrops, writer.findBlockedClipId());
    if (!store.getClips().isEmpty() || writer.hasPendingFrames() || hasUnreportedDrops) {
      startPolling();
    }
  }

  /** Sends the backlog after a drop even if no clip is left to offer. Returns true until done. */
  private boolean reportDrops(List<Integer> targets, long nowUs) {
    if (store.getDroppedClips().pollChange()) {
      remainingDropReportCount = DROP_REPORT_COUNT;
    }
    if (remainingDropReportCount > 0
        && nowUs >= dropReportDueUs
        && targets.stream().anyMatch(channel::isReachable)) {
      remainingDropReportCount--;
      dropReportDueUs = nowUs + MAX_RETRY_INTERVAL_US;
      targets.forEach(recorder -> sendBacklog(recorder, null, true));
    }
    return remainingDropReportCount > 0;
  }

  private void offerNextClip(int recorder, long nowUs) {
    StoredClip next = findNextClip(recorder);
    if (next == null) {
      return;
    }
    Schedule schedule = schedules.computeIfAbsent(recorder, unused -> new Schedule());
    if (next.hasUploadPriority() && !schedule.hasPriority) {
      schedule.dueUs = nowUs;
      schedule.retry.resetAttempts();
    }
    schedule.hasPriority = next.hasUploadPriority();
    if (nowUs >= schedule.dueUs) {
      sendBacklog(recorder, next, schedule.hasPriority);
      schedule.dueUs = nowUs + schedule.retry.getIntervalUs();
      // An offer without a route is no sign of congestion, and is dropped within a few hops.
      schedule.retry.updateInterval(channel.isReachable(recorder));
    }
  }

  private List<StoredClip> listUnsignedClips(int recorder) {
    return store.getClips().stream()
        .filter(clip -> !clip.receiptSigners.contains(recorder))
        .collect(Collectors.toList());
  }

  private @Nullable StoredClip findNextClip(int recorder) {
    return listUnsignedClips(recorder).stream()
        .filter(clip -> !writer.isOpen(clip) && context.getNowUs() >= clip.nextOfferUs)
        .filter(clip -> clip.isPhoto || !isOfThisBoot(clip) || getEndAgeUs(clip) >= OFFER_DELAY_US)
        .min(UPLOAD_ORDER)
        .orElse(null);
  }

  private void sendBacklog(int recorder, @Nullable StoredClip next, boolean hasPriority) {
    List<StoredClip> unsigned = listUnsignedClips(recorder);
    List<Backlog.Range> ranges = listRanges(unsigned);
    Backlog.Range unwritten = writer.findUnwrittenRange();
    if (unwritten != null && ranges.size() < Backlog.MAX_RANGE_COUNT) {
      ranges.add(unwritten);
    }
    WallClock clock = context.getWallClock();
    long wallTimeMs = clock.readTimeMs();
    channel.send(
        recorder,
        new Backlog(
            wallTimeMs,
            !unsigned.isEmpty() && writer.isOpen(unsigned.get(unsigned.size() - 1)),
            ranges,
            next == null ? null : createOffer(next),
            writer.getBootId(),
            store.getDroppedClips().listRanges(context.getNowUs()),
            writer.hasPendingEmergencySpeech()
                || unsigned.stream().anyMatch(clip -> clip.mayHaveEmergencySpeech)
                || store.getDroppedClips().mayHaveEmergencySpeech(),
            new Backlog.ClockReport((context.getNowUs() - bootUs) / 1000, clock.getStepMs())),
        hasPriority);
  }

  private Backlog.Offer createOffer(StoredClip clip) {
    return new Backlog.Offer(
        clip.id,
        store.getAgeUs(clip),
        isOfThisBoot(clip),
        clip.isPhoto || clip.isEmergency,
        clip.hasUploadPriority());
  }

  private List<Backlog.Range> listRanges(List<StoredClip> clips) {
    List<Backlog.Range> ranges = new ArrayList<>();
    for (StoredClip clip : clips) {
      long startAgeUs = store.getAgeUs(clip);
      long endAgeUs = getEndAgeUs(clip);
      Backlog.Range last = ranges.isEmpty() ? null : ranges.get(ranges.size() - 1);
      boolean isAdjacent =
          last != null
              && last.contains(new ClipId(clip.id.bootId(), clip.id.index() - 1))
              && last.endAgeUs() - startAgeUs < MAX_PAUSE_US;
      if (last != null && (isAdjacent || ranges.size() == Backlog.MAX_RANGE_COUNT)) {
        ranges.set(
            ranges.size() - 1,
            new Backlog.Range(
                isAdjacent ? last.first() : Backlog.UNLISTED,
                last.clipCount() + 1,
                Math.max(last.startAgeUs(), startAgeUs),
                Math.min(last.endAgeUs(), endAgeUs)));
      } else {
        ranges.add(new Backlog.Range(clip.id, 1, startAgeUs, endAgeUs));
      }
    }
    return ranges;
  }

  private boolean isOfThisBoot(StoredClip clip) {
    return clip.id.bootId() == writer.getBootId();
  }

  private long getEndAgeUs(StoredClip clip) {
    return store.getAgeUs(clip) - (clip.endUs - clip.startUs);
  }
}
