package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.transport.TransportFixture.FEED;
import static org.guardmesh.core.transport.TransportFixture.SOURCE_ID;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.TransportFixture;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.Symbol;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A camera that has no airtime when it starts. */
class RefusedStartTest {
  private final TransportFixture node = new TransportFixture();

  @ParameterizedTest
  @CsvSource({"80, true", "400, false"})
  void admissionSendsTheFirstKeyframeWhileItIsYoung(int delayMs, boolean isSent)
      throws RefusedException {
    node.announce(FEED);
    node.setLoadPercent(50);
    node.announceOtherFeeds(true);
    node.sendChunks(0, 3);
    Publisher publisher =
        new Publisher(
            node.context,
            node.transport,
            new FeedDirectory(),
            0,
            "vp8",
            () -> false,
            new Encoder(() -> {}, () -> {}));
    publisher.publish(
        new VideoFrame(0, 0, VideoFrame.NO_REFERENCE, node.context.getNowUs(), new byte[5_000]));
    node.runForMs(delayMs);
    assertThat(publisher.getRefusal(false)).isEqualTo(Refusal.NO_AIRTIME);
    assertThat(node.takeMessages(Symbol.class)).isEmpty();

    publisher.onDemand(new Demand(true, true));
    node.runForMs(30);

    assertThat(
            node.takeMessages(Symbol.class).stream()
                .anyMatch(symbol -> symbol.getBurst().chunk().isKeyframe()))
        .isEqualTo(isSent);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void viewerWaitsForTheProbeOfANeighborThatStartsWithIt(boolean isOverheard, int expectedCount) {
    Stream stream = node.announce(FEED);
    long rank = FlowRank.create(FlowClass.UNREQUESTED_BASE, 1, SOURCE_ID);
    node.transport.addAnnouncement(
        new Announcement(
            FEED,
            9,
            Announcement.Phase.LIVE,
            "vp8",
            0,
            true,
            rank,
            5_000_000,
            Announcement.Refusal.ALL,
            false,
            false));
    List<FeedRequest> requests = new ArrayList<>();
    Viewer viewer =
        new Viewer(
            node.context,
            node.transport,
            new FeedDirectory(),
            TestNetwork.createSilentListener(),
            requests::add,
            () -> false,
            SOURCE_ID);
    viewer.offer(stream);
    node.runForMs(250);

    if (isOverheard) {
      viewer.onRequestOverheard(FeedRequest.createProbe(SOURCE_ID));
    }
    node.runForMs(210);

    assertThat(requests).hasSize(expectedCount).allMatch(FeedRequest::isProbe);
  }
}
