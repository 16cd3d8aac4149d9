package org.guardmesh.core.service.video;

import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.message.StreamId;

/**
 * Packs the {@code source} of a watch: the publishing device in the low 16 bits, and above them the
 * number of one of its {@link FixedCameraApi fixed cameras}, or 0 for its own camera.
 */
public final class FeedId {
  public static final int MAX_CAMERA_NUMBER = 0xff;
  public static final int MAX_VALUE = 0xff_ffff;

  private FeedId() {}

  public static int create(int deviceId, int cameraNumber) {
    return cameraNumber << Short.SIZE | deviceId;
  }

  static int fromStream(long streamId) {
    return create(StreamId.getSource(streamId), StreamId.getCameraNumber(streamId));
  }

  static int fromStream(Stream stream) {
    return fromStream(stream.getId());
  }

  public static int getDeviceId(int source) {
    return source & 0xffff;
  }

  public static int getCameraNumber(int source) {
    return source >>> Short.SIZE;
  }

  public static boolean isFixedCamera(int source) {
    return source > 0xffff;
  }
}
