package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.node.evidence.EvidenceRecord;
import org.guardmesh.node.evidence.Recorder;
import org.guardmesh.node.evidence.export.EventSummary.WaitKind;
import org.jspecify.annotations.Nullable;

/** When one camera's live picture reached the recorder, and when it waited, in recording time. */
final class FeedHistory {
  /** As in the simulator's report, a first picture within this time is no interruption. */
  private static final long MAX_JOIN_US = 1_000_000;

  /**
   * A time without a picture.
   *
   * @param isEndKnown false if the recorder lost the feed or stopped before the wait ended
   * @param reasons the refusals, in order of their first occurrence
   */
  record Wait(WaitKind kind, long startUs, long endUs, boolean isEndKnown, List<String> reasons) {}

  private final List<Wait> waits = new ArrayList<>();

  /** The end of each time with a picture, by its start. */
  private final TreeMap<Long, Long> picturesUs = new TreeMap<>();

  private final Set<String> reasons = new LinkedHashSet<>();

  /** What the time since {@link #waitStartUs} is if it lasts, or null while no feed is expected. */
  private @Nullable WaitKind kind;

  private long waitStartUs;
  private long pictureStartUs;
  private long lastFrameUs;
  private long lastFrameNumber;

  /** The freeze during which the feed expired. The next frame may show that it lasted longer. */
  private @Nullable Wait expiredFreeze;

  /** The times between two pictures in which the feed had ended, by a stop or a stall. */
  private final List<SourceUploads.Period> pauses = new ArrayList<>();

  private boolean hasEndedSincePicture;

  /** Turns each pause into a freeze if {@code uploads} show that the camera was on. */
  void markStalls(SourceUploads uploads) {
    for (SourceUploads.Period pause : pauses) {
      if (uploads.wasCameraOn(pause.startUs(), pause.endUs())) {
        Set<String> pauseReasons = new LinkedHashSet<>();
        List<Wait> covered =
            waits.stream()
                .filter(wait -> wait.startUs >= pause.startUs() && wait.endUs <= pause.endUs())
                .toList();
        if (covered.stream().noneMatch(wait -> wait.kind == WaitKind.NOT_WATCHED)) {
          covered.forEach(wait -> pauseReasons.addAll(wait.reasons));
          waits.removeAll(covered);
          waits.add(
              new Wait(
                  WaitKind.FREEZE,
                  pause.startUs(),
                  pause.endUs(),
                  true,
                  List.copyOf(pauseReasons)));
        }
      }
    }
  }

  List<Wait> getWaits() {
    return waits;
  }

  NavigableMap<Long, Long> getPicturesUs() {
    return picturesUs;
  }

  void addRecord(EvidenceRecord record, long timeUs) {
    switch (record.type()) {
      case WATCH -> {
        if (kind == null || kind == WaitKind.NOT_WATCHED) {
          startWait(WaitKind.JOIN, timeUs);
        }
      }
      case NO_VIDEO -> addRefusal(record.texts().get(0), timeUs);
      case FEED_END -> endFeed(timeUs);
      case PICTURE -> addPicture(record.number(), timeUs);
      case VIDEO -> {
        addPicture(record.number(), timeUs);
        lastFrameNumber = record.number();
      }
      default -> throw new IllegalArgumentException(record.type() + " is not about a feed");
    }
  }

  private void addRefusal(String reason, long timeUs) {
    if (reason.equals("not_publishing")) {
      endFeed(timeUs);
      return;
    }
    if (reason.equals(Recorder.FEED_LIMIT_REASON)) {
      startWait(WaitKind.NOT_WATCHED, timeUs);
    } else if (kind == null || kind == WaitKind.NOT_WATCHED) {
      startWait(WaitKind.JOIN, timeUs);
    }
    reasons.add(reason);
  }

  /** A feed also expires when its source is cut off, and then the wait's end is unknown. */
  private void endFeed(long timeUs) {
    hasEndedSincePicture |= kind == WaitKind.FREEZE;
    Wait ended = endWait(timeUs, !reasons.contains("unreachable"));
    if (ended != null && ended.kind == WaitKind.FREEZE && !ended.isEndKnown) {
      expiredFreeze = ended;
    }
  }

  /** Ends the observation, because the recorder stopped or the recording ends. */
  void stopObserving(long timeUs) {
    endWait(timeUs, false);
    hasEndedSincePicture = false;
    expiredFreeze = null;
  }

  private void startWait(WaitKind newKind, long timeUs) {
    endWait(timeUs, true);
    kind = newKind;
    waitStartUs = timeUs;
  }

  /** Silence after the last frame is the camera's stop, unless the recorder was refused. */
  private @Nullable Wait endWait(long timeUs, boolean isEndKnown) {
    Wait ended = kind == WaitKind.FREEZE && reasons.isEmpty() ? null : addWait(timeUs, isEndKnown);
    kind = null;
    reasons.clear();
    return ended;
  }

  private @Nullable Wait addWait(long endUs, boolean isEndKnown) {
    long limitUs = kind == WaitKind.FREEZE ? Recorder.MAX_FRAME_INTERVAL_US : MAX_JOIN_US;
    if (kind == null || endUs - waitStartUs <= limitUs) {
      return null;
    }
    Wait added = new Wait(kind, waitStartUs, endUs, isEndKnown, List.copyOf(reasons));
    waits.add(added);
    return added;
  }

  /** A frame has its capture time, which precedes the arrival that a picture record gives. */
  private void addPicture(long frameNumber, long frameUs) {
    long timeUs = kind == null ? frameUs : Math.max(frameUs, waitStartUs);
    if (hasEndedSincePicture && timeUs - lastFrameUs > Recorder.MAX_FRAME_INTERVAL_US) {
      pauses.add(new SourceUploads.Period(lastFrameUs, timeUs));
    }
    hasEndedSincePicture = false;
    if (expiredFreeze != null
        && VideoSplitter.isSameCapture(frameNumber - lastFrameNumber, timeUs - lastFrameUs)) {
      waits.subList(waits.lastIndexOf(expiredFreeze), waits.size()).clear();
      kind = WaitKind.FREEZE;
      waitStartUs = expiredFreeze.startUs;
      List<String> laterReasons = List.copyOf(reasons);
      reasons.clear();
      reasons.addAll(expiredFreeze.reasons);
      reasons.addAll(laterReasons);
    }
    expiredFreeze = null;
    if (addWait(timeUs, true) != null || kind != WaitKind.FREEZE) {
      pictureStartUs = timeUs;
    }
    picturesUs.put(pictureStartUs, timeUs);
    reasons.clear();
    kind = WaitKind.FREEZE;
    waitStartUs = timeUs;
    lastFrameUs = timeUs;
  }
}
