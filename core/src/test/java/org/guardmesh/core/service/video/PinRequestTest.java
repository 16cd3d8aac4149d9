package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;

import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PinRequestTest {
  @ParameterizedTest
  @CsvSource({SCREEN_ID + ", 1, true", SCREEN_ID + ", 2, false", "4, 1, false"})
  void pinsOnlyTheNamedCameraAndOnlyForCommand(int origin, int source, boolean isPinned)
      throws RefusedException {
    StaffedChain chain = new StaffedChain();
    VideoApi camera = chain.getClient(1).getNode().getVideo();
    camera.startPublishing("vp8");
    chain.runForMs(1_000);

    chain
        .getClient(origin)
        .getNode()
        .getRouting()
        .getFlooder()
        .flood(TrafficClass.SIGNAL, new PinRequest(source, true), Flooder.UNLIMITED_HOPS);
    chain.runForMs(200);
    long nowUs = chain.getClient(1).getDevice().getTimeUs();
    camera.publishFrame(new VideoFrame(0, 0, VideoFrame.NO_REFERENCE, nowUs, new byte[100]));

    assertThat(camera.getFeeds()).singleElement().matches(feed -> feed.isPinned() == isPinned);
  }
}
