package org.guardmesh.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;

/** A node that talks and films, at 50 voice frames and 10 video frames a second. */
final class LiveSource {
  static final String TALKGROUP = "north";

  private final TestNetwork network;
  private final TestDevice device;
  private final MeshNode node;
  private final List<SessionClient> viewers;
  private int voiceFrameCount;
  private int videoFrameBytes = 500;

  LiveSource(TestNetwork network, TestDevice device, List<SessionClient> viewers) {
    this.viewers = viewers;
    this.network = network;
    this.device = device;
    node = device.bootNode();
  }

  MeshNode getNode() {
    return node;
  }

  void setVideoFrameBytes(int byteCount) {
    videoFrameBytes = byteCount;
  }

  void startMedia() throws RefusedException {
    node.getVideo().startPublishing("test");
    node.getVoice().pressTalk(TALKGROUP, true);
  }

  void runForMs(int durationMs) throws RefusedException {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
      if (voiceFrameCount % 5 == 0) {
        int number = voiceFrameCount / 5;
        node.getVideo()
            .publishFrame(
                new VideoFrame(
                    number,
                    0,
                    number % 5 == 0 ? VideoFrame.NO_REFERENCE : number - 1,
                    device.getTimeUs(),
                    new byte[videoFrameBytes]));
      }
      node.getVoice()
          .sendVoice(
              TALKGROUP, new VoiceFrame(voiceFrameCount++, device.getTimeUs(), new byte[40]));
      network.runForMs(20);
      viewers.forEach(viewer -> viewer.getSessions().dispatchEvents());
    }
  }

  /** Asserts that each viewer gets over 90% of the speech and video of the next 3 s. */
  void assertDelivery() throws RefusedException {
    for (SessionClient viewer : viewers) {
      viewer.getSpeech().clear();
      viewer.getVideoFrames().clear();
    }
    runForMs(3000);
    for (SessionClient viewer : viewers) {
      String name = viewer.getDevice().getMember().name();
      assertThat(viewer.getSpeech().size()).as("voice frames at " + name).isGreaterThan(135);
      // A tree skips a late frame if a keyframe follows it.
      assertThat(viewer.getVideoFrames().stream().filter(frame -> frame.number() % 5 != 4).count())
          .as("video frames at " + name)
          .isGreaterThan(21);
    }
  }
}
