package org.guardmesh.core.service.video;

import java.util.List;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Storage;

/** Publishing this device's camera and watching others. */
public interface VideoApi {
  /** Video events. */
  interface Listener {
    /** Delivers a frame of a watched source: in order, before its deadline, and decodable. */
    void onVideoFrame(int source, VideoFrame frame);

    /**
     * Reports that a watched source gives no video. The request stays in force, and the next frame
     * ends the refusal.
     *
     * @param reason one of the reasons of {@code video_refused} in docs/reference/api.md
     */
    void onVideoRefused(int source, String reason);

    /** Asks the camera to make its next frame a keyframe. */
    void onKeyframeRequest();

    /** Asks the camera for one {@link VideoApi#publishPreview preview}. It may never answer. */
    void onPreviewRequest();

    /**
     * Delivers a preview of a watched source: in order, once for each watch, and before its
     * deadline. It does not end a refusal.
     */
    void onPreview(int source, Preview preview);

    /** Reports that one of this screen's fixed cameras has gained or lost its viewers. */
    default void onCameraDemand(int source, boolean isDemanded) {}
  }

  /**
   * A live camera that this device knows of.
   *
   * @param source see {@link FeedId}
   * @param streamId changes with each start of the camera
   * @param codec the publisher's label for the payload format, such as {@code vp8}
   * @param isForwarding whether this device transmits the feed
   */
  record Feed(int source, long streamId, String codec, boolean isPinned, boolean isForwarding) {}

  /** Turns the camera on. {@code codec} has at most 32 bytes. The first frame is a keyframe. */
  void startPublishing(String codec) throws RefusedException;

  void publishFrame(VideoFrame frame) throws RefusedException;

  /** Answers {@link Listener#onPreviewRequest}. A preview that no viewer needs is dropped. */
  void publishPreview(Preview preview) throws RefusedException;

  /** Reports a base frame that was dropped for its size, so that viewers are told the cause. */
  default void reportOversizedFrame() {}

  void stopPublishing();

  /** Requests a source's video. Repeating the call restarts delivery from a keyframe. */
  void watch(int source);

  void unwatch(int source);

  /**
   * Asks a watched source for a keyframe, without interrupting delivery. The source limits the
   * rate.
   */
  void requestKeyframe(int source);

  /**
   * Pins a feed, so that it preempts unpinned ones and is the last video shed. Screens only. The
   * change applies at once; {@code completion} reports whether this screen has stored it.
   */
  void setPinned(int source, boolean isPinned, Storage.Completion completion)
      throws RefusedException;

  /** Returns the sources that command has pinned, with their cameras on or off. Screens only. */
  List<Integer> getPinnedSources();

  List<Feed> getFeeds();

  FixedCameraApi getFixedCameras();
}
