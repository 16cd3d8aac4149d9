package org.guardmesh.lab.client;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.lab.scenario.Seeds;

/**
 * Pseudo-random payloads with the frame sizes of a real 720p VP8 encode. A payload derives from the
 * seed and the frame's metadata, so a receiver verifies both.
 */
public final class TraceMedia implements ScriptedMedia {
  private static final int SPEECH_BYTES = 80;

  /** One frame of the trace, and the size that it has when it is encoded as a keyframe. */
  private record Row(int layer, int bytes, int keyframeBytes) {}

  private static final List<Row> ROWS = readRows();

  private final long seed;

  public TraceMedia(long seed) {
    this.seed = seed;
  }

  @Override
  public String getCodec() {
    return "synthetic";
  }

  @Override
  public Encoder openEncoder(int source, long firstNumber) {
    return new TraceEncoder(
        source,
        Seeds.createRandom(seed, Seeds.Stream.CAMERA, source, firstNumber).nextInt(ROWS.size()));
  }

  @Override
  public boolean isIntact(int source, VideoFrame frame) {
    int byteCount = frame.payload().length;
    return byteCount > 0
        && Arrays.equals(
            frame.payload(),
            createPayload(source, frame.number(), frame.layer(), frame.reference(), byteCount));
  }

  @Override
  public byte[] createPreview(int source, long number) {
    return Seeds.createBytes(
        Preview.TARGET_PAYLOAD_BYTES, seed, Seeds.Stream.PREVIEW_PAYLOAD, source, number);
  }

  @Override
  public byte[] createSpeech(int source, String talkgroup, long number) {
    return Seeds.createBytes(
        SPEECH_BYTES, seed, Seeds.Stream.VOICE_PAYLOAD, source, talkgroup.hashCode(), number);
  }

  private byte[] createPayload(int source, long number, int layer, long reference, int byteCount) {
    return Seeds.createBytes(
        byteCount, seed, Seeds.Stream.VIDEO_PAYLOAD, source, number, layer, reference, byteCount);
  }

  private static List<Row> readRows() {
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(
                TraceMedia.class.getResourceAsStream("/org/guardmesh/lab/video-trace.csv"),
                StandardCharsets.UTF_8))) {
      return reader
          .lines()
          .skip(1)
          .map(line -> Arrays.stream(line.split(",", -1)).mapToInt(Integer::parseInt).toArray())
          .map(cells -> new Row(cells[1], cells[2], cells[3]))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class TraceEncoder implements Encoder {
    private final int source;
    private int rowIndex;
    private long lastBaseNumber;

    TraceEncoder(int source, int rowIndex) {
      this.source = source;
      this.rowIndex = rowIndex;
    }

    @Override
    public Picture encodePicture(long number, boolean isKeyframe, double keyframeScale) {
      Row row;
      do {
        row = ROWS.get(rowIndex);
        rowIndex = (rowIndex + 1) % ROWS.size();
      } while (isKeyframe && row.layer() != 0);
      long reference = row.layer() == VideoFrame.MAX_LAYER ? number - 1 : lastBaseNumber;
      int byteCount = row.bytes();
      if (isKeyframe) {
        reference = VideoFrame.NO_REFERENCE;
        byteCount = (int) Math.round(row.keyframeBytes() * keyframeScale);
      }
      if (row.layer() == 0) {
        lastBaseNumber = number;
      }
      return new Picture(
          row.layer(), reference, createPayload(source, number, row.layer(), reference, byteCount));
    }
  }
}
