package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.Test;

final class RepeatedWatchTest {
  private final StaffedChain chain = new StaffedChain();
  private final SessionClient screen = chain.getClient(StaffedChain.SCREEN_ID);

  @Test
  void startsAWatchThatTwoClientsWereRefusedOnceThereIsRoom() throws Exception {
    List<ClientSession> fillers = List.of(openSession(), openSession());
    for (int index = 0; index < 128; index++) {
      fillers.get(index % 2).watch(100 + index);
    }
    screen.getSession().watch(4);
    openSession().watch(4);
    chain.runForMs(100);
    assertThat(screen.getEvents()).contains("too_many_watches video");
    fillers.forEach(ClientSession::close);
    screen.getEvents().clear();

    screen.getSession().watch(4);
    chain.runForMs(3000);

    assertThat(screen.getEvents())
        .contains("not_publishing video")
        .doesNotContain("too_many_watches video");
  }

  @Test
  void keepsFrameNumbersIncreasingWhenTheCameraRestarts() throws Exception {
    List<VideoFrame> frames = new ArrayList<>();
    SessionListener page =
        new SessionListener() {
          @Override
          public boolean isInteractive() {
            return true;
          }

          @Override
          public void onVideoFrame(int source, VideoFrame frame) {
            frames.add(frame);
          }
        };
    screen.getSessions().open(page).watch(4);
    SessionClient camera = chain.getClient(4);

    for (byte runIndex = 0; runIndex < 2; runIndex++) {
      camera.getSession().startPublishing("vp8");
      for (int number = 0; number < 30; number++) {
        long reference = number % 10 == 0 ? VideoFrame.NO_REFERENCE : number - 1;
        long nowUs = camera.getDevice().getTimeUs();
        camera
            .getSession()
            .publishFrame(new VideoFrame(number, 0, reference, nowUs, new byte[] {runIndex}));
        chain.runForMs(100);
      }
      camera.getSession().stopPublishing();
    }

    assertThat(frames).extracting(frame -> (int) frame.payload()[0]).contains(0, 1);
    assertThat(frames).extracting(VideoFrame::number).isSorted().doesNotHaveDuplicates();
    assertThat(frames)
        .allMatch(frame -> frame.isKeyframe() || frame.reference() == frame.number() - 1);
  }

  private ClientSession openSession() {
    return screen.getSessions().open(new SessionListener() {});
  }
}
