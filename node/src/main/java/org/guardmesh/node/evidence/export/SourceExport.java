package org.guardmesh.node.evidence.export;

import static org.guardmesh.node.evidence.export.SourceUploads.TOLERANCE_US;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.crypto.Identity;
import org.jspecify.annotations.Nullable;

/** Exports one device's media, and says what the recording lacks of it. */
final class SourceExport {
  private final RecordingIndex index;
  private final MediaFilter filter;
  private final ExportSelection selection;
  private final Timeline timeline;
  private final SourceMedia source;
  private final SourceUploads uploads;

  SourceExport(RecordingIndex index, MediaFilter filter, Timeline timeline, SourceMedia source) {
    this.index = index;
    this.filter = filter;
    selection = filter.selection;
    this.timeline = timeline;
    this.source = source;
    uploads = index.getUploads(source.device);
  }

  void writeMedia(MediaWriter writer) throws IOException {
    source.mergeClips(this::addGap);
    source.discardedVideo.markGaps(this::addGap);
    source.discardedVoice.markGaps(this::addGap);
    List<Frame> speech = source.voice.listFrames();
    for (List<Frame> sequence :
        VideoSplitter.splitFrames(
            source.video.listFrames(),
            source.notes,
            uploads.getBacklogUs(),
            index.endUs,
            source.discardedVideo.omitExplainedGaps(this::addGap))) {
      markOmissions(sequence);
      for (List<Frame> part : splitAtExclusions(sequence)) {
        for (List<Frame> selected : selectVideo(part)) {
          writer.writeVideo(source.device, selected, selectVoice(speech));
        }
      }
    }
    for (List<Frame> transmission : VoiceSplitter.splitFrames(speech, this::addGap)) {
      markOmissions(transmission);
      List<Frame> selected = selectVoice(transmission);
      if (!selected.isEmpty()) {
        writer.writeVoice(source.device, selected);
      }
    }
    markMissingFootage();
  }

  private List<Frame> selectVoice(List<Frame> frames) {
    return frames.stream().filter(this::isSelected).toList();
  }

  /** A camera can stay on while its holder changes. */
  private void markOmissions(List<Frame> frames) {
    int startIndex = 0;
    for (int index = 1; index <= frames.size(); index++) {
      if (index == frames.size() || !isSameOmission(frames.get(startIndex), frames.get(index))) {
        markOmission(frames.subList(startIndex, index));
        startIndex = index;
      }
    }
  }

  private boolean isSameOmission(Frame first, Frame second) {
    return first.hasSameHolder(second)
        && Objects.equals(
            filter.findOmissionReason(source.device, first),
            filter.findOmissionReason(source.device, second));
  }

  private void markOmission(List<Frame> frames) {
    Frame first = frames.get(0);
    String reason = filter.findOmissionReason(source.device, first);
    if (reason != null && filter.isRelated(source.device, first)) {
      addGap(
          "omitted",
          first.timeUs(),
          frames.get(frames.size() - 1).timeUs(),
          first.holder(),
          reason);
    }
  }

  /**
   * Returns the parts of {@code sequence} that decode without an excluded frame. The frames between
   * an excluded one and the next keyframe get an {@code omitted} row.
   */
  private List<List<Frame>> splitAtExclusions(List<Frame> sequence) {
    List<List<Frame>> parts = new ArrayList<>();
    int startIndex = 0;
    for (int index = 0; index <= sequence.size(); index++) {
      if (index == sequence.size() || isExcluded(sequence.get(index))) {
        List<Frame> part = sequence.subList(startIndex, index);
        int keyframeIndex = (int) part.stream().takeWhile(frame -> !frame.isKeyframe()).count();
        if (keyframeIndex > 0) {
          addGap(
              "omitted",
              part.get(0).timeUs(),
              part.get(keyframeIndex - 1).timeUs(),
              part.get(0).holder(),
              "video that depends on another holder's frames; the option --device includes it");
        }
        if (keyframeIndex < part.size()) {
          parts.add(part.subList(keyframeIndex, part.size()));
        }
        startIndex = index + 1;
      }
    }
    return parts;
  }

  /** Returns whether {@code frame} is no part of the export, whatever its time. */
  private boolean isExcluded(Frame frame) {
    return !filter.isRelated(source.device, frame)
        || filter.findOmissionReason(source.device, frame) != null;
  }

