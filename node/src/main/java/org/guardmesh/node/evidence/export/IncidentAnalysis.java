package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.guardmesh.node.evidence.RecordedAlert;
import org.guardmesh.node.evidence.export.AlertSelector.DatedAlert;
import org.guardmesh.node.evidence.export.EventSummary.Device;
import org.guardmesh.node.evidence.export.EventSummary.Incident;
import org.guardmesh.node.evidence.export.EventSummary.PictureState;
import org.guardmesh.node.evidence.export.EventSummary.RecorderGap;
import org.guardmesh.node.evidence.export.EventSummary.Reply;
import org.guardmesh.node.evidence.export.EventSummary.WaitKind;
import org.jspecify.annotations.Nullable;

/** Relates each alert of a recording to its replies and to its author's live video. */
final class IncidentAnalysis {
  /** The first live frame of a camera during an incident. */
  private record Picture(HolderPeriod camera, long timeMs) {}

  /** An incident's alert and end, with the periods in which its author held each device. */
  record IncidentScope(DatedAlert dated, long endMs, List<HolderPeriod> cameras) {}

  private final RecordingIndex index;
  private final List<RecorderGap> gaps;

  /** From newest to oldest. */
  private final List<DatedAlert> alerts = new ArrayList<>();

  /** The first reply of each kind to each alert, by the kind and the alert's ID. */
  private final Map<List<String>, DatedAlert> replies = new HashMap<>();

  IncidentAnalysis(RecordingIndex index, List<DatedAlert> entries, List<RecorderGap> gaps) {
    this.index = index;
    this.gaps = gaps;
    for (DatedAlert entry : entries) {
      if (entry.alert().kind().equals("alert")) {
        alerts.add(entry);
      } else {
        replies.merge(
            List.of(entry.alert().kind(), entry.alert().subject()),
            entry,
            (first, next) -> next.latestMs() < first.latestMs() ? next : first);
      }
    }
    alerts.sort(Comparator.comparingLong(DatedAlert::earliestMs));
    Collections.reverse(alerts);
  }

  static Device getAuthor(RecordingIndex index, DatedAlert dated) {
    return new Device(dated.alert().sender(), index.findAuthor(dated.alert()));
  }

  /**
   * Returns whether {@code dated} is an alert that may have been raised, or arrived, in {@code
   * period}.
   */
  static boolean isRaisedIn(ExportSelection period, DatedAlert dated) {
    return dated.alert().kind().equals("alert")
        && period.overlaps(dated.earliestMs(), dated.receivedMs());
  }

  /**
   * Returns the incidents that were raised in {@code period}. One ends at its resolution, or at the
   * latest time of its author's next alert of at least its urgency.
   */
  List<IncidentScope> listIncidents(ExportSelection period) {
    List<IncidentScope> incidents = new ArrayList<>();
    Map<Integer, Long> nextAlertsMs = new HashMap<>();
    Map<Integer, Long> nextEmergenciesMs = new HashMap<>();
    Map<String, Long> nextAlertsMsByStaffId = new HashMap<>();
    Map<String, Long> nextEmergenciesMsByStaffId = new HashMap<>();
    for (DatedAlert dated : alerts) {
      RecordedAlert alert = dated.alert();
      String staffId = MediaFilter.getStaffId(alert.author());
      if (isRaisedIn(period, dated)) {
        DatedAlert resolution = replies.get(List.of("resolve", alert.id()));
        long endMs = resolution == null ? index.getEndMs() : resolution.latestMs();
        if (!alert.isEmergency()) {
          endMs = Math.min(endMs, nextAlertsMs.getOrDefault(alert.sender(), index.getEndMs()));
          endMs = Math.min(endMs, nextAlertsMsByStaffId.getOrDefault(staffId, endMs));
          endMs = Math.min(endMs, dated.latestMs() + AlertSelector.MAX_ROUTINE_DURATION_MS);
        } else if (resolution == null) {
          endMs =
              staffId.isEmpty()
                  ? nextEmergenciesMs.getOrDefault(alert.sender(), endMs)
                  : nextEmergenciesMsByStaffId.getOrDefault(staffId, endMs);
        }
        incidents.add(new IncidentScope(dated, endMs, listCameras(dated, endMs)));
      }
      nextAlertsMs.put(alert.sender(), dated.latestMs());
      if (!staffId.isEmpty()) {
        nextAlertsMsByStaffId.put(staffId, dated.latestMs());
      }
      if (alert.isEmergency()) {
        nextEmergenciesMs.put(alert.sender(), dated.latestMs());
        nextEmergenciesMsByStaffId.put(staffId, dated.latestMs());
      }
    }
    Collections.reverse(incidents);
    return incidents;
  }

