package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.transport.TransportFixture.DOWNSTREAM_ID;
import static org.guardmesh.core.transport.TransportFixture.OWN_ID;

import java.util.List;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.transport.StreamWriter;
import org.guardmesh.core.transport.TransportFixture;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.message.AnypathFrame;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.junit.jupiter.api.Test;

class PreviewPublisherTest {
  private final TransportFixture node = new TransportFixture();
  private final StreamWriter writer =
      node.transport.openPreviews(
          node.transport.open(MediaProfile.VIDEO, FlowClass.BASE, "vp8").getStream());
  private int requestCount;
  private final PreviewPublisher publisher = new PreviewPublisher(writer, () -> requestCount++);

  @Test
  void cameraIsNotAskedWhileNobodyNeedsPreviews() {
    updateForMs(false, 3_000);

    assertThat(requestCount).isZero();
  }

  @Test
  void cameraIsAskedOftenEnoughToReplaceAStillBeforeItExpires() {
    updateForMs(true, 6_000);

    assertThat(requestCount).isBetween(6, 12);
  }

  @Test
  void previewGoesToCommandIfItsVideoIsRefused() {
    node.announceOtherFeeds(false);
    updateForMs(true, 10);

    publish(300, 0);

    assertThat(node.takeMessages(AnypathFrame.class))
        .extracting(frame -> frame.part().getPayload())
        .containsExactly(new byte[] {(byte) 0xac, 2, 7});
  }

  @Test
  void previewGoesOnlyToTheTreeIfOnlyAGuardSubscribes() {
    node.send(
        DOWNSTREAM_ID,
        new SymbolRequest(
            writer.getStream().getId(),
            OWN_ID,
            false,
            false,
            0,
            0xffff,
            List.of(),
            0,
            List.of(DOWNSTREAM_ID)));
    updateForMs(false, 30);

    publish(1, 0);

    assertThat(publisher.hasSubscribers()).isTrue();
    assertThat(node.takeMessages(Symbol.class)).isNotEmpty();
    assertThat(node.takeMessages(AnypathFrame.class)).isEmpty();
  }

  @Test
  void onlyOneTimelyPreviewIsSentForEachRequest() {
    publish(1, 0);
    updateForMs(true, 10);
    publish(2, VideoFrame.MAX_AGE_US);
    publish(3, 0);
    publish(4, 0);

    ChunkStore chunks = writer.getStream().getChunks();
    assertThat(chunks.getNewestSequence()).isZero();
    assertThat(chunks.findComplete(0, 0).getData()).containsExactly(3, 7);
  }

  @Test
  void stopEndsTheStream() {
    publisher.stop();

    assertThat(writer.getStream().getState().isEnded()).isTrue();
  }

  private void updateForMs(boolean isCommandRefused, int durationMs) {
    for (int timeMs = 0; timeMs < durationMs; timeMs += 10) {
      publisher.update(isCommandRefused, node.context.getNowUs());
      node.runForMs(10);
    }
  }

  private void publish(long number, long ageUs) {
    long nowUs = node.context.getNowUs();
    publisher.publish(new Preview(number, nowUs - ageUs, new byte[] {7}), nowUs);
    node.runForMs(5);
  }
}
