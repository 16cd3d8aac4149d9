package org.guardmesh.core.transport.keyframe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.transport.TransportFixture.DOWNSTREAM_ID;
import static org.guardmesh.core.transport.TransportFixture.FEED;
import static org.guardmesh.core.transport.TransportFixture.OWN_ID;
import static org.guardmesh.core.transport.TransportFixture.SIBLING_ID;
import static org.guardmesh.core.transport.TransportFixture.UPSTREAM_ID;

import java.util.List;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.StreamWriter;
import org.guardmesh.core.transport.TestChunk;
import org.guardmesh.core.transport.TransportFixture;
import org.guardmesh.core.transport.coding.ErasureCode;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.RankReport;
import org.guardmesh.core.transport.message.Recoding;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What one node does with a later keyframe of eight parts. */
class KeyframeForwarderTest {
  private static final int PART_COUNT = 8;
  private static final int SEQUENCE = 3;

  private final TransportFixture node = new TransportFixture();
  private final Stream stream = node.announce(FEED);
  private TestChunk keyframe;

  @BeforeEach
  void overhearChunks() {
    node.sendChunks(0, SEQUENCE);
    keyframe = node.createChunk(FEED, 0, SEQUENCE, PART_COUNT, true);
  }

  @Test
  void overhearerSendsNothing() {
    node.sendChunk(keyframe);
    node.runForMs(100);

    assertThat(node.takeMessages(Symbol.class)).isEmpty();
  }

  @Test
  void hopOfARequestForwardsThatKeyframeAloneUntilItsRequesterIsComplete() {
    stream.onKeyframeRequest(node.link.findNeighbor(Medium.RADIO, DOWNSTREAM_ID), 0);
    node.sendSymbols(UPSTREAM_ID, keyframe, 0, 1, 2);
    node.runForMs(8);
    assertThat(node.takeMessages(Symbol.class))
        .hasSizeBetween(3, 5)
        .allMatch(symbol -> symbol.getRecoding().isAddressedTo(DOWNSTREAM_ID));

    node.send(DOWNSTREAM_ID, new RankReport(FEED, SEQUENCE, PART_COUNT, RankReport.NO_CORRIDOR, 0));
    node.runForMs(2);
    node.takeMessages(Symbol.class);
    node.sendSymbols(UPSTREAM_ID, keyframe, 3, 4, 5, 6, 7);
    node.sendChunk(node.createChunk(FEED, 0, SEQUENCE + 1, 2, true));
    node.runForMs(100);

    assertThat(node.takeMessages(Symbol.class)).isEmpty();
  }

  @Test
  void hopOfARequestForwardsAChunkThatTheKeyframesLastOneHasOvertaken() {
    stream.onKeyframeRequest(node.link.findNeighbor(Medium.RADIO, DOWNSTREAM_ID), 0);
    TestChunk last = node.createChunk(FEED, 0, SEQUENCE + 1, 2, true);
    node.sendSymbols(UPSTREAM_ID, last, 0);
    node.sendChunk(keyframe);
    node.runForMs(50);

    assertThat(node.takeMessages(Symbol.class))
        .anyMatch(symbol -> symbol.getBurst().chunk().sequence() == SEQUENCE);
  }

  @Test
  void sourceContinuesUntilOneNeighborIsComplete() {
    StreamWriter writer = node.transport.open(MediaProfile.VIDEO, FlowClass.BASE, "vp8");
    long id = writer.getStream().getId();
    writer.getStream().expectViewers(false);
    writer.append(0, node.context.getNowUs(), List.of(keyframe.getData()), true, false, false, 0);
    node.runForMs(50);
    assertThat(node.takeMessages(Symbol.class)).hasSize(PART_COUNT + 1);

    for (int rank : new int[] {5, 6, PART_COUNT, 6}) {
      node.send(DOWNSTREAM_ID, new RankReport(id, 0, rank, RankReport.NO_CORRIDOR, 0));
      node.runForMs(10);
    }

    assertThat(node.takeMessages(Symbol.class)).hasSize(2);
  }

