package org.guardmesh.core.api.session;

import java.util.List;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.video.FixedCameraApi.FixedCamera;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;
import org.jspecify.annotations.Nullable;

/** The device's fixed cameras, which one client at a time publishes. */
final class FixedCameraSession {
  private final VideoApi video;
  private @Nullable SessionListener publisher;

  FixedCameraSession(VideoApi video) {
    this.video = video;
  }

  void setCameras(SessionListener client, List<FixedCamera> cameras, String codec)
      throws RefusedException {
    if (publisher != null && !publisher.equals(client)) {
      throw new RefusedException(
          "camera_in_use", "another client of this device publishes its fixed cameras");
    }
    video.getFixedCameras().setCameras(cameras, codec);
    publisher = cameras.isEmpty() ? null : client;
  }

  void publishFrame(SessionListener client, int source, VideoFrame frame) throws RefusedException {
    if (!client.equals(publisher)) {
      throw new RefusedException(
          "not_publishing", "a fixed camera's frame needs a preceding set_cameras request");
    }
    video.getFixedCameras().publishFrame(source, frame);
  }

  void onDemand(int source, boolean isDemanded) {
    if (publisher != null) {
      publisher.onCameraDemand(source, isDemanded);
    }
  }

  void removeClient(SessionListener client) {
    if (client.equals(publisher)) {
      try {
        setCameras(client, List.of(), "");
      } catch (RefusedException refusal) {
        throw new IllegalStateException("an empty list of cameras was refused", refusal);
      }
    }
  }
}
