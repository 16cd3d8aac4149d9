package org.guardmesh.gateway.camera;

import io.netty.channel.EventLoop;
import java.io.IOException;
import org.guardmesh.core.service.video.FeedId;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.gateway.client.NodeConnection;
import org.guardmesh.gateway.ffmpeg.FfmpegProcess;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.codec.Ivf;
import org.guardmesh.node.loop.Log;
import org.jspecify.annotations.Nullable;

/** Publishes one camera while it runs, and knows why it last failed. */
final class CameraFeed {
  /** Includes the wait for the camera's first keyframe. */
  static final long START_TIMEOUT_US = 15_000_000;

  private static final long STALL_TIMEOUT_US = 6_000_000;
  private static final long MAX_DELAY_US = 1_000_000;
  private static final long MIN_RETRY_US = 1_000_000;

  /** Cameras lock an account after a few failed logins in quick succession. */
  private static final long MAX_RETRY_US = 8_000_000;

  /** The camera's clock may be slower than this computer's by one part in this many. */
  private static final long DRIFT_DIVISOR = 1_000;

  private final EventLoop loop;
  private final NodeConnection connection;
  private final CameraSettings settings;
  private final CameraSettings.Camera camera;
  private final Runnable errorListener;
  private @Nullable FfmpegProcess ffmpeg;
  private String error = "";
  private long retryIntervalUs = MIN_RETRY_US;
  private long retryUs = Long.MIN_VALUE;
  private long deadlineUs;
  private int lateFrameCount;
  private long minOffsetUs;
  private long lastNumber = -1;
  private long lastBaseNumber;
  private int layer;

  CameraFeed(
      EventLoop loop,
      NodeConnection connection,
      CameraSettings settings,
      CameraSettings.Camera camera,
      Runnable errorListener) {
    this.loop = loop;
    this.connection = connection;
    this.settings = settings;
    this.camera = camera;
    this.errorListener = errorListener;
  }

  CameraSettings.Camera getCamera() {
    return camera;
  }

  String getError() {
    return error;
  }

  boolean isRunning() {
    return ffmpeg != null;
  }

  void setError(String newError) {
    if (!newError.equals(error)) {
      error = newError;
      if (error.isEmpty()) {
        Log.info(camera + ": has video again");
      } else {
        Log.warn(camera + ": " + error);
      }
      errorListener.run();
    }
  }

  /** Starts the camera unless it runs or has just failed, and ends one that has timed out. */
  void keepRunning() {
    long nowUs = DeviceClock.getLocalTimeUs();
    if (ffmpeg == null && nowUs >= retryUs) {
      start(nowUs);
    } else if (ffmpeg != null && nowUs > deadlineUs) {
      fail(
          // ffmpeg also releases its last frames late when a camera stops answering.
          lateFrameCount > CameraDecoder.FRAME_RATE
              ? "its video falls behind real time; it may be too large to decode, so use its substream"
              : "it does not answer, or sends no video that can be decoded");
    }
  }

  void stop() {
    if (ffmpeg != null) {
      ffmpeg.stop();
      ffmpeg = null;
    }
  }

  private void start(long nowUs) {
    deadlineUs = nowUs + START_TIMEOUT_US;
    minOffsetUs = Long.MAX_VALUE / 2;
    lateFrameCount = 0;
    try {
      ffmpeg = CameraDecoder.start(settings, camera, loop, this::publishFrame, this::fail);
    } catch (IOException exception) {
      fail(String.valueOf(exception.getMessage()));
    }
  }

  private void fail(String cause) {
    stop();
    retryUs = DeviceClock.getLocalTimeUs() + retryIntervalUs;
    retryIntervalUs = Math.min(MAX_RETRY_US, 2 * retryIntervalUs);
    setError(cause);
  }

  /** A frame's capture time is its timestamp plus the least delay seen, so a backlog is old. */
  private void publishFrame(Ivf.Frame frame) {
    long nowUs = DeviceClock.getLocalTimeUs();
    long frameIntervalUs = 1_000_000 / CameraDecoder.FRAME_RATE;
    long timestampUs = frame.timestamp() * frameIntervalUs;
    minOffsetUs = Math.min(minOffsetUs + frameIntervalUs / DRIFT_DIVISOR, nowUs - timestampUs);
    long captureUs = timestampUs + minOffsetUs;
    lateFrameCount = nowUs - captureUs > MAX_DELAY_US ? lateFrameCount + 1 : 0;
    if (lateFrameCount == 0) {
      deadlineUs = nowUs + STALL_TIMEOUT_US;
      retryIntervalUs = MIN_RETRY_US;
      setError("");
    }
    // RFC 6386, section 9.1.
    boolean isKeyframe = frame.payload().length > 0 && (frame.payload()[0] & 1) == 0;
    layer = isKeyframe ? 0 : 1 - layer;
    long reference = isKeyframe ? VideoFrame.NO_REFERENCE : lastBaseNumber;
    lastNumber++;
    lastBaseNumber = layer == 0 ? lastNumber : lastBaseNumber;
    if (connection.isWritable()) {
      long deviceTimeUs = Math.max(0, connection.getClock().getLowerBoundUs(captureUs));
      connection.sendFrame(
          MediaFrames.encodeVideo(
              FeedId.create(0, camera.number()),
              new VideoFrame(lastNumber, layer, reference, deviceTimeUs, frame.payload())));
    }
  }
}
