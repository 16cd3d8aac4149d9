package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.Test;

/** A suspension that ends while the node's cache still holds frames that its client has had. */
final class ReinstatementTest {
  private static final int FRAME_COUNT = 100;
  private static final int SUSPENSION_FRAME = 45;

  private final StaffedChain chain = new StaffedChain();
  private final SessionClient source = chain.getClient(3);
  private final SessionClient receiver = chain.getClient(4);

  @Test
  void repeatsNoVoiceFrame() throws Exception {
    receiver.getSession().setTalkgroups(List.of("all"));
    source.getSession().pressTalk("all", false);
    chain.runForMs(400);

    for (int number = 0; number < FRAME_COUNT; number++) {
      byte[] payload = Integer.toString(number).getBytes(StandardCharsets.UTF_8);
      source
          .getSession()
          .sendVoice("all", new VoiceFrame(number, source.getDevice().getTimeUs(), payload));
      advanceAfterFrame(number);
    }

    assertThat(receiver.getSpeech()).contains("all: 30", "all: 90").doesNotHaveDuplicates();
  }

  @Test
  void repeatsNoVideoFrame() throws Exception {
    source.getSession().startPublishing("vp8");
    receiver.getSession().watch(3);

    for (int number = 0; number < FRAME_COUNT; number++) {
      long reference = number % 20 == 0 ? VideoFrame.NO_REFERENCE : number - 1;
      source
          .getSession()
          .publishFrame(
              new VideoFrame(number, 0, reference, source.getDevice().getTimeUs(), new byte[100]));
      advanceAfterFrame(number);
    }

    assertThat(receiver.getVideoFrames().stream().map(VideoFrame::number).toList())
        .contains(40L, 90L)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void endsARunningFeedUntilItsClientPublishesAgain() throws Exception {
    source.getSession().startPublishing("vp8");
    publishKeyframe(0);

    chain.getClient(SCREEN_ID).getStaff().setSuspended(3, true);
    chain.runForMs(200);

    assertThat(source.getSessions().isPublishing()).isFalse();
    StaffedChain.assertRefused("suspended", () -> publishKeyframe(1));
    chain.getClient(SCREEN_ID).getStaff().setSuspended(3, false);
    chain.runForMs(200);
    StaffedChain.assertRefused("not_publishing", () -> publishKeyframe(2));
    source.getSession().startPublishing("vp8");
    publishKeyframe(3);
  }

  private void publishKeyframe(int number) throws RefusedException {
    source
        .getSession()
        .publishFrame(
            new VideoFrame(
                number, 0, VideoFrame.NO_REFERENCE, source.getDevice().getTimeUs(), new byte[100]));
  }

  private void advanceAfterFrame(int number) throws RefusedException {
    if (number == SUSPENSION_FRAME || number == SUSPENSION_FRAME + 2) {
      chain.getClient(SCREEN_ID).getStaff().setSuspended(4, number == SUSPENSION_FRAME);
    }
    chain.runForMs(20);
  }
}