  Incident createIncident(IncidentScope scope, long wallOffsetMs) {
    DatedAlert dated = scope.dated();
    long endMs = scope.endMs();
    RecordedAlert alert = dated.alert();
    long raisedMs = dated.earliestMs();
    List<HolderPeriod> cameras = scope.cameras();
    Picture picture = findPicture(cameras, dated, endMs);
    Reply acknowledgement = findReply("acknowledge", dated);
    Reply resolution = findReply("resolve", dated);
    long raisedUncertaintyMs = dated.latestMs() - raisedMs;
    return new Incident(
        alert.id(),
        alert.isEmergency(),
        alert.type(),
        alert.text(),
        getAuthor(index, dated),
        alert.position(),
        raisedMs + wallOffsetMs,
        raisedUncertaintyMs,
        Stream.of(acknowledgement, resolution)
            .filter(Objects::nonNull)
            .mapToLong(Reply::uncertaintyMs)
            .reduce(raisedUncertaintyMs, Math::max),
        dated.receivedMs() - raisedMs,
        picture != null ? PictureState.SHOWN : explainMissingPicture(dated, cameras, endMs),
        picture == null ? null : picture.timeMs() - raisedMs,
        picture == null ? 0 : measureFrozenMs(cameras, picture.timeMs(), endMs),
        acknowledgement,
        resolution);
  }

  private FeedHistory getFeed(int device) {
    return index.feedsBySource.getOrDefault(device, new FeedHistory());
  }

  /** Returns the sender until its next holder, and each later period of its author anywhere. */
  private List<HolderPeriod> listCameras(DatedAlert dated, long endMs) {
    int sender = dated.alert().sender();
    String staffId = MediaFilter.getStaffId(dated.alert().author());
    long handoverMs =
        staffId.isEmpty()
            ? Long.MAX_VALUE
            : index.findNextHolderMs(sender, staffId, dated.receivedMs());
    List<HolderPeriod> cameras = new ArrayList<>();
    cameras.add(new HolderPeriod(sender, dated.earliestMs(), handoverMs));
    for (int device : listHeldDevices(dated, endMs)) {
      cameras.addAll(
          index.listHolderPeriods(
              device, staffId, device == sender ? handoverMs : dated.latestMs()));
    }
    return cameras;
  }

  /** Returns the devices that a signed-in author may have held from the alert to {@code endMs}. */
  private List<Integer> listHeldDevices(DatedAlert dated, long endMs) {
    String staffId = MediaFilter.getStaffId(dated.alert().author());
    return staffId.isEmpty()
        ? List.of()
        : index.listHeldDevices(
            staffId, new ExportSelection(dated.latestMs(), endMs, Set.of(), null));
  }

  /** A picture from before the latest time at which the alert may have been raised is not its. */
  private @Nullable Picture findPicture(List<HolderPeriod> cameras, DatedAlert dated, long endMs) {
    Picture first = null;
    for (HolderPeriod camera : cameras) {
      for (Map.Entry<Long, Long> picture : getFeed(camera.device()).getPicturesUs().entrySet()) {
        long startMs = picture.getKey() / 1000;
        long lastMs = picture.getValue() / 1000;
        long timeMs = Math.max(camera.getStartMs(startMs), dated.earliestMs());
        if (camera.getStartMs(startMs) <= endMs
            && lastMs >= dated.latestMs()
            && camera.overlaps(startMs, lastMs)
            && (first == null || timeMs < first.timeMs())) {
          first = new Picture(camera, timeMs);
        }
      }
    }
    return first;
  }

  /** Returns the time from {@code fromMs} to {@code toMs} with a frozen camera and no live one. */
  private long measureFrozenMs(List<HolderPeriod> cameras, long fromMs, long toMs) {
    TreeMap<Long, Long> endsByStartMs = new TreeMap<>();
    for (HolderPeriod camera : cameras) {
      getFeed(camera.device())
          .getPicturesUs()
          .forEach((startUs, endUs) -> addInterval(endsByStartMs, camera, startUs, endUs));
    }
    long liveMs = measureUnionMs(endsByStartMs, fromMs, toMs);
    for (HolderPeriod camera : cameras) {
      for (FeedHistory.Wait wait : getFeed(camera.device()).getWaits()) {
        if (wait.kind() != WaitKind.NOT_WATCHED) {
          addInterval(endsByStartMs, camera, wait.startUs(), wait.endUs());
        }
      }
    }
    return measureUnionMs(endsByStartMs, fromMs, toMs) - liveMs;
  }

