package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

/** Relates each alert of a recording to its replies and to its sender's live video. */
final class IncidentAnalysis {
  /** The recorder looks for changes of holder every 2 s. */
  private static final long HOLDER_DELAY_MS = 2500;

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
   * Returns the incidents that were raised in {@code period}. One ends at its resolution, or at its
   * sender's next alert of at least its urgency.
   */
  List<Incident> listIncidents(ExportSelection period) {
    List<Incident> incidents = new ArrayList<>();
    Map<Integer, Long> nextAlertsMs = new HashMap<>();
    Map<Integer, Long> nextEmergenciesMs = new HashMap<>();
    Map<String, Long> nextEmergenciesMsByStaffId = new HashMap<>();
    for (DatedAlert dated : alerts) {
      RecordedAlert alert = dated.alert();
      String staffId = MediaFilter.getStaffId(alert.author());
      if (period.overlaps(dated.earliestMs(), dated.receivedMs())) {
        DatedAlert resolution = replies.get(List.of("resolve", alert.id()));
        long endMs =
            resolution != null && alert.isEmergency()
                ? resolution.latestMs()
                : Math.min(
                    resolution == null ? Long.MAX_VALUE : resolution.latestMs(),
                    (alert.isEmergency() ? nextEmergenciesMs : nextAlertsMs)
                        .getOrDefault(alert.sender(), index.getEndMs()));
        if (!alert.isEmergency()) {
          endMs = Math.min(endMs, dated.latestMs() + AlertSelector.MAX_ROUTINE_DURATION_MS);
        } else if (resolution == null && !staffId.isEmpty()) {
          endMs = Math.min(endMs, nextEmergenciesMsByStaffId.getOrDefault(staffId, endMs));
        }
        incidents.add(createIncident(dated, endMs, index.clock.getWallOffsetMs(period.toMs())));
      }
      nextAlertsMs.put(alert.sender(), dated.earliestMs());
      if (alert.isEmergency()) {
        nextEmergenciesMs.put(alert.sender(), dated.earliestMs());
        nextEmergenciesMsByStaffId.put(staffId, dated.earliestMs());
      }
    }
    Collections.reverse(incidents);
    return incidents;
  }

  private Incident createIncident(DatedAlert dated, long endMs, long wallOffsetMs) {
    RecordedAlert alert = dated.alert();
    long raisedMs = dated.earliestMs();
    int camera = selectCamera(dated, endMs);
    FeedHistory feed = getFeed(camera);
    Long pictureMs = findPictureMs(feed, dated, endMs);
    List<FeedHistory.Wait> waits =
        feed.getWaits().stream()
            .filter(wait -> getOverlapMs(wait.startUs(), wait.endUs(), raisedMs, endMs) > 0)
            .toList();
    long frozenMs =
        pictureMs == null
            ? 0
            : waits.stream()
                .filter(wait -> wait.kind() != WaitKind.NOT_WATCHED)
                .mapToLong(wait -> getOverlapMs(wait.startUs(), wait.endUs(), pictureMs, endMs))
                .sum();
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
        pictureMs != null ? PictureState.SHOWN : explainMissingPicture(dated, camera, endMs, waits),
        pictureMs == null ? null : pictureMs - raisedMs,
        frozenMs,
        acknowledgement,
        resolution);
  }

  private FeedHistory getFeed(int device) {
    return index.feedsBySource.getOrDefault(device, new FeedHistory());
  }

  /** Returns the sender, or without its picture a spare on which an emergency's author filmed. */
  private int selectCamera(DatedAlert dated, long endMs) {
    RecordedAlert alert = dated.alert();
    String staffId = MediaFilter.getStaffId(alert.author());
    if (!alert.isEmergency()
        || staffId.isEmpty()
        || findPictureMs(getFeed(alert.sender()), dated, endMs) != null) {
      return alert.sender();
    }
    ExportSelection period = new ExportSelection(dated.latestMs(), endMs, Set.of(), null);
    return index.listHeldDevices(staffId, period).stream()
        .filter(device -> device != alert.sender() && hasFilmed(device, dated, endMs))
        .findFirst()
        .orElse(alert.sender());
  }

  /** Returns whether the alert's author has a live picture or footage on {@code device}. */
  private boolean hasFilmed(int device, DatedAlert dated, long endMs) {
    String staffId = MediaFilter.getStaffId(dated.alert().author());
    Long pictureMs = findPictureMs(getFeed(device), dated, endMs);
    if (pictureMs != null) {
      return staffId.equals(
          MediaFilter.getStaffId(index.findHolder(device, pictureMs + HOLDER_DELAY_MS)));
    }
    return index.getUploads(device).getClips().stream()
        .anyMatch(
            clip ->
                clip.hasVideo()
                    && staffId.equals(MediaFilter.getStaffId(clip.content().holder()))
                    && getOverlapMs(clip.startUs(), clip.endUs(), dated.latestMs(), endMs) > 0);
  }

  /** A picture from before the latest time at which the alert may have been raised is not its. */
  private @Nullable Long findPictureMs(FeedHistory feed, DatedAlert dated, long endMs) {
    for (Map.Entry<Long, Long> picture : feed.getPicturesUs().entrySet()) {
      long startMs = picture.getKey() / 1000;
      if (startMs <= endMs && picture.getValue() / 1000 >= dated.latestMs()) {
        return Math.max(startMs, dated.earliestMs());
      }
    }
    return null;
  }

  private long getOverlapMs(long startUs, long endUs, long fromMs, long toMs) {
    return Math.max(0, Math.min(toMs, endUs / 1000) - Math.max(fromMs, startUs / 1000));
  }

  private PictureState explainMissingPicture(
      DatedAlert dated, int camera, long endMs, List<FeedHistory.Wait> waits) {
    long raisedMs = dated.earliestMs();
    if (!waits.isEmpty()) {
      return waits.stream().allMatch(wait -> wait.kind() == WaitKind.NOT_WATCHED)
          ? PictureState.NOT_WATCHED
          : PictureState.NOT_DELIVERED;
    } else if (gaps.stream().anyMatch(gap -> gap.startMs() < endMs && gap.endMs() > raisedMs)) {
      return PictureState.UNKNOWN;
    }
    SourceUploads uploads = index.getUploads(camera);
    boolean hasFootage =
        Stream.concat(
                uploads.getClips().stream()
                    .filter(SourceUploads.Clip::hasVideo)
                    .map(clip -> getOverlapMs(clip.startUs(), clip.endUs(), raisedMs, endMs)),
                uploads.listMissingFootage(index).stream()
                    .map(clips -> getOverlapMs(clips.startUs(), clips.endUs(), raisedMs, endMs)))
            .anyMatch(overlapMs -> overlapMs > 0);
    return hasFootage ? PictureState.FOOTAGE_ONLY : PictureState.NONE;
  }

  private @Nullable Reply findReply(String kind, DatedAlert dated) {
    DatedAlert reply = replies.get(List.of(kind, dated.alert().id()));
    if (reply == null) {
      return null;
    }
    long longestMs = Math.max(0, reply.latestMs() - dated.earliestMs());
    long shortestMs = Math.max(0, reply.earliestMs() - dated.latestMs());
    return new Reply(getAuthor(index, reply), longestMs, longestMs - shortestMs);
  }
}
