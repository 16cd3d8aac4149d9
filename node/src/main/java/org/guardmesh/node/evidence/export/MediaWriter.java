package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.evidence.RecordReader;
import org.guardmesh.node.storage.DataDirectory;
import org.jspecify.annotations.Nullable;

/** Writes an export's media files, and lists each in the timeline. */
final class MediaWriter {
  /** What must stay the same throughout one video file, beside the holder. */
  private record VideoFormat(String label, VideoCodec.@Nullable Size size) {}

  private final Path outputDirectory;
  private final RecordReader reader;

  private final Timeline timeline;
  private final long reserveBytes;

  /** Writing fails rather than leave less than {@code reserveBytes} free. */
  MediaWriter(Path outputDirectory, RecordReader reader, Timeline timeline, long reserveBytes) {

    this.outputDirectory = outputDirectory.toAbsolutePath();
    this.reader = reader;
    this.timeline = timeline;
    this.reserveBytes = reserveBytes;
  }

  /**
   * Writes {@code frames}, which start with a keyframe, together with the {@code speech} of their
   * time.
   */
  void writeVideo(int device, List<Frame> frames, List<Frame> speech) throws IOException {
    int startIndex = 0;
    VideoFormat format = readFormat(frames.get(0));
    for (int index = 1; index < frames.size(); index++) {
      Frame frame = frames.get(index);
      if (!frame.isKeyframe()) {
        continue;
      }
      VideoFormat next = readFormat(frame);
      if (!next.equals(format) || !frame.hasSameHolder(frames.get(startIndex))) {
        writeVideoFile(device, format, frames.subList(startIndex, index), speech);
        startIndex = index;
        format = next;
      }
    }
    writeVideoFile(device, format, frames.subList(startIndex, frames.size()), speech);
  }

  private VideoFormat readFormat(Frame keyframe) throws IOException {
    return new VideoFormat(
        keyframe.label(), VideoCodec.fromLabel(keyframe.label()).findSize(readPayload(keyframe)));
  }

  private void writeVideoFile(
      int device, VideoFormat format, List<Frame> frames, List<Frame> speech) throws IOException {
    VideoCodec codec = VideoCodec.fromLabel(format.label);
    Identity holder = frames.get(0).holder();
    long startUs = frames.get(0).timeUs();
    long endUs = frames.get(frames.size() - 1).timeUs();
    String detail = frames.size() + " frames, " + format.label;
    markHandovers(device, frames);
    if (format.size == null) {
      try (IvfFile file =
          new IvfFile(
              addFile(startUs, endUs, Timeline.VIDEO, device, holder, "", detail, "ivf"), codec)) {
        writeFrames(file, frames, startUs, null);
      }
      return;
    }
    List<Frame> sound =
        speech.stream()
            .filter(frame -> !frame.isConcurrentSpeech())
            .filter(
                frame ->
                    frame.timeUs() >= startUs - VoiceSplitter.MAX_SILENCE_US
                        && frame.timeUs() <= endUs + VoiceSplitter.MAX_SILENCE_US)
            .filter(
                frame ->
                    (frame.timeUs() >= startUs && frame.timeUs() <= endUs)
                        || frame.hasSameHolder(frames.get(0)))
            .toList();
    long originUs = sound.isEmpty() ? startUs : Math.min(startUs, sound.get(0).timeUs());
    Path path =
        addFile(
            originUs,
            endUs,
            Timeline.VIDEO,
            device,
            holder,
            "",
            sound.isEmpty() ? detail : detail + ", with sound",
            codec == VideoCodec.H264 ? "mkv" : "webm");
    try (MatroskaFile file =
        new MatroskaFile(
            path,
            new MatroskaFile.VideoTrack(codec, format.size, readPayload(frames.get(0))),
            !sound.isEmpty())) {
      OpusTrack audio = new OpusTrack(file, reader, sound, originUs);
      writeFrames(file, frames, originUs, audio);
      audio.writeUntil(Long.MAX_VALUE);
    }
  }

  /** A file cannot end before a keyframe, so a row names each later holder of its frames. */
  private void markHandovers(int device, List<Frame> frames) {
    int endIndex = frames.size();
    for (int index = endIndex - 1; index > 0; index--) {
      Frame frame = frames.get(index);
      if (!frame.hasSameHolder(frames.get(index - 1))) {
        timeline.addRow(
            Timeline.Row.createNote(
                frame.timeUs() / 1000,
                frames.get(endIndex - 1).timeUs() / 1000,
                "handover",
                device,
                frame.holder(),
                (endIndex - index) + " frames of this holder are in the previous holder's file"));
        endIndex = index;
      }
    }
  }

  private void writeFrames(
      VideoFile file, List<Frame> frames, long originUs, @Nullable OpusTrack audio)
      throws IOException {
    long timeMs = -1;
    for (Frame frame : frames) {
      if (audio != null) {
        audio.writeUntil(frame.timeUs());
      }
      if (frame.isKeyframe()) {
        checkFreeSpace(outputDirectory, reserveBytes);
      }
      timeMs = Math.max(timeMs + 1, (frame.timeUs() - originUs) / 1000);
      file.addVideoFrame(timeMs, frame.isKeyframe(), readPayload(frame));
    }
  }

  void writeVoice(int device, List<Frame> frames) throws IOException {
    Frame first = frames.get(0);
    Path path =
        addFile(
            first.timeUs(),
            frames.get(frames.size() - 1).timeUs(),
            Timeline.VOICE,
            device,
            first.holder(),
            first.label(),
            frames.size() + " frames, opus",
            "webm");
    try (MatroskaFile file = new MatroskaFile(path, null, true)) {
      new OpusTrack(file, reader, frames, first.timeUs()).writeUntil(Long.MAX_VALUE);
    }
  }

  /** Writes the photo at {@code address}, which belongs to the timeline's row {@code alert}. */
  void writePhoto(Timeline.Row alert, long address) throws IOException {
    String fileName =
        timeline.allocateFileName(alert.startMs(), Timeline.PHOTO, alert.device(), "jpg");
    Path path =
        addFile(
            new Timeline.Row(
                alert.startMs(),
                alert.endMs(),
                Timeline.PHOTO,
                alert.device(),
                alert.holder(),
                alert.subject(),
                "",
                fileName,
                ""));
    Files.write(path, reader.readRecord(address).payload());
  }

  private Path addFile(
      long startUs,
      long endUs,
      String event,
      int device,
      @Nullable Identity holder,
      String subject,
      String detail,
      String extension)
      throws IOException {
    long startMs = startUs / 1000;
    String fileName = timeline.allocateFileName(startMs, event, device, extension);
    return addFile(
        new Timeline.Row(
            startMs,
            startMs + (endUs - startUs) / 1000,
            event,
            device,
            holder,
            subject,
            detail,
            fileName,
            ""));
  }

  /**
   * The directory is created with the first file, so that an empty selection leaves none behind.
   */
  private Path addFile(Timeline.Row row) throws IOException {
    DataDirectory.createDirectory(outputDirectory);
    checkFreeSpace(outputDirectory, reserveBytes);
    timeline.addRow(row);
    return outputDirectory.resolve(row.file());
  }

  static void checkFreeSpace(Path directory, long requiredBytes) throws IOException {
    if (directory.toFile().getUsableSpace() < requiredBytes) {
      throw new IOException(
          directory
              + " has too little free space; export to another disk with 'guardmesh incident export'");
    }
  }

  private byte[] readPayload(Frame frame) throws IOException {
    return reader.readRecord(frame.address()).payload();
  }
}