  @Test
  void queueAtTheReceiversSpacesTheSymbols() {
    node.sendChunk(keyframe);
    for (int index = 0; index < 100; index++) {
      node.airtime.onSymbolDelay(200_000);
    }

    requestSymbols(PART_COUNT);
    node.runForMs(20);

    assertThat(node.takeMessages(Symbol.class)).hasSizeBetween(1, 3);
  }

  @Test
  void silentRequesterIsNotPolled() {
    node.sendChunk(keyframe);
    requestSymbols(1);
    node.runForMs(1_000);

    assertThat(node.takeMessages(Symbol.class)).hasSizeBetween(1, 3);
  }

  @Test
  void incompleteHolderAnswersARequesterOfAMuchLowerRank() {
    node.sendSymbols(UPSTREAM_ID, keyframe, 0, 1, 2, 3, 4, 5);
    requestSymbols(3);
    node.runForMs(20);
    assertThat(node.takeMessages(Symbol.class)).isEmpty();

    requestSymbols(PART_COUNT);
    node.runForMs(20);

    assertThat(node.takeMessages(Symbol.class))
        .hasSizeGreaterThanOrEqualTo(6)
        .allMatch(symbol -> symbol.getRecoding().rank() == 6);
  }

  @Test
  void incompleteSupplierYieldsToACompleteOne() {
    stream.onKeyframeRequest(node.link.findNeighbor(Medium.RADIO, DOWNSTREAM_ID), 0);

    for (int index = 0; index < PART_COUNT; index++) {
      sendRecoded(SIBLING_ID, index, DOWNSTREAM_ID);
    }
    node.runForMs(100);

    assertThat(node.takeMessages(Symbol.class)).isEmpty();
  }

  @Test
  void namedReceiverReportsItsRank() {
    for (int index = 0; index < PART_COUNT; index++) {
      sendRecoded(UPSTREAM_ID, index, OWN_ID);
      node.runForMs(1);
    }
    node.runForMs(5);

    assertThat(node.takeMessages(RankReport.class))
        .extracting(RankReport::rank)
        .startsWith(1)
        .endsWith(PART_COUNT)
        .hasSizeLessThan(5);
  }

  @Test
  void symbolWithoutInformationIsNotRecoded() {
    Symbol plain = node.createSymbol(UPSTREAM_ID, keyframe, 0, 0, keyframe.getPayload(0));
    Recoding zeros = new Recoding(1, false, 500, OWN_ID, 0, new int[0], new byte[PART_COUNT]);

    node.send(UPSTREAM_ID, new Symbol(plain.getBurst(), zeros, plain.getPayload()));
    node.runForMs(100);

    assertThat(node.takeMessages(Symbol.class)).isEmpty();
  }

  @Test
  void stoppedFeedGetsNoSymbols() {
    stream.onKeyframeRequest(node.link.findNeighbor(Medium.RADIO, DOWNSTREAM_ID), 0);
    node.terminate(FEED);

    node.sendChunk(keyframe);
    node.runForMs(100);

    assertThat(node.takeMessages(Symbol.class)).isEmpty();
  }

  private void requestSymbols(int count) {
    node.runForMs(10);
    node.send(
        DOWNSTREAM_ID,
        new SymbolRequest(
            FEED,
            OWN_ID,
            false,
            true,
            0,
            0,
            List.of(new SymbolRequest.Deficit(0, SEQUENCE, count)),
            -1,
            List.of()));
  }

  private void sendRecoded(int senderId, int index, int receiverId) {
    Symbol plain = node.createSymbol(senderId, keyframe, index, 0, keyframe.getPayload(index));
    Recoding recoding =
        new Recoding(
            PART_COUNT,
            false,
            RankReport.NO_CORRIDOR,
            0,
            0,
            new int[] {receiverId},
            ErasureCode.getCoefficients(PART_COUNT, index));
    node.send(senderId, new Symbol(plain.getBurst(), recoding, plain.getPayload()));
  }
}
