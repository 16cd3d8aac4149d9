package org.guardmesh.core.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.guardmesh.core.transport.TransportFixture.DOWNSTREAM_ID;
import static org.guardmesh.core.transport.TransportFixture.OWN_ID;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.TestFlows;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.AnypathFrame;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.LimitReport;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The admission of a feed at its source, on an idle channel. */
class StreamWriterTest {
  private final TransportFixture node = new TransportFixture();
  private final StreamWriter writer =
      node.transport.open(MediaProfile.VIDEO, FlowClass.BASE, "vp8");

  @Test
  void feedIsAdmittedBeforeItsFirstFrame() {
    writer.reserve(true);

    assertThat(writer.isRefused()).isFalse();
    assertThat(announce().refusal()).isEqualTo(Announcement.Refusal.NONE);
  }

  @Test
  void feedsThatHaveJustStartedElsewhereTakeTheHeadroomUntilTheyAreMeasured() {
    node.announceOtherFeeds(true);

    writer.reserve(true);
    assertThat(writer.isSuspended()).isTrue();
    assertThat(announce().refusal()).isEqualTo(Announcement.Refusal.ALL);
    reserveForMs(2_000);

    assertThat(writer.isRefused()).isFalse();
  }

  @Test
  void admittedFeedKeepsItsReservationWhenOthersStart() {
    writer.reserve(true);

    node.announceOtherFeeds(true);
    reserveForMs(100);

    assertThat(writer.isRefused()).isFalse();
  }

  @Test
  void onlyAFeedThatRanksAfterSeveralOthersDefersItsKeyframes() {
    assertThat(writer.getDeferral()).isZero();

    node.announceOtherFeeds(false);

    assertThat(writer.getDeferral()).isBetween(0.8, 1.0);
  }

  @Test
  void feedsThatOnlyGuardsWatchReserveNothingOnThePathToCommand() {
    writer.reserve(false);
    node.announceOtherFeeds(true, false);

    writer.reserve(true);

    assertThat(writer.isRefused()).isFalse();
  }

  @Test
  void commandsLaterRequestNeedsItsOwnReservation() {
    writer.reserve(true);
    writer.reserve(false);
    node.announceOtherFeeds(true);

    writer.reserve(true);

    assertThat(writer.getRefusal()).isEqualTo(Announcement.Refusal.COMMAND);
  }

  @ParameterizedTest
  @EnumSource(names = {"PINNED_BASE", "EMERGENCY_BASE"})
  void pinOrEmergencyEndsARefusalAtOnce(FlowClass flowClass) {
    node.announceOtherFeeds(true);
    writer.reserve(true);

    writer.setFlowClass(flowClass);
    writer.reserve(true);

    assertThat(writer.isRefused()).isFalse();
    assertThat(FlowRank.getFlowClass(announce().baseRank())).isEqualTo(flowClass);
  }

  @Test
  void terminatedFeedThatNobodyWatchesStaysSuspendedUntilSomebodyDoes() {
    writer.setFlowClass(FlowClass.UNREQUESTED_BASE);
    report(FlowRank.REFUSED_LEVEL, true);
    reserveForMs(3_000);
    assertThat(writer.isSuspended()).isTrue();

    writer.setFlowClass(FlowClass.BASE);
    assertThat(writer.isSuspended()).isTrue();
    reserveForMs(1_000);

    assertThat(writer.isRefused()).isFalse();
  }

  @Test
  void terminationOnThePathStopsOnlyThePushToCommand() {
    node.announceOtherFeeds(false);
    writer.reserve(true);

    report(FlowRank.REFUSED_LEVEL, false);
    publish(0);
    writer.resend(0);
    node.runForMs(100);

    assertThat(writer.getRefusal()).isEqualTo(Announcement.Refusal.COMMAND);
    assertThat(writer.getStream().getChunks().getNewestSequence()).isZero();
    assertThat(node.takeMessages(AnypathFrame.class)).isEmpty();
  }

  @Test
  void limitReportStopsEnhancementOnThePathForAWhile() {
    node.announceOtherFeeds(false);
    writer.reserve(true);

    report(FlowRank.BASE_LEVEL, false);
    publish(0);
    publish(2);
    assertThat(takePushedLayers()).containsOnly(0);
    node.runForMs(3_000);
    publish(2);

    assertThat(takePushedLayers()).contains(2);
  }

  @Test
  void chunksOfAFrameAreNumberedWithinTheirLayerAndLinked() {
    publish(1);
    writer.append(
        0, node.context.getNowUs(), List.of(new byte[1], new byte[2]), true, false, false, 0);

    ChunkStore chunks = writer.getStream().getChunks();
    assertThat(
            IntStream.range(0, 2)
                .mapToObj(sequence -> chunks.findComplete(0, sequence).getHeader()))
        .extracting(ChunkHeader::length, ChunkHeader::hasMore)
        .containsExactly(tuple(1, true), tuple(2, false));
    assertThat(chunks.getKeySequence()).isZero();
  }

