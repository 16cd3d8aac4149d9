package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.node.codec.H264Units;
import org.guardmesh.node.codec.OpusPackets;
import org.guardmesh.node.codec.VideoCodec;
import org.jspecify.annotations.Nullable;

/** Writes a seekable Matroska or WebM file with video, Opus or both (RFC 9559). */
final class MatroskaFile implements VideoFile {
  private static final int EBML = 0x1a45dfa3;
  private static final int DOC_TYPE = 0x4282;
  private static final int DOC_TYPE_VERSION = 0x4287;
  private static final int DOC_TYPE_READ_VERSION = 0x4285;
  private static final int SEGMENT = 0x18538067;
  private static final int SEEK_HEAD = 0x114d9b74;
  private static final int SEEK = 0x4dbb;
  private static final int SEEK_ID = 0x53ab;
  private static final int SEEK_POSITION = 0x53ac;
  private static final int INFO = 0x1549a966;
  private static final int TIMESTAMP_SCALE = 0x2ad7b1;
  private static final int DURATION = 0x4489;
  private static final int MUXING_APP = 0x4d80;
  private static final int WRITING_APP = 0x5741;
  private static final int TRACKS = 0x1654ae6b;
  private static final int TRACK_ENTRY = 0xae;
  private static final int TRACK_NUMBER = 0xd7;
  private static final int TRACK_UID = 0x73c5;
  private static final int TRACK_TYPE = 0x83;
  private static final int CODEC_ID = 0x86;
  private static final int CODEC_PRIVATE = 0x63a2;
  private static final int CODEC_DELAY = 0x56aa;
  private static final int SEEK_PRE_ROLL = 0x56bb;
  private static final int VIDEO = 0xe0;
  private static final int PIXEL_WIDTH = 0xb0;
  private static final int PIXEL_HEIGHT = 0xba;
  private static final int AUDIO = 0xe1;
  private static final int SAMPLING_FREQUENCY = 0xb5;
  private static final int CLUSTER = 0x1f43b675;
  private static final int TIMESTAMP = 0xe7;
  private static final int SIMPLE_BLOCK = 0xa3;
  private static final int CUES = 0x1c53bb6b;
  private static final int CUE_POINT = 0xbb;
  private static final int CUE_TIME = 0xb3;
  private static final int CUE_TRACK_POSITIONS = 0xb7;
  private static final int CUE_TRACK = 0xf7;
  private static final int CUE_CLUSTER_POSITION = 0xf1;

  private static final int MAX_CLUSTER_MS = 2000;
  private static final int LAST_FRAME_MS = 20;

  /** The look-ahead of libopus, which browsers and ffmpeg use, in samples. */
  private static final short OPUS_PRE_SKIP = 312;

  /** RFC 7845, section 4.6. */
  private static final long OPUS_PRE_ROLL_NS = 80_000_000;

  /** A VP8, VP9 or H.264 stream that starts with {@code keyframe}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record VideoTrack(VideoCodec codec, VideoCodec.Size size, byte[] keyframe) {}

  private final RandomAccessFile file;
  private final boolean isH264;

  /** Video is track 1, if the file has it. Cue points refer to track 1. */
  private final int audioTrackNumber;

  private final byte[] tracks;
  private final long segmentStart;
  private final WireWriter blocks = new WireWriter();
  private final WireWriter cuePoints = new WireWriter();
  private long clusterTimeMs;
  private long lastTimeMs;

  MatroskaFile(Path path, @Nullable VideoTrack video, boolean hasAudio) throws IOException {
    isH264 = video != null && video.codec == VideoCodec.H264;
    audioTrackNumber = video == null ? 1 : 2;
    tracks =
        join(
            video == null ? new byte[0] : encodeVideoTrack(video),
            hasAudio ? encodeAudioTrack(audioTrackNumber) : new byte[0]);
    file = new RandomAccessFile(path.toFile(), "rw");
    file.write(
        encodeElement(
            EBML,
            encodeText(DOC_TYPE, isH264 ? "matroska" : "webm"),
            encodeInteger(DOC_TYPE_VERSION, 4),
            encodeInteger(DOC_TYPE_READ_VERSION, 2)));
    file.write(encodeElement(SEGMENT));
    segmentStart = file.getFilePointer();
    file.write(encodeMetadata(0));
  }

