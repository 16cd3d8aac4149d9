package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;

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

  /** Clips that are further apart are reported as separate ranges. */
  private static final long MAX_PAUSE_US = 2_000_000;

  /** Photos are small and awaited, so they precede even an emergency's video. */
  private static final Comparator<StoredClip> UPLOAD_ORDER =
      Comparator.comparing((StoredClip clip) -> clip.readFailureCount)
          .thenComparing(clip -> !clip.isPhoto)
          .thenComparing(clip -> !clip.isEmergency);

  /** When the next offer to one recorder is due. */
  private static final class Schedule {
    long dueUs;
    long retryIntervalUs = MIN_RETRY_INTERVAL_US;
  }

  private final NodeContext context;
  private final UploadChannel channel;
  private final Keyring keyring;
  private final RecorderTable recorders;
  private final ClipStore store;
  private final ClipWriter writer;
  private final Counters<FootageCounter> counters;
  private final Timer timer;
  private final Map<Integer, Schedule> schedules = new HashMap<>();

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
    timer = context.createTimer(this::onTimer);
    channel.register(ClipReceipt.TYPE, this::onReceipt);
    startPolling();
  }

  /** Checks the store each second until it is empty. */
  void startPolling() {
    timer.scheduleNoLaterThan(context.getNowUs() + POLL_INTERVAL_US);
  }

  /** Postpones the next offer to a recorder that is downloading the last one. */
  void onBlockRequest(int recorder) {
    Schedule schedule = schedules.get(recorder);
    if (schedule != null) {
      schedule.retryIntervalUs = MIN_RETRY_INTERVAL_US;
      schedule.dueUs = context.getNowUs() + MIN_RETRY_INTERVAL_US;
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

  private void onTimer() {
    long nowUs = context.getNowUs();
    List<Integer> targets = recorders.listUploadTargets();
    if (!targets.isEmpty()) {
      for (StoredClip clip : new ArrayList<>(store.getClips())) {
        if (clip.receiptSigners.containsAll(targets)) {
          store.deleteClip(clip);
          counters.increment(FootageCounter.FOOTAGE_CLIPS_UPLOADED);
        }
      }
    }
    for (int recorder : targets) {
      Schedule schedule = schedules.computeIfAbsent(recorder, unused -> new Schedule());
      if (nowUs >= schedule.dueUs && sendOffer(recorder, nowUs)) {
        schedule.dueUs = nowUs + schedule.retryIntervalUs;
        schedule.retryIntervalUs = Math.min(2 * schedule.retryIntervalUs, MAX_RETRY_INTERVAL_US);
      }
    }
    if (!store.getClips().isEmpty()) {
      startPolling();
    }
  }

  /** Reports the backlog if a clip is ready for {@code recorder}, and returns whether one is. */
  private boolean sendOffer(int recorder, long nowUs) {
    List<StoredClip> unsigned =
        store.getClips().stream()
            .filter(clip -> !clip.receiptSigners.contains(recorder))
            .collect(Collectors.toList());
    StoredClip next =
        unsigned.stream()
            .filter(clip -> !writer.isOpen(clip))
            .filter(
                clip -> clip.isPhoto || !isOfThisBoot(clip) || nowUs - clip.endUs >= OFFER_DELAY_US)
            .min(UPLOAD_ORDER)
            .orElse(null);
    if (next == null) {
      return false;
    }
    channel.send(
        recorder,
        new Backlog(
            context.getHost().getWallTimeMs(),
            writer.isOpen(unsigned.get(unsigned.size() - 1)),
            listRanges(unsigned),
            new Backlog.Offer(
                next.id, getAgeUs(next), isOfThisBoot(next), next.isPhoto || next.isEmergency)));
    return true;
  }

  private List<Backlog.Range> listRanges(List<StoredClip> clips) {
    List<Backlog.Range> ranges = new ArrayList<>();
    for (StoredClip clip : clips) {
      long startAgeUs = getAgeUs(clip);
      long endAgeUs = startAgeUs - (clip.endUs - clip.startUs);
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

  private long getAgeUs(StoredClip clip) {
    return isOfThisBoot(clip)
        ? context.getNowUs() - clip.startUs
        : 1000 * (context.getHost().getWallTimeMs() - clip.startWallMs);
  }
}
