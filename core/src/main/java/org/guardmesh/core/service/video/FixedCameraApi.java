package org.guardmesh.core.service.video;

import java.util.List;
import org.guardmesh.core.platform.RefusedException;

/**
 * The venue's fixed cameras, which a screen publishes on their behalf while somebody watches them.
 * See journal/design/rtsp.md.
 */
public interface FixedCameraApi {
  int MAX_NAME_BYTES = 64;
  int MAX_ERROR_BYTES = 200;

  /**
   * One camera of a screen.
   *
   * @param source see {@link FeedId}
   * @param error why the camera gave no video when it was last watched, or empty
   */
  record FixedCamera(int source, String name, String error) {}

  /** Replaces this screen's cameras. Those that it had before keep their feeds. */
  void setCameras(List<FixedCamera> cameras, String codec) throws RefusedException;

  /** Returns the cameras of this screen and of the screens on its LAN, ordered by source. */
  List<FixedCamera> listCameras();

  /** Publishes a frame of one of this screen's cameras, or drops it if nobody watches. */
  void publishFrame(int source, VideoFrame frame) throws RefusedException;
}