  private static byte[] encodeVideoTrack(VideoTrack video) {
    boolean isH264 = video.codec == VideoCodec.H264;
    return encodeTrack(
        1,
        encodeInteger(TRACK_TYPE, 1),
        encodeText(CODEC_ID, isH264 ? "V_MPEG4/ISO/AVC" : "V_" + video.codec.name()),
        isH264 ? encodeElement(CODEC_PRIVATE, encodeAvcConfiguration(video.keyframe)) : new byte[0],
        encodeElement(
            VIDEO,
            encodeInteger(PIXEL_WIDTH, video.size.width()),
            encodeInteger(PIXEL_HEIGHT, video.size.height())));
  }

  private static byte[] encodeAudioTrack(int trackNumber) {
    // RFC 7845, section 5.1: version 1, one channel, and no gain or channel mapping.
    ByteBuffer head = ByteBuffer.allocate(19).order(ByteOrder.LITTLE_ENDIAN);
    head.put("OpusHead\1\1".getBytes(StandardCharsets.US_ASCII))
        .putShort(OPUS_PRE_SKIP)
        .putInt(OpusPackets.SAMPLE_RATE_HZ);
    return encodeTrack(
        trackNumber,
        encodeInteger(TRACK_TYPE, 2),
        encodeText(CODEC_ID, "A_OPUS"),
        encodeElement(CODEC_PRIVATE, head.array()),
        encodeInteger(CODEC_DELAY, OPUS_PRE_SKIP * 1_000_000_000L / OpusPackets.SAMPLE_RATE_HZ),
        encodeInteger(SEEK_PRE_ROLL, OPUS_PRE_ROLL_NS),
        encodeElement(AUDIO, encodeFloat(SAMPLING_FREQUENCY, OpusPackets.SAMPLE_RATE_HZ)));
  }

  private static byte[] encodeTrack(int trackNumber, byte[]... fields) {
    return encodeElement(
        TRACK_ENTRY,
        encodeInteger(TRACK_NUMBER, trackNumber),
        encodeInteger(TRACK_UID, trackNumber),
        join(fields));
  }

  @Override
  public void addVideoFrame(long timeMs, boolean isKeyframe, byte[] payload) throws IOException {
    if (isKeyframe) {
      writeCluster();
    }
    addBlock(1, timeMs, isKeyframe, isH264 ? prefixUnitLengths(payload) : payload);
  }

  void addAudioPacket(long timeMs, byte[] packet) throws IOException {
    addBlock(audioTrackNumber, timeMs, true, packet);
  }

  private static byte[] prefixUnitLengths(byte[] accessUnit) {
    WireWriter writer = new WireWriter();
    for (byte[] unit : H264Units.splitUnits(accessUnit)) {
      writer.writeInt(unit.length);
      writer.writeBytes(unit);
    }
    return writer.toByteArray();
  }

  private void addBlock(int trackNumber, long timeMs, boolean isKeyframe, byte[] data)
      throws IOException {
    if (Math.abs(timeMs - clusterTimeMs) > MAX_CLUSTER_MS) {
      writeCluster();
    }
    if (blocks.getSize() == 0) {
      clusterTimeMs = timeMs;
      if (isKeyframe && trackNumber == 1) {
        addCuePoint(timeMs);
      }
    }
    WireWriter block = new WireWriter();
    block.writeU8(0x80 | trackNumber);
    block.writeU16((int) (timeMs - clusterTimeMs));
    block.writeU8(isKeyframe ? 0x80 : 0);
    blocks.writeBytes(encodeElement(SIMPLE_BLOCK, block.toByteArray(), data));
    lastTimeMs = Math.max(lastTimeMs, timeMs);
  }

