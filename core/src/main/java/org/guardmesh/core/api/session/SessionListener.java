package org.guardmesh.core.api.session;

import java.util.List;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.Audience;
import org.guardmesh.core.service.voice.VoiceFrame;

/**
 * The events of one {@link ClientSession}. They run on the event loop, outside any protocol call,
 * so a listener may call its session. A listener must not block.
 */
public interface SessionListener {
  /**
   * Returns whether the client keeps up with live media. Otherwise its frames are dropped, and
   * urgent alerts wait.
   */
  default boolean canAcceptMedia() {
    return isWritable();
  }

  /** Returns whether a video frame of {@code layer} would not delay what ranks before it. */
  default boolean canAcceptVideo(int layer) {
    return canAcceptMedia();
  }

  /** Returns whether the client has little or nothing unread. Otherwise its alerts wait. */
  default boolean isWritable() {
    return true;
  }

  /** Returns how many alerts, up to {@code maxCount}, the next event may have, or 0 to defer it. */
  default int getAlertBatchSize(int maxCount) {
    return isWritable() ? maxCount : 0;
  }

  /**
   * Delivers the next alerts. {@code isCurrent} is false while the node or the client catches up.
   */
  default void onAlerts(List<AlertApi.Entry> entries, String cursor, boolean isCurrent) {}

  /** Delivers open emergencies and orders ahead of {@link #onAlerts}, which delivers them too. */
  default void onUrgentAlerts(List<AlertApi.Entry> entries) {}

  default void onAlertStatus(String id, AlertApi.Status status) {}

  /** Precedes the first frame of a watch, and any keyframe in another codec. */
  default void onVideoCodec(int source, String codec) {}

  /** Delivers a frame whose reference this listener was given. */
  default void onVideoFrame(int source, VideoFrame frame) {}

  default void onVideoRefused(int source, String reason) {}

  default void onKeyframeRequest() {}

  /** Returns whether another client may take the camera that this one holds. */
  default boolean isCameraIdle() {
    return false;
  }

  /** Follows the start of a feed by another client, if this one published the previous feed. */
  default void onCameraTaken() {}

  /** Asks for one {@link ClientSession#publishPreview preview}. A client need not answer. */
  default void onPreviewRequest() {}

  /** Reports that a fixed camera of this client has gained or lost its viewers. */
  default void onCameraDemand(int source, boolean isDemanded) {}

  /** Delivers a still of a watched source. A refusal of its video stays in force. */
  default void onPreview(int source, Preview preview) {}

  default void onTalkGranted(String talkgroup) {}

  default void onTalkRefused(String talkgroup, String reason) {}

  /**
   * Reports who hears a granted press.
   *
   * @param isStored whether the speech becomes footage, which reaches the recorder later
   */
  default void onTalkAudience(String talkgroup, Audience audience, boolean isStored) {}

  default void onVoiceFrame(int source, String talkgroup, VoiceFrame frame) {}

  /** Delivers a frame of command's all-call, whichever talkgroups the client has selected. */
  default void onAllCallFrame(int source, VoiceFrame frame) {
    onVoiceFrame(source, Talkgroups.ALL, frame);
  }

  /** Follows a change of the roster, a sign-in, a move or a suspension. */
  default void onRosterChanged(int rosterVersion) {}

  /** Returns whether the client is outside the node, so that a person may be looking at it. */
  default boolean isInteractive() {
    return false;
  }

  /** Returns whether a person would notice an alert that this client gets. */
  default boolean isAttended() {
    return isInteractive();
  }

  default void onProbe(int source, long sequence, byte[] payload) {}

  /** Ends a batch of events, so that the listener can write them in one system call. */
  default void flush() {}
}
