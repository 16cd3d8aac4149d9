package org.guardmesh.gateway.rtsp;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.gateway.client.NodeConnection;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.RateLimitedLog;
import org.jspecify.annotations.Nullable;

/** A device's feed while clients play it: one watch and one transcoder for all of them. */
final class WatchedFeed {
  /** A keyframe costs airtime on the feed's whole tree, so a slow client rarely gets one. */
  private static final long KEYFRAME_REQUEST_INTERVAL_US = 3_000_000;

  /** The limit on transcoders, as it applies to one source. */
  interface TranscoderLimit {
    boolean isAvailable(int source);

    /** Stops the transcoder that yields to {@code source}, if all are in use. */
    void reserveTranscoder(int source);
  }

  private final EventLoop loop;
  private final NodeConnection connection;
  private final int source;
  private final TranscoderLimit limit;
  private final Map<VideoCodec, Output> outputs = new EnumMap<>(VideoCodec.class);
  private final RateLimitedLog log = new RateLimitedLog();
  private VideoCodec codec = VideoCodec.UNKNOWN;
  private VideoCodec.@Nullable Size size;
  private @Nullable Transcoder transcoder;
  private String refusalReason = "";
  private long nextRequestUs;

  WatchedFeed(EventLoop loop, NodeConnection connection, int source, TranscoderLimit limit) {
    this.loop = loop;
    this.connection = connection;
    this.source = source;
    this.limit = limit;
    watchSource();
  }

  void watchSource() {
    nextRequestUs = DeviceClock.getLocalTimeUs() + KEYFRAME_REQUEST_INTERVAL_US;
    connection.send("watch", "source", source);
  }

  boolean isTranscoding() {
    return transcoder != null;
  }

  boolean hasPlayers() {
    return !outputs.isEmpty();
  }

  void addPlayer(Player player) {
    boolean isRunning = hasPlayers();
    outputs.computeIfAbsent(player.getPath().codec(), Output::new).addPlayer(player);
    if (isRunning && needsKeyframe()) {
      requestKeyframe();
    }
  }

  void removePlayer(Player player) {
    outputs.values().forEach(output -> output.getPlayers().remove(player));
    outputs.values().removeIf(output -> output.getPlayers().isEmpty());
    if (!outputs.containsKey(VideoCodec.H264)) {
      stopTranscoder();
    }
    if (!hasPlayers()) {
      connection.send("unwatch", "source", source);
    }
  }

  void setCodec(String label) {
    codec = VideoCodec.fromLabel(label);
    stopTranscoder();
  }

  void onRefused(String reason) {
    if (!reason.equals(refusalReason)) {
      refusalReason = reason;
      Log.info("rtsp: device " + source + " has no video: " + reason);
    }
    if (reason.equals("not_publishing")) {
      stopTranscoder();
    }
  }

  /** The node keeps no watch that it has refused as one too many. */
  void repeatWatchIfDue(long nowUs) {
    if (refusalReason.equals("too_many_watches") && nowUs >= nextRequestUs) {
      watchSource();
    }
  }

  void onFrame(VideoFrame frame) {
    refusalReason = "";
    long nowUs = DeviceClock.getLocalTimeUs();
    long captureUs = nowUs - (connection.getClock().getUpperBoundUs(nowUs) - frame.captureTimeUs());
    if (transcoder != null && transcoder.hasTimedOut(nowUs)) {
      onTranscoderFailed("ffmpeg has produced no picture for 5 s");
    }
    outputs.forEach(
        (outputCodec, output) -> {
          if (outputCodec == codec) {
            output.sendFrame(frame.isKeyframe(), captureUs, frame.payload());
          } else if (outputCodec == VideoCodec.H264 && codec != VideoCodec.UNKNOWN) {
            transcodeFrame(frame, captureUs, output);
          } else {
            List.copyOf(output.getPlayers())
                .forEach(player -> player.close("the codec of device " + source + " is " + codec));
          }
        });
    if (nowUs >= nextRequestUs && needsKeyframe()) {
      requestKeyframe();
    }
  }

  /** A transcoder makes its own keyframes, so its players never need one of the source. */
  private boolean needsKeyframe() {
    Output direct = outputs.get(codec);
    if (direct != null && direct.getPlayers().stream().anyMatch(Player::isWaiting)) {
      return true;
    }
    return codec != VideoCodec.H264
        && outputs.containsKey(VideoCodec.H264)
        && (transcoder == null ? limit.isAvailable(source) : transcoder.needsKeyframe());
  }

  private void requestKeyframe() {
    nextRequestUs = DeviceClock.getLocalTimeUs() + KEYFRAME_REQUEST_INTERVAL_US;
    connection.send("request_keyframe", "source", source);
  }

  private void transcodeFrame(VideoFrame frame, long captureUs, Output output) {
    if (frame.isKeyframe()) {
      // ffmpeg would stretch a new size to its first one.
      VideoCodec.Size newSize = codec.findSize(frame.payload());
      if (transcoder == null || !Objects.equals(newSize, size)) {
        size = newSize;
        startTranscoder(captureUs, output);
      }
    }
    if (transcoder != null) {
      transcoder.addFrame(frame.isKeyframe(), captureUs, frame.payload());
    }
  }

  private void startTranscoder(long startUs, Output output) {
    stopTranscoder();
    if (!limit.isAvailable(source)) {
      onTranscoderFailed("max_transcoders are running");
      return;
    }
    limit.reserveTranscoder(source);
    try {
      transcoder =
          new Transcoder(
              codec,
              startUs,
              loop,
              (isKeyframe, captureUs, payload) ->
                  sendTranscoded(output, isKeyframe, captureUs, payload),
              this::onTranscoderFailed);
    } catch (IOException exception) {
      onTranscoderFailed(String.valueOf(exception.getMessage()));
    }
  }

  private void sendTranscoded(Output output, boolean isKeyframe, long captureUs, byte[] payload) {
    if (DeviceClock.getLocalTimeUs() - captureUs > VideoFrame.MAX_AGE_US) {
      log.warn("rtsp: dropped frames of device " + source + " that expired in the transcoder");
    }
    output.sendFrame(isKeyframe, captureUs, payload);
  }

  void onTranscoderFailed(String cause) {
    stopTranscoder();
    log.warn("rtsp: cannot convert device " + source + " from " + codec + " to H.264: " + cause);
  }

  void stopTranscoder() {
    if (transcoder != null) {
      transcoder.stop();
      transcoder = null;
    }
  }
}