  private void addCuePoint(long timeMs) throws IOException {
    byte[] position = encodeInteger(CUE_CLUSTER_POSITION, file.getFilePointer() - segmentStart);
    cuePoints.writeBytes(
        encodeElement(
            CUE_POINT,
            encodeInteger(CUE_TIME, timeMs),
            encodeElement(CUE_TRACK_POSITIONS, encodeInteger(CUE_TRACK, 1), position)));
  }

  private void writeCluster() throws IOException {
    if (blocks.getSize() > 0) {
      file.write(
          encodeElement(CLUSTER, encodeInteger(TIMESTAMP, clusterTimeMs), blocks.toByteArray()));
      blocks.truncate(0);
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      writeCluster();
      long cuesPosition = file.getFilePointer() - segmentStart;
      file.write(encodeElement(CUES, cuePoints.toByteArray()));
      long segmentBytes = file.getFilePointer() - segmentStart;
      file.seek(segmentStart - Long.BYTES);
      file.writeLong(1L << 56 | segmentBytes);
      file.write(encodeMetadata(cuesPosition));
    }
  }

  /** The result has the same length for any values, so that {@link #close} can overwrite it. */
  private byte[] encodeMetadata(long cuesPosition) {
    byte[] cuesId = ByteBuffer.allocate(Integer.BYTES).putInt(CUES).array();
    return join(
        encodeElement(
            SEEK_HEAD,
            encodeElement(
                SEEK, encodeElement(SEEK_ID, cuesId), encodeInteger(SEEK_POSITION, cuesPosition))),
        encodeElement(
            INFO,
            encodeInteger(TIMESTAMP_SCALE, 1_000_000),
            encodeFloat(DURATION, (double) (lastTimeMs + LAST_FRAME_MS)),
            encodeText(MUXING_APP, "guardmesh"),
            encodeText(WRITING_APP, "guardmesh")),
        encodeElement(TRACKS, tracks));
  }

  /** ISO 14496-15's AVCDecoderConfigurationRecord, with 4-byte unit lengths. */
  private static byte[] encodeAvcConfiguration(byte[] keyframe) {
    List<byte[]> units = H264Units.splitUnits(keyframe);
    byte[] sequence =
        Objects.requireNonNull(H264Units.findUnit(units, H264Units.SEQUENCE_PARAMETERS));
    byte[] picture =
        Objects.requireNonNull(H264Units.findUnit(units, H264Units.PICTURE_PARAMETERS));
    WireWriter writer = new WireWriter();
    writer.writeU8(1);
    writer.writeBytes(sequence, 1, 3); // The profile, its constraints and the level.
    writer.writeU16(0xffe1);
    writer.writeU16(sequence.length);
    writer.writeBytes(sequence);
    writer.writeU8(1);
    writer.writeU16(picture.length);
    writer.writeBytes(picture);
    return writer.toByteArray();
  }

  private static byte[] encodeInteger(int id, long value) {
    return encodeElement(id, ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }

  private static byte[] encodeFloat(int id, double value) {
    return encodeInteger(id, Double.doubleToLongBits(value));
  }

  private static byte[] encodeText(int id, String value) {
    return encodeElement(id, value.getBytes(StandardCharsets.US_ASCII));
  }

  private static byte[] encodeElement(int id, byte[]... children) {
    byte[] content = join(children);
    WireWriter writer = new WireWriter();
    writer.writeUnsigned(id, Integer.BYTES - Integer.numberOfLeadingZeros(id) / 8);
    writer.writeLong(1L << 56 | content.length);
    writer.writeBytes(content);
    return writer.toByteArray();
  }

  private static byte[] join(byte[]... parts) {
    WireWriter writer = new WireWriter();
    Arrays.stream(parts).forEach(writer::writeBytes);
    return writer.toByteArray();
  }
}