  /** Returns each run of selected frames, from the keyframe that the first of them needs. */
  private List<List<Frame>> selectVideo(List<Frame> frames) {
    List<List<Frame>> runs = new ArrayList<>();
    int keyframeIndex = 0;
    int endIndex = 0;
    for (int frameIndex = 0; frameIndex < frames.size(); frameIndex++) {
      if (frames.get(frameIndex).isKeyframe()) {
        keyframeIndex = frameIndex;
      }
      if (isSelected(frames.get(frameIndex))) {
        if (runs.isEmpty() || keyframeIndex > endIndex) {
          runs.add(new ArrayList<>());
          endIndex = keyframeIndex;
        }
        runs.get(runs.size() - 1).addAll(frames.subList(endIndex, frameIndex + 1));
        endIndex = frameIndex + 1;
      }
    }
    return runs;
  }

  private boolean isSelected(Frame frame) {
    return !isExcluded(frame)
        && mayOverlapSelection(frame.bootId(), frame.timeUs(), frame.timeUs());
  }

  /** {@code startUs} and {@code endUs} are estimated times of the footage of {@code bootId}. */
  private boolean mayOverlapSelection(long bootId, long startUs, long endUs) {
    SourceUploads.Period undated = source.undatedPeriodsByBoot.get(bootId);
    SharedDelay delay = source.delaysByBoot.getOrDefault(bootId, SharedDelay.NONE);
    return selection.overlaps(
            (startUs + delay.estimateUs() - delay.maxUs()) / 1000,
            (endUs + delay.estimateUs()) / 1000)
        || (undated != null
            && selection.overlaps(undated.startUs() / 1000, undated.endUs() / 1000));
  }

  /** A row within a boot's clips has the uncertainty of their times, as their frames do. */
  private boolean isWithinSelectedBoot(long startUs, long endUs) {
    return source.estimatedPeriodsByBoot.entrySet().stream()
        .filter(boot -> boot.getValue().startUs() <= startUs && endUs <= boot.getValue().endUs())
        .anyMatch(boot -> mayOverlapSelection(boot.getKey(), startUs, endUs));
  }

  private void markMissingFootage() {
    List<SourceUploads.MissingFootage> missing = new ArrayList<>();
    for (SourceUploads.MissingFootage footage : uploads.listMissingFootage(index)) {
      String relevance = describeRelevance(footage);
      if (relevance != null) {
        missing.add(footage);
        addGap(
            footage.isPending() ? Timeline.PENDING : Timeline.GAP,
            footage.startUs(),
            footage.endUs(),
            index.findHolder(source.device, footage.endUs() / 1000),
            footage.formatDetail() + relevance);
      }
    }
    for (Track track : List.of(source.video, source.voice)) {
      for (List<Frame> block : track.listLiveBlocks()) {
        markUnconfirmedFrames(
            block.stream()
                .filter(
                    frame ->
                        frame.runId() == Frame.LIVE
                            && missing.stream()
                                .noneMatch(
                                    footage ->
                                        frame.timeUs() >= footage.startUs() - TOLERANCE_US
                                            && frame.timeUs() <= footage.endUs() + TOLERANCE_US))
                .toList());
      }
    }
  }

  /** Returns the suffix of the row for {@code footage}, or null if it has no selected media. */
  private @Nullable String describeRelevance(SourceUploads.MissingFootage footage) {
    if (selection.includesDevice(source.device)) {
      return "";
    }
    if (filter.coversAllDevices() && uploads.backlogs.mayHaveEmergencySpeech(footage.isPending())) {
      return "; they may have speech on the emergency channel";
    }
    return footage.isPending()
            && !filter.staffId.isEmpty()
            && index.mayHaveHeld(
                source.device, filter.staffId, footage.startUs() / 1000, footage.endUs() / 1000)
        ? "; the alert's author may have held the device"
        : null;
  }

  /** Marks live frames whose clip the source has neither uploaded nor reported. */
  private void markUnconfirmedFrames(List<Frame> frames) {
    if (!frames.isEmpty()) {
      long endUs = frames.get(frames.size() - 1).timeUs();
      boolean isPending = uploads.mayStillUpload(endUs);
      addGap(
          isPending ? Timeline.PENDING : Timeline.GAP,
          frames.get(0).timeUs(),
          endUs,
          frames.get(0).holder(),
          SourceUploads.describeLiveCopy(isPending));
    }
  }

  private void addGap(
      String event, long startUs, long endUs, @Nullable Identity holder, String detail) {
    long startMs = startUs / 1000;
    long endMs = endUs / 1000;
    if (selection.overlaps(startMs, endMs) || isWithinSelectedBoot(startUs, endUs)) {
      timeline.addRow(
          Timeline.Row.createNote(startMs, endMs, event, source.device, holder, detail));
    }
  }
}
