package org.guardmesh.gateway.rtsp;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.gateway.ffmpeg.FfmpegProcess;
import org.guardmesh.node.codec.H264Units;
import org.guardmesh.node.codec.Ivf;
import org.guardmesh.node.codec.VideoCodec;

/** Converts frames to H.264 with ffmpeg, with a keyframe each second and no frame of delay. */
final class Transcoder {
  /** FLV states each picture's length and time, so none has to wait for the next. */
  static final String OUTPUT_ARGUMENTS =
      "-vf crop=trunc(iw/2)*2:trunc(ih/2)*2 -pix_fmt yuv420p -fps_mode passthrough"
          + " -enc_time_base 1:1000 -c:v libx264 -threads 1 -preset ultrafast -tune zerolatency"
          + " -qp 27 -x264-params repeat-headers=1:fps=30/1"
          + " -force_key_frames expr:isnan(prev_forced_t)+gte(t,prev_forced_t+1)"
          + " -flush_packets 1 -f flv pipe:1";

  private static final String INPUT_ARGUMENTS =
      "-analyzeduration 1 -probesize 32 -fpsprobesize 0 -threads 1 -copyts -f ivf -i pipe:0 ";
  private static final int MAX_QUEUED_FRAME_COUNT = 45;
  private static final int MIN_UNANSWERED_COUNT = 10;
  private static final long OUTPUT_TIMEOUT_US = 5_000_000;
  private static final int FLV_HEADER_BYTES = 9;
  private static final int FLV_VIDEO_TAG = 9;
  private static final int FLV_KEYFRAME = 0x17;
  private static final int FLV_NAL_UNITS = 1;
  private static final int FLV_VIDEO_HEADER_BYTES = 5;

  /** Receives the pictures in Annex B format. */
  interface FrameHandler {
    void onFrame(boolean isKeyframe, long captureUs, byte[] payload);
  }

  private final FfmpegProcess ffmpeg;
  private final BlockingQueue<Ivf.Frame> queue = new ArrayBlockingQueue<>(MAX_QUEUED_FRAME_COUNT);
  private final long startUs;

  /** The frames that were added since the last picture came out. */
  private int unansweredCount;

  private long outputUs = DeviceClock.getLocalTimeUs();
  private long lastTimeMs = -1;
  private boolean needsKeyframe = true;

  /** {@code startUs} is the first frame's capture time. The handlers run on {@code executor}. */
  Transcoder(
      VideoCodec codec,
      long startUs,
      Executor executor,
      FrameHandler frameHandler,
      Consumer<String> errorHandler)
      throws IOException {
    this.startUs = startUs;
    ffmpeg = new FfmpegProcess(INPUT_ARGUMENTS + OUTPUT_ARGUMENTS);
    ffmpeg.startWriter(
        input -> {
          input.write(Ivf.encodeFileHeader(codec));
          while (true) {
            Ivf.Frame frame = queue.take();
            input.write(Ivf.encodeFrameHeader(frame.timestamp(), frame.payload().length));
            input.write(frame.payload());
            input.flush();
          }
        });
    ffmpeg.startReader(
        output -> {
          output.readFully(new byte[FLV_HEADER_BYTES]);
          while (true) {
            readTag(
                output,
                (isKeyframe, captureUs, payload) ->
                    ffmpeg.runUnlessStopped(
                        executor,
                        () -> {
                          unansweredCount = 0;
                          outputUs = DeviceClock.getLocalTimeUs();
                          frameHandler.onFrame(isKeyframe, captureUs, payload);
                        }));
          }
        },
        cause -> ffmpeg.runUnlessStopped(executor, () -> errorHandler.accept(cause)));
  }

  /** Returns whether a backlog has made it drop frames since the last keyframe. */
  boolean needsKeyframe() {
    return needsKeyframe;
  }

  boolean hasTimedOut(long nowUs) {
    return unansweredCount >= MIN_UNANSWERED_COUNT && nowUs - outputUs > OUTPUT_TIMEOUT_US;
  }

  void addFrame(boolean isKeyframe, long captureUs, byte[] payload) {
    unansweredCount++;
    lastTimeMs = Math.max(lastTimeMs + 1, (captureUs - startUs) / 1000);
    needsKeyframe =
        (needsKeyframe && !isKeyframe) || !queue.offer(new Ivf.Frame(lastTimeMs, payload));
  }

  void stop() {
    ffmpeg.stop();
  }

  private void readTag(DataInputStream output, FrameHandler handler) throws IOException {
    output.readInt(); // The size of the previous tag.
    int typeAndSize = output.readInt();
    long timeMs = Integer.toUnsignedLong(Integer.rotateRight(output.readInt(), Byte.SIZE));
    output.readFully(new byte[3]); // The stream ID.
    byte[] body = new byte[typeAndSize & 0xff_ffff];
    output.readFully(body);
    if (typeAndSize >>> 24 != FLV_VIDEO_TAG || body[1] != FLV_NAL_UNITS) {
      return;
    }
    List<byte[]> units = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.wrap(body).position(FLV_VIDEO_HEADER_BYTES);
    while (buffer.hasRemaining()) {
      byte[] unit = new byte[buffer.getInt()];
      buffer.get(unit);
      units.add(unit);
    }
    handler.onFrame(body[0] == FLV_KEYFRAME, startUs + timeMs * 1000, H264Units.joinUnits(units));
  }
}
