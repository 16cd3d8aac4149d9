package org.guardmesh.core.transport.anypath;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;
import static org.guardmesh.core.testing.SeedRepetition.countMiss;
import static org.guardmesh.core.transport.TransportFixture.FEED;
import static org.guardmesh.core.transport.TransportFixture.LAN_ID;
import static org.guardmesh.core.transport.TransportFixture.SIBLING_ID;
import static org.guardmesh.core.transport.TransportFixture.SOURCE_ID;
import static org.guardmesh.core.transport.TransportFixture.UPSTREAM_ID;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.airtime.CongestionSignal;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.TestFlows;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.AnypathCost;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.transport.StreamWriter;
import org.guardmesh.core.transport.TestChunk;
import org.guardmesh.core.transport.TransportFixture;
import org.guardmesh.core.transport.TransportFixture.Sent;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.AnypathFrame;
import org.guardmesh.core.transport.message.LimitReport;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.PartAcknowledgement;
import org.guardmesh.core.transport.message.Prune;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AnypathForwarderTest {
  private static final int HOLD_OFF_MS = 50;
  private static final int UNIT = AnypathCost.UNIT;

  /** A receiver with this much progress forwards at once. */
  private static final int FULL_PROGRESS = 3 * UNIT;

  private TransportFixture node;

  /** The cost of device 1 before any of its parts goes unanswered. */
  private int ownCost;

  @BeforeEach
  void bootGuard() {
    boot(Role.GUARD);
  }

  @Test
  @RepeatOverSeeds(seedCount = 20)
  void closerNodeForwardsAPartWithItsOwnCost() {
    TestChunk chunk = node.createChunk(0, 3);

    sendPart(chunk, 1, UNIT, 0);
    node.runForMs(HOLD_OFF_MS);

    // A beacon can carry an acknowledgement without a part first.
    AnypathFrame frame =
        node.takeMessages(AnypathFrame.class).stream()
            .filter(each -> each.part() != null)
            .findFirst()
            .orElseThrow();
    assertThat(frame.cost()).isCloseTo(ownCost, within(UNIT / 8));
    assertThat(frame.retryCount()).isZero();
    assertThat(frame.holdOffMs()).isPositive();
    assertThat(frame.part().getIndex()).isOne();
    assertThat(frame.part().getPayload()).isEqualTo(chunk.getPayload(1));
  }

  @Test
  void receiverWithMoreProgressForwardsSooner() {
    List<Long> delaysUs =
        IntStream.of(FULL_PROGRESS, UNIT, UNIT / 2, UNIT / 8)
            .mapToObj(this::measureHoldOffUs)
            .toList();

    assertThat(delaysUs).isSorted().doesNotHaveDuplicates();
    assertThat(delaysUs.get(0)).isLessThan(3_000);
    assertThat(delaysUs.get(3)).isBetween(HOLD_OFF_MS * 800L, HOLD_OFF_MS * 1_100L);
  }

  @Test
  void anotherCandidatesCopyRestartsTheHoldOff() {
    TestChunk chunk = node.createChunk(0, 1);
    sendPart(chunk, 0, UNIT, 0);
    node.runForMs(5);

    sendPart(chunk, 0, UNIT / 8, 0);
    node.runForMs(HOLD_OFF_MS * 3 / 4);
    assertThat(takeParts()).isEmpty();
    node.runForMs(HOLD_OFF_MS / 2);

    assertThat(takeParts()).hasSize(1);
  }

  @Test
  void partOfACloserSenderIsIgnored() {
    sendPart(node.createChunk(0, 1), 0, -UNIT / 4, 0);
    node.runForMs(500);

    assertThat(takeParts()).isEmpty();
    assertThat(countAcknowledgementFrames()).isZero();
  }

  @Test
  void closerNodesCopyCancelsOnlyThatPart() {
    TestChunk chunk = node.createChunk(0, 2);
    sendPart(chunk, 0, UNIT / 2, 0);
    sendPart(chunk, 1, UNIT / 2, 0);
    node.runForMs(5);

    sendPart(chunk, 0, -UNIT, 0);
    node.runForMs(200);

    assertThat(takeParts()).extracting(sent -> sent.message().part().getIndex()).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {-UNIT, UNIT / 4})
  void onlyACloserNodesAcknowledgementCancelsAPart(int costExcess) {
    TestChunk chunk = node.createChunk(0, 1);
    sendPart(chunk, 0, UNIT / 2, 0);
    node.runForMs(5);

    acknowledge(chunk, costExcess);
    node.runForMs(HOLD_OFF_MS);

    assertThat(takeParts().isEmpty()).isEqualTo(costExcess < 0);
  }

  @Test
  void acknowledgementOfAnotherStreamOrLayerCancelsNothing() {
    sendPart(node.createChunk(0, 1), 0, UNIT / 2, 0);
    node.runForMs(5);

    acknowledge(node.createChunk(FEED, 1, 0, 1, false), -UNIT);
    acknowledge(node.createChunk(StreamId.toPreviews(FEED), 0, 0, 1, false), -UNIT);
    node.runForMs(HOLD_OFF_MS);

    assertThat(takeParts()).isNotEmpty();
  }

  @Test
  void partOfALaterFeedIsRetriedAtGrowingIntervalsUntilItExpires() {
    long laterFeed = StreamId.create(200, 0, 0, MediaProfile.VIDEO);
    node.announceOtherFeeds(false);
    TestChunk chunk = node.createChunk(laterFeed, 0, 0, 1, false);

    sendPart(chunk, 0, UNIT, 0);
    node.runForMs(3_000);

    List<Sent<AnypathFrame>> parts = takeParts();
    assertThat(parts).hasSizeBetween(5, 25);
    assertThat(parts)
        .extracting(sent -> sent.message().retryCount())
        .isEqualTo(IntStream.range(0, parts.size()).boxed().toList());
    long firstGapUs = parts.get(1).timeUs() - parts.get(0).timeUs();
    assertThat(firstGapUs).isGreaterThan(parts.get(0).message().holdOffMs() * 1_000L);
    assertThat(parts.get(4).timeUs() - parts.get(3).timeUs()).isGreaterThan(firstGapUs + 5_000);
    assertThat(parts)
        .allMatch(
            sent -> sent.timeUs() <= chunk.header().sourceTimeUs() + MediaProfile.VIDEO.maxAgeUs());
  }

  @Test
  void partOfTheFirstFeedIsRetriedPromptlyBeforeItBacksOff() {

    sendPart(node.createChunk(0, 1), 0, UNIT, 0);
    node.runForMs(1_000);

    List<Sent<AnypathFrame>> parts = takeParts();
    long secondGapUs = parts.get(2).timeUs() - parts.get(1).timeUs();
    long fourthGapUs = parts.get(4).timeUs() - parts.get(3).timeUs();
    assertThat(fourthGapUs).isLessThan(secondGapUs + 8_000);
    assertThat(parts.get(8).timeUs() - parts.get(7).timeUs()).isGreaterThan(secondGapUs + 8_000);
  }

  @Test
  void unansweredPartRaisesTheNodesCostForAWhileButKeepsItsOwn() {
    sendPart(node.createChunk(0, 1), 0, UNIT, 0);
    node.runForMs(1_000);
    assertThat(node.gradient.getAnypath().getCost()).isGreaterThan(ownCost + UNIT / 2);

    node.runForMs(6_000);

    assertThat(node.gradient.getAnypath().getCost()).isCloseTo(ownCost, within(UNIT / 2));
    assertThat(takeParts()).allMatch(sent -> sent.message().cost() <= ownCost);
  }

  @Test
  void acknowledgementEndsTheRetries() {
    TestChunk chunk = node.createChunk(0, 1);
    sendPart(chunk, 0, FULL_PROGRESS, 0);
    node.runForMs(5);

    acknowledge(chunk, -UNIT);
    node.runForMs(1_000);

    assertThat(takeParts()).hasSize(1);
  }

  @Test
  void enhancementIsGivenUpAfterAFewRetries() {
    sendPart(node.createChunk(FEED, 1, 0, 1, false), 0, UNIT, 0);
    node.runForMs(1_000);

    assertThat(takeParts()).hasSizeBetween(1, 3);
  }

  @Test
  void retryOfAPartThatHasPassedIsAcknowledgedAndNotForwarded() {
    TestChunk chunk = node.createChunk(0, 1);
    sendPart(chunk, 0, -UNIT, 0);
    node.runForMs(5);
    sendPart(chunk, 0, UNIT, 0);
    node.runForMs(100);
    assertThat(takeParts()).isEmpty();
    assertThat(countAcknowledgementFrames()).isZero();

    sendPart(chunk, 0, UNIT, 1);
    node.runForMs(HOLD_OFF_MS);

    assertThat(node.takeMessages(AnypathFrame.class))
        .isNotEmpty()
        .allMatch(frame -> frame.part() == null && isAcknowledged(frame, chunk, 0));
    assertThat(countAcknowledgementFrames()).isOne();
  }

  @Test
  void acknowledgementIsOmittedIfAnotherNodeSendsItFirst() {
    TestChunk chunk = node.createChunk(0, 1);
    sendPart(chunk, 0, -UNIT, 0);
    node.runForMs(5);

    sendPart(chunk, 0, UNIT, 1);
    node.runForMs(1);
    acknowledge(chunk, 0);
    node.runForMs(200);

    assertThat(takeParts()).isEmpty();
    assertThat(countAcknowledgementFrames()).isZero();
  }

  @Test
  void forwardedPartAcknowledgesTheOtherStreams() {
    TestChunk passed = node.createChunk(StreamId.toPreviews(FEED), 0, 7, 1, false);
    sendPart(passed, 0, -UNIT, 0);
    node.runForMs(20);

    sendPart(node.createChunk(0, 1), 0, FULL_PROGRESS, 0);
    node.runForMs(10);

    assertThat(takeParts())
        .singleElement()
        .matches(sent -> isAcknowledged(sent.message(), passed, 0));
  }

  @Test
  void nodeThatIsNoCloserRescuesAStuckPartOnce() {
    for (int sequence = 0; sequence < 20; sequence++) {
      TestChunk chunk = node.createChunk(sequence, 2);
      sendPart(chunk, 0, -UNIT / 4, 1);
      sendPart(chunk, 1, -UNIT / 4, 10);
      node.runForMs(200);
    }

    List<Symbol> parts = takeParts().stream().map(sent -> sent.message().part()).toList();
    assertThat(parts).extracting(Symbol::getIndex).containsOnly(1);
    assertThat(parts)
        .extracting(part -> part.getBurst().chunk().sequence())
        .hasSizeBetween(2, 18)
        .doesNotHaveDuplicates();
  }

  @Test
  void commandAcknowledgesAPartAndSharesItOnceOnTheLan() {
    boot(Role.SCREEN);
    TestChunk chunk = node.createChunk(0, 2);

    sendPart(chunk, 1, UNIT, 0);
    node.runForMs(HOLD_OFF_MS / 2);
    sendPart(chunk, 1, UNIT, 1);
    node.runForMs(200);

    List<Sent<AnypathFrame>> frames = node.takeSent(AnypathFrame.class);
    assertThat(frames)
        .filteredOn(sent -> sent.medium() == Medium.LAN)
        .singleElement()
        .matches(sent -> Arrays.equals(sent.message().part().getPayload(), chunk.getPayload(1)));
    assertThat(frames)
        .filteredOn(sent -> sent.medium() == Medium.RADIO)
        .extracting(Sent::message)
        .isNotEmpty()
        .allMatch(frame -> frame.cost() == 0 && frame.part() == null)
        .allMatch(frame -> isAcknowledged(frame, chunk, 1) && !isAcknowledged(frame, chunk, 0));
    assertThat(countAcknowledgementFrames()).isEqualTo(2);
  }

  @Test
  void partFromTheLanIsNotPutOnTheRadio() {
    TestChunk chunk = node.createChunk(0, 1);

    node.send(
        LAN_ID,
        new AnypathFrame(
            9 * UNIT,
            0,
            0,
            0,
            node.createSymbol(LAN_ID, chunk, 0, 0, chunk.getPayload(0)),
            List.of()));
    node.runForMs(200);

    assertThat(takeParts()).isEmpty();
    assertThat(countAcknowledgementFrames()).isZero();
  }

  @Test
  void sourceSendsEveryPartOfAChunkUncodedInOneBurst() {
    TestChunk chunk = node.createChunk(0, 4);

    publish(List.of(chunk.getData()));
    node.runForMs(10);

    List<Symbol> parts = takeParts().stream().map(sent -> sent.message().part()).toList();
    assertThat(parts)
        .extracting(Symbol::getIndex, Symbol::getRemaining)
        .containsExactly(tuple(0, 3), tuple(1, 2), tuple(2, 1), tuple(3, 0));
    assertThat(parts)
        .allMatch(part -> Arrays.equals(part.getPayload(), chunk.getPayload(part.getIndex())));
  }

  @Test
  void sourceHoldsBackALargeFrameUntilItsFirstPartsHavePassed() {
    long stream = publish(Collections.nCopies(6, node.createChunk(0, 5).getData()));
    node.runForMs(300);
    assertThat(takeParts())
        .filteredOn(sent -> sent.message().retryCount() == 0)
        .hasSizeBetween(5, 20);

    acknowledge(node.createChunk(stream, 0, 0, 5, false), -UNIT);
    acknowledge(node.createChunk(stream, 0, 1, 5, false), -UNIT);
    node.runForMs(150);

    assertThat(takeParts()).anyMatch(sent -> sent.message().retryCount() == 0);
  }

  @Test
  void forwarderDefersToAnOverheardBurstAndThenSendsVoiceFirst() {
    TestChunk video = node.createChunk(0, 1);
    TestChunk voice =
        node.createChunk(StreamId.create(SOURCE_ID, 0, 1, MediaProfile.VOICE), 0, 0, 1, false);
    TestChunk other = node.createChunk(1, 5);
    long startUs = node.getNowUs();

    node.send(SIBLING_ID, node.createSymbol(SIBLING_ID, other, 0, 9, other.getPayload(0)));
    node.runForMs(1);
    sendPart(video, 0, FULL_PROGRESS, 0);
    sendPart(voice, 0, FULL_PROGRESS, 0);
    node.runForMs(12);

    List<Sent<AnypathFrame>> parts = takeParts();
    assertThat(parts)
        .extracting(sent -> sent.message().part().getBurst().advert().stream())
        .containsExactly(voice.stream(), FEED);
    assertThat(parts.get(0).timeUs() - startUs)
        .isGreaterThan(9L * other.header().getSymbolAirtimeUs());
  }

  @Test
  void terminatedFlowIsDroppedAndReportedToItsSource() {
    sendPart(node.createChunk(0, 1), 0, -UNIT, 0);
    node.runForMs(5);
    node.terminate(FEED);

    for (int sequence = 1; sequence < 150; sequence++) {
      sendPart(node.createChunk(sequence, 1), 0, FULL_PROGRESS, 0);
      node.runForMs(5);
    }

    assertThat(takeParts()).isEmpty();
    assertThat(node.limitReports)
        .containsOnly(new LimitReport(FEED, FlowRank.REFUSED_LEVEL, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalWithdrawsOlderPartsUnlessTheCameraHasJustStarted(boolean isStarting) {
    TestChunk chunk = node.createChunk(0, 1);
    node.runForMs(50);
    node.transport.addAnnouncement(
        new Announcement(
            FEED,
            100,
            Announcement.Phase.LIVE,
            "vp8",
            0,
            isStarting,
            chunk.header().baseRank(),
            0,
            Announcement.Refusal.COMMAND,
            false,
            false));

    sendPart(chunk, 0, FULL_PROGRESS, 0);
    node.runForMs(HOLD_OFF_MS);

    assertThat(takeParts().isEmpty()).isEqualTo(!isStarting);
  }

  @Test
  void ownStopIsFloodedToTheSource() {
    node.setLoadPercent(30);
    for (int sequence = 0; sequence < 50; sequence++) {
      sendPart(node.createChunk(sequence, 1), 0, -UNIT, 0);
      node.runForMs(10);
    }

    node.airtime.onSignal(
        new CongestionSignal(
            CongestionSignal.Cause.OVERLOAD, FlowRank.FIRST_VIDEO, CongestionSignal.ALL, 0, 0));
    node.runForMs(200);

    assertThat(node.floodedLimitReports)
        .singleElement()
        .matches(report -> report.stream() == FEED && report.level() == FlowRank.REFUSED_LEVEL);
    assertThat(node.limitReports).isEmpty();
  }

  @Test
  void pauseForAlertsDropsPartsWithoutAReport() {
    node.airtime.onSignal(CongestionSignal.createForAlerts(FlowClass.PINNED_BASE, 100_000));

    sendPart(node.createChunk(0, 1), 0, FULL_PROGRESS, 0);
    node.runForMs(500);

    assertThat(takeParts()).isEmpty();
    assertThat(node.limitReports).isEmpty();
  }

  @Test
  void partsThatAreDueTogetherLeaveInRankAndSequenceOrder() {
    long newerFeed = StreamId.create(SOURCE_ID + 1, 0, 0, MediaProfile.VIDEO);
    TestChunk other = node.createChunk(9, 5);
    node.send(SIBLING_ID, node.createSymbol(SIBLING_ID, other, 0, 9, other.getPayload(0)));
    node.runForMs(1);

    sendPart(node.createChunk(newerFeed, 0, 0, 1, false), 0, FULL_PROGRESS, 0);
    sendPart(node.createChunk(2, 1), 0, FULL_PROGRESS, 0);
    sendPart(node.createChunk(1, 1), 0, FULL_PROGRESS, 0);
    node.runForMs(12);

    assertThat(takeParts())
        .extracting(sent -> sent.message().part().getBurst())
        .extracting(burst -> burst.advert().stream(), burst -> burst.chunk().sequence())
        .containsExactly(tuple(FEED, 1), tuple(FEED, 2), tuple(newerFeed, 0));
  }

  @Test
  void forwardedPartAcknowledgesItselfAndIsNotTakenAgain() {
    TestChunk chunk = node.createChunk(0, 1);
    sendPart(chunk, 0, FULL_PROGRESS, 0);
    node.runForMs(3);

    sendPart(chunk, 0, FULL_PROGRESS, 0);
    node.runForMs(3);

    assertThat(takeParts())
        .singleElement()
        .matches(sent -> isAcknowledged(sent.message(), chunk, 0));
  }

  @Test
  void forwardedPartMakesAnOwedAcknowledgementUnnecessary() {
    TestChunk passed = node.createChunk(0, 1);
    TestChunk next = node.createChunk(1, 1);
    sendPart(passed, 0, -UNIT, 0);
    node.runForMs(5);

    sendPart(passed, 0, UNIT, 1);
    sendPart(next, 0, FULL_PROGRESS, 0);
    node.runForMs(4);
    acknowledge(next, -UNIT);
    node.runForMs(200);

    assertThat(takeParts())
        .singleElement()
        .matches(sent -> isAcknowledged(sent.message(), passed, 0));
    assertThat(countAcknowledgementFrames()).isZero();
  }

  @Test
  void sourcePausesBetweenItsBurstsForTheNextHops() {
    publish(Collections.nCopies(2, node.createChunk(0, 5).getData()));
    node.runForMs(25);

    List<Sent<AnypathFrame>> parts =
        takeParts().stream().filter(sent -> sent.message().retryCount() == 0).toList();
    int burstCount = parts.get(0).message().part().getRemaining() + 1;
    long burstUs = parts.get(burstCount - 1).timeUs() - parts.get(0).timeUs();
    assertThat(parts.get(burstCount).timeUs() - parts.get(burstCount - 1).timeUs())
        .isGreaterThan(burstUs);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "0, 9, true", "1, 9, false"})
  void onlyRepeatedRetriesOfABaseChunkCountTowardsTermination(
      int layer, int retryCount, boolean isCounted) {
    sendPart(node.createChunk(FEED, layer, 0, 1, false), 0, -2 * UNIT, retryCount);
    node.runForMs(2);

    assertThat(TestFlows.sumLateCounts(node.airtime) > 0).isEqualTo(isCounted);
  }

  @Test
  void ownRetriesCountTowardsTermination() {
    sendPart(node.createChunk(0, 1), 0, FULL_PROGRESS, 0);
    node.runForMs(5);
    assertThat(TestFlows.sumLateCounts(node.airtime)).isZero();

    node.runForMs(500);

    assertThat(TestFlows.sumLateCounts(node.airtime)).isPositive();
  }

  @Test
  void ownPartsAreChargedToTheirFlow() {
    publish(List.of(new byte[100]));
    node.runForMs(5);

    assertThat(node.context.getCounters(MediaCounter.class).get(MediaCounter.MEDIA_PARTS_FORWARDED))
        .isOne();
    TestFlows.terminateAll(node.airtime);
    node.runForMs(500);

    assertThat(takeParts()).hasSize(1);
    assertThat(node.context.getCounters(MediaCounter.class).get(MediaCounter.MEDIA_DROPPED_REFUSED))
        .isOne();
  }

  @Test
  void acknowledgementsOfTheLatestStreamsComeFirst() {
    List<Integer> expectedTags = new ArrayList<>();
    for (int source = 20; source < 24; source++) {
      long stream = StreamId.create(source, 0, 0, MediaProfile.VIDEO);
      expectedTags.add(0, StreamId.getTag(stream));
      sendPart(node.createChunk(stream, 0, 0, 1, false), 0, source < 23 ? -UNIT : FULL_PROGRESS, 0);
      node.runForMs(5);
    }

    assertThat(takeParts().get(0).message().acknowledgements())
        .extracting(PartAcknowledgement::streamTag)
        .isEqualTo(expectedTags);
  }

  /** 6% of the seeds miss. */
  @Test
  @RepeatOverSeeds(seedCount = 20, maxMissCount = 6)
  void unrelatedBroadcastAcknowledgesAnOverheardPartWhileItIsRecent() {
    TestChunk chunk = node.createChunk(0, 1);
    sendPart(chunk, 0, -UNIT, 0);
    node.runForMs(15);

    countMiss(
        () ->
            assertThat(takePiggybackedFrames())
                .singleElement()
                .matches(frame -> isAcknowledged(frame, chunk, 0)));
    countMiss(() -> assertThat(takePiggybackedFrames()).isEmpty());

    node.runForMs(400);

    assertThat(takePiggybackedFrames()).isEmpty();
    assertThat(countAcknowledgementFrames()).isZero();
  }

  @Test
  void laterPartsStateARisenCostAlthoughSomePartIsAlwaysPending() {
    int laterCost = 0;
    for (int sequence = 0; sequence < 100; sequence++) {
      sendPart(node.createChunk(sequence, 1), 0, 8 * UNIT, 0);
      node.runForMs(40);
      laterCost =
          takeParts().stream()
              .mapToInt(sent -> sent.message().cost())
              .reduce(sequence < 50 ? 0 : laterCost, Math::max);
    }
    assertThat(laterCost).isGreaterThan(ownCost + UNIT);
  }

  @Test
  void unansweredPartStartsAgainAtARisenCostAndIgnoresTheEarlierClaims() {
    node.openDetour();
    TestChunk chunk = node.createChunk(0, 1);
    sendPart(chunk, 0, UNIT, 0);
    node.runForMs(30);

    node.cutGateway();
    node.runForMs(700);

    AnypathFrame restarted =
        takeParts().stream()
            .map(Sent::message)
            .filter(frame -> frame.generation() == 1)
            .findFirst()
            .orElseThrow();
    assertThat(restarted.cost()).isGreaterThan(ownCost + UNIT);
    assertThat(restarted.retryCount()).isZero();
    // A neighbor that repeats this node's own earlier claim does not have the part.
    acknowledge(chunk, UNIT / 2);
    node.runForMs(400);
    assertThat(takeParts()).isNotEmpty();
  }

  @Test
  void nodeThatIsNoCloserAcknowledgesARetryForTheForwarderThatItHasHeard() {
    TestChunk chunk = node.createChunk(0, 1);
    sendPart(chunk, 0, -2 * UNIT, 0);
    node.runForMs(5);

    sendPart(chunk, 0, -UNIT / 4, 1);
    node.runForMs(HOLD_OFF_MS);

    assertThat(node.takeMessages(AnypathFrame.class))
        .anyMatch(frame -> frame.cost() < ownCost - UNIT / 4 && isAcknowledged(frame, chunk, 0));
  }

  /** Broadcasts another message from device 1, and returns the frames that come with it. */
  private List<AnypathFrame> takePiggybackedFrames() {
    node.takeMessages(AnypathFrame.class);
    node.link.broadcast(Medium.RADIO, TrafficClass.SIGNAL, new Prune(FEED, false), Timer.NEVER);
    node.runForMs(3);
    return node.takeMessages(AnypathFrame.class);
  }

  private long countAcknowledgementFrames() {
    return node.context
        .getCounters(MediaCounter.class)
        .get(MediaCounter.MEDIA_ACKNOWLEDGEMENTS_SENT);
  }

  private void boot(Role role) {
    node = new TransportFixture(1, role);
    // The adverts of the round at 8 s would carry acknowledgements.
    node.runForMs(200);
    ownCost = node.gradient.getAnypath().getCost();
  }

  private long measureHoldOffUs(int progress) {
    boot(Role.GUARD);
    long startUs = node.getNowUs();
    sendPart(node.createChunk(0, 1), 0, progress, 0);
    node.runForMs(2 * HOLD_OFF_MS);
    return takeParts().get(0).timeUs() - startUs;
  }

  /** Publishes a base frame for command at device 1, and returns its stream. */
  private long publish(List<byte[]> chunks) {
    node.announceOtherFeeds(false);
    StreamWriter writer = node.transport.open(MediaProfile.VIDEO, FlowClass.BASE, "vp8");
    writer.append(0, node.context.getNowUs(), chunks, false, true, false, 0);
    return writer.getStream().getId();
  }

  /** Sends a part from a node whose cost exceeds that of device 1 by {@code costExcess}. */
  private void sendPart(TestChunk chunk, int index, int costExcess, int retryCount) {
    Symbol part = node.createSymbol(UPSTREAM_ID, chunk, index, 0, chunk.getPayload(index));
    node.send(
        UPSTREAM_ID,
        new AnypathFrame(ownCost + costExcess, HOLD_OFF_MS, retryCount, 0, part, List.of()));
  }

  private void acknowledge(TestChunk chunk, int costExcess) {
    PartAcknowledgement whole =
        new PartAcknowledgement(
            StreamId.getTag(chunk.stream()),
            chunk.header().getLayer(),
            0,
            chunk.getSequence(),
            1,
            new int[0]);
    node.send(SIBLING_ID, new AnypathFrame(ownCost + costExcess, 0, 0, 0, null, List.of(whole)));
  }

  private List<Sent<AnypathFrame>> takeParts() {
    return node.takeSent(AnypathFrame.class).stream()
        .filter(sent -> sent.message().part() != null)
        .toList();
  }

  private static boolean isAcknowledged(AnypathFrame frame, TestChunk chunk, int index) {
    return frame.acknowledgements().stream()
        .filter(entry -> entry.streamTag() == StreamId.getTag(chunk.stream()))
        .anyMatch(entry -> (entry.getParts(chunk.getSequence()) >> index & 1) != 0);
  }
}
