package org.guardmesh.system.rtsp;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.testing.SocketClient;

/** Publishes a clip in a loop, and answers a keyframe request by starting it again. */
final class ClipCamera implements AutoCloseable {
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final SocketClient client;
  private final Clip clip;
  private long number;
  private int index;

  ClipCamera(SocketClient client, Clip clip) throws Exception {
    this.client = client;
    this.clip = clip;
    client.call("publish", "codec", clip.codec());
    var unused = timer.scheduleAtFixedRate(this::sendFrame, 0, 33_333, TimeUnit.MICROSECONDS);
  }

  private void sendFrame() {
    index = client.removeEvents("keyframe_request") ? 0 : index % clip.frames().size();
    long reference = index == 0 ? VideoFrame.NO_REFERENCE : number - 1;
    client.sendBinary(
        MediaFrames.encodeVideo(
            0,
            new VideoFrame(
                number++, 0, reference, client.getDeviceTimeUs(), clip.frames().get(index++))));
  }

  @Override
  public void close() {
    timer.shutdownNow();
    client.close();
  }
}
