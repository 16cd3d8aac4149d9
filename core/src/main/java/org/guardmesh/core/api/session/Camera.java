package org.guardmesh.core.api.session;

import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;
import org.jspecify.annotations.Nullable;

/** The device's one outgoing feed, which one client at a time publishes. */
final class Camera {
  private final VideoApi video;
  private @Nullable SessionListener publisher;

  Camera(VideoApi video) {
    this.video = video;
  }

  boolean isInUse() {
    return publisher != null;
  }

  void start(SessionListener client, String codec) throws RefusedException {
    if (publisher != null && !publisher.equals(client)) {
      throw new RefusedException("camera_in_use", "another client of this device is publishing");
    }
    video.startPublishing(codec);
    publisher = client;
  }

  void publishFrame(SessionListener client, VideoFrame frame) throws RefusedException {
    if (!client.equals(publisher)) {
      throw new RefusedException(
          "not_publishing", "a video frame needs a preceding publish request");
    }
    video.publishFrame(frame);
  }

  void stop(SessionListener client) {
    if (client.equals(publisher)) {
      publisher = null;
      video.stopPublishing();
    }
  }

  void onKeyframeRequest() {
    if (publisher != null) {
      publisher.onKeyframeRequest();
    }
  }
}