  @Test
  void announcementsAreOrderedAndTellWhetherTheFeedIsStarting() {
    Announcement first = announce();
    publish(0);
    node.runForMs(2_000);

    Announcement second = announce();

    assertThat(second.version()).isGreaterThan(first.version());
    assertThat(List.of(first.isStarting(), second.isStarting())).containsExactly(true, false);
  }

  @Test
  void newStartEndsARefusalAtOnce() {
    writer.reserve(true);
    report(FlowRank.REFUSED_LEVEL, true);
    assertThat(writer.getRefusal()).isEqualTo(Announcement.Refusal.ALL);

    writer.setStart(node.transport.takeStart());
    writer.reserve(true);

    assertThat(writer.isRefused()).isFalse();
  }

  @Test
  void firstFeedsOfAVenueMayUseAirtimeThatLaterOnesMayNot() {
    node.sendChunks(0, 1);
    node.setLoadPercent(50);
    node.sendChunks(1, 10);
    writer.reserve(false);
    assertThat(writer.isRefused()).isFalse();

    node.announceOtherFeeds(false);
    writer.setStart(node.transport.takeStart());
    writer.reserve(false);

    assertThat(writer.isSuspended()).isTrue();
  }

  @Test
  void terminationAtTheSourceSuspendsTheFeed() {
    writer.reserve(false);
    subscribeNeighbor();
    writer.append(0, node.context.getNowUs(), List.of(new byte[100]), true, false, false, 0);
    node.runForMs(10);

    TestFlows.terminateAll(node.airtime);
    node.runForMs(10);

    assertThat(writer.isSuspended()).isTrue();
  }

  @Test
  void backoffDuringAJamEndsWithTheJam() {
    node.setJamPercent(90);
    reserveForMs(3_000);
    for (int count = 0; count < 3; count++) {
      report(FlowRank.REFUSED_LEVEL, true);
      reserveForMs(2_500);
    }
    assertThat(writer.isSuspended()).isTrue();

    node.setJamPercent(0);
    reserveForMs(500);

    assertThat(writer.isSuspended()).isFalse();
  }

  @Test
  void sourceAddsAParitySymbolToEnhancement() {
    subscribeNeighbor();

    writer.append(
        1,
        node.context.getNowUs(),
        List.of(new byte[2 * TestChunk.SYMBOL_BYTES]),
        false,
        false,
        false,
        0);
    node.runForMs(50);

    assertThat(node.takeMessages(Symbol.class)).hasSize(3);
  }

  @Test
  void sourceWithoutSubscribersSendsOnlyAKeyframeThatViewersWaitFor() {
    writer.append(0, node.context.getNowUs(), List.of(new byte[100]), true, false, false, 0);
    node.runForMs(50);
    assertThat(node.takeMessages(Symbol.class)).isEmpty();

    writer.getStream().expectViewers(false);
    writer.append(0, node.context.getNowUs(), List.of(new byte[100]), true, false, false, 0);
    node.runForMs(50);

    assertThat(node.takeMessages(Symbol.class)).isNotEmpty();
  }

  @Test
  void feedBesideCommandNeedsNoPathReservationAndGoesByCustody() {
    node.setLoss(TransportFixture.SCREEN_ID, 0);
    node.runForMs(10_000);
    writer.reserve(false);
    node.announceOtherFeeds(true);

    writer.reserve(true);
    publish(0);

    assertThat(writer.isRefused()).isFalse();
    assertThat(takePushedLayers()).isEmpty();
    assertThat(node.takeMessages(Symbol.class))
        .anyMatch(symbol -> symbol.getBurst().custody() != null);
  }

  private void subscribeNeighbor() {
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
    node.runForMs(5);
  }

  private void reserveForMs(int durationMs) {
    for (int timeMs = 0; timeMs < durationMs; timeMs += 50) {
      node.runForMs(50);
      writer.reserve(true);
    }
  }

  private void report(int level, boolean isTree) {
    writer.onLimit(new LimitReport(writer.getStream().getId(), level, isTree), false);
  }

  private Announcement announce() {
    return writer.createAnnouncement(Announcement.Phase.LIVE, 0, 1_000_000);
  }

  /** Adds a frame for command, as a camera does unless the path is refused. */
  private void publish(int layer) {
    writer.append(
        layer,
        node.context.getNowUs(),
        List.of(new byte[100]),
        false,
        !writer.isRefused(),
        false,
        0);
    node.runForMs(10);
  }

  private List<Integer> takePushedLayers() {
    return node.takeMessages(AnypathFrame.class).stream()
        .filter(frame -> frame.part() != null)
        .map(frame -> frame.part().getBurst().chunk().getLayer())
        .toList();
  }
}