  /** Adds the part from {@code startUs} to {@code endUs} that lies in {@code camera}'s period. */
  private static void addInterval(
      SortedMap<Long, Long> endsByStartMs, HolderPeriod camera, long startUs, long endUs) {
    endsByStartMs.merge(
        Math.max(camera.fromMs(), startUs / 1000),
        Math.min(camera.toMs(), endUs / 1000),
        Math::max);
  }

  static long measureUnionMs(SortedMap<Long, Long> endsByStartMs, long fromMs, long toMs) {
    long totalMs = 0;
    long countedUntilMs = fromMs;
    for (Map.Entry<Long, Long> interval : endsByStartMs.entrySet()) {
      long endMs = Math.min(toMs, interval.getValue());
      totalMs += Math.max(0, endMs - Math.max(countedUntilMs, interval.getKey()));
      countedUntilMs = Math.max(countedUntilMs, endMs);
    }
    return totalMs;
  }

  private long getOverlapMs(long startUs, long endUs, long fromMs, long toMs) {
    return Math.max(0, Math.min(toMs, endUs / 1000) - Math.max(fromMs, startUs / 1000));
  }

  private PictureState explainMissingPicture(
      DatedAlert dated, List<HolderPeriod> cameras, long endMs) {
    long raisedMs = dated.earliestMs();
    List<FeedHistory.Wait> waits = new ArrayList<>();
    for (HolderPeriod camera : cameras) {
      getFeed(camera.device()).getWaits().stream()
          .filter(wait -> getOverlapMs(wait.startUs(), wait.endUs(), raisedMs, endMs) > 0)
          .filter(wait -> camera.overlaps(wait.startUs() / 1000, wait.endUs() / 1000))
          .forEach(waits::add);
    }
    if (!waits.isEmpty()) {
      return waits.stream().allMatch(wait -> wait.kind() == WaitKind.NOT_WATCHED)
          ? PictureState.NOT_WATCHED
          : PictureState.NOT_DELIVERED;
    } else if (gaps.stream().anyMatch(gap -> gap.startMs() < endMs && gap.endMs() > raisedMs)) {
      return PictureState.UNKNOWN;
    }
    if (Stream.concat(Stream.of(dated.alert().sender()), listHeldDevices(dated, endMs).stream())
            .anyMatch(device -> hasUploadedVideo(device, dated, endMs))
        || cameras.stream().anyMatch(camera -> hasMissingFootage(camera, dated, endMs))) {
      return PictureState.FOOTAGE_ONLY;
    }
    return index.history.mayLackUploadsFrom(raisedMs) ? PictureState.UNKNOWN : PictureState.NONE;
  }

  /** A clip names its holder. An undated one counts in the whole period in which it may lie. */
  private boolean hasUploadedVideo(int device, DatedAlert dated, long endMs) {
    String staffId = MediaFilter.getStaffId(dated.alert().author());
    SourceUploads uploads = index.getUploads(device);
    for (SourceUploads.Clip clip : uploads.getClips()) {
      String holderId = MediaFilter.getStaffId(clip.content().holder());
      boolean isUnattributed =
          device == dated.alert().sender() && (staffId.isEmpty() || holderId.isEmpty());
      if (clip.hasVideo() && (isUnattributed || holderId.equals(staffId))) {
        SourceUploads.Period possible = clip.isTimeExact() ? null : uploads.getPossiblePeriod(clip);
        if (getOverlapMs(clip.startUs(), clip.endUs(), dated.earliestMs(), endMs) > 0
            || (possible != null
                && getOverlapMs(possible.startUs(), possible.endUs(), dated.earliestMs(), endMs)
                    > 0)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Missing footage names no holder, so it counts only in the period of {@code camera}. */
  private boolean hasMissingFootage(HolderPeriod camera, DatedAlert dated, long endMs) {
    long fromMs = Math.max(dated.earliestMs(), camera.fromMs());
    long toMs = Math.min(endMs, camera.toMs());
    return index.getUploads(camera.device()).listMissingFootage(index).stream()
        .anyMatch(clips -> getOverlapMs(clips.startUs(), clips.endUs(), fromMs, toMs) > 0);
  }

  private @Nullable Reply findReply(String kind, DatedAlert dated) {
    DatedAlert reply = replies.get(List.of(kind, dated.alert().id()));
    if (reply == null) {
      return null;
    }
    long longestMs = Math.max(0, reply.latestMs() - dated.earliestMs());
    long shortestMs = Math.max(0, reply.earliestMs() - dated.latestMs());
    return new Reply(
        getAuthor(index, reply), reply.alert().text(), longestMs, longestMs - shortestMs);
  }
}
