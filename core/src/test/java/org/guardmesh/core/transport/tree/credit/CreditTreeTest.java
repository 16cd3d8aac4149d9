package org.guardmesh.core.transport.tree.credit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.guardmesh.core.transport.TransportFixture.DOWNSTREAM_ID;
import static org.guardmesh.core.transport.TransportFixture.FEED;
import static org.guardmesh.core.transport.TransportFixture.LAN_ID;
import static org.guardmesh.core.transport.TransportFixture.OWN_ID;
import static org.guardmesh.core.transport.TransportFixture.SIBLING_ID;
import static org.guardmesh.core.transport.TransportFixture.UPSTREAM_ID;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.TestFlows;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.StreamWriter;
import org.guardmesh.core.transport.TestChunk;
import org.guardmesh.core.transport.TransportFixture;
import org.guardmesh.core.transport.TransportFixture.Sent;
import org.guardmesh.core.transport.message.LimitReport;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.Prune;
import org.guardmesh.core.transport.message.Status;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.guardmesh.core.transport.message.SymbolRequest.Deficit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node sends unasked, after it has overheard chunks 0 to 2 of four symbols each. */
class CreditTreeTest {
  private final TransportFixture node = new TransportFixture();
  private final Stream stream = node.announce(FEED);
  private int nextSequence = 3;

  @BeforeEach
  void overhearChunks() {
    node.sendChunks(0, 3);
  }

  @Test
  void overhearerSendsNothing() {
    assertThat(countForwardedSymbols(5)).containsOnly(0);
    assertThat(node.takeMessages(SymbolRequest.class)).isEmpty();
    assertThat(stream.hasChildren()).isFalse();
  }

  @Test
  void consumerGetsEachChunkOnce() {
    List<byte[]> received = new ArrayList<>();
    stream.subscribe(chunk -> received.add(chunk.getData()));
    TestChunk chunk = node.createChunk(3, 3);

    node.sendSymbols(UPSTREAM_ID, chunk, 0, 17);
    node.sendSymbols(SIBLING_ID, chunk, 40, 41, 42);
    node.runForMs(20);

    assertThat(received).containsExactly(chunk.getData());
  }

  @Test
  void answerEarnsAPartOfTheNextChunks() {
    request(Requests.createNamed(OWN_ID, new Deficit(0, 2, 4)));

    assertThat(stream.hasChildren()).isTrue();
    assertThat(countForwardedSymbols(3)).allMatch(count -> count < 4).anyMatch(count -> count > 0);
    assertThat(stream.isForwarding()).isTrue();
  }

  @Test
  void smallCreditSendsNothingOfALaterKeyframe() {
    request(Requests.createNamed(OWN_ID, new Deficit(0, 2, 1)));

    node.sendChunk(node.createChunk(FEED, 0, 3, 4, true));
    node.runForMs(100);

    assertThat(stream.hasChildren()).isTrue();
    assertThat(node.takeMessages(Symbol.class)).isEmpty();
  }

  @Test
  void smallerDeficitEarnsLess() {
    request(Requests.createNamed(OWN_ID, new Deficit(0, 2, 1)));

    assertThat(countForwardedSymbols(3)).filteredOn(count -> count > 0).hasSizeLessThan(2);
  }

  @Test
  void lateJoinerEarnsItsSupplierLessThanAViewerWithLosses() {
    List<Integer> symbolCounts = new ArrayList<>();
    for (boolean isJoining : List.of(false, true)) {
      CreditTreeTest tree = new CreditTreeTest();
      tree.overhearChunks();
      tree.node.sendChunk(tree.node.createChunk(FEED, 0, tree.nextSequence++, 4, true));
      tree.node.runForMs(50);
      tree.request(
          new SymbolRequest(
              FEED,
              OWN_ID,
              false,
              isJoining,
              0,
              4 * SourceDepth.UNIT,
              List.of(new Deficit(0, 3, 4)),
              -1,
              List.of()));
      symbolCounts.add(tree.countForwardedSymbols(6).stream().mapToInt(count -> count).sum());
    }

    assertThat(symbolCounts.get(1)).isLessThan(symbolCounts.get(0));
  }

  @Test
  void repairOfEnhancementEarnsNothing() {
    node.sendChunk(node.createChunk(FEED, 1, 0, 2, false));
    node.runForMs(10);

    request(Requests.createNamed(OWN_ID, new Deficit(1, 0, 2)));

    assertThat(countForwardedSymbols(3)).containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAViewerForwardsForAShallowerNode(boolean isViewer) {
    if (isViewer) {
      stream.subscribe(chunk -> {});
    }

    request(
        new SymbolRequest(
            FEED,
            OWN_ID,
            false,
            false,
            0,
            SourceDepth.UNIT,
            List.of(new Deficit(0, 2, 4)),
            -1,
            List.of()));

    assertThat(stream.hasChildren()).isEqualTo(isViewer);
  }

  @ParameterizedTest
  @CsvSource({"10, true", "1, false"})
  void overhearerFetchesAChunkThatItIsNamedForOnlyByADeeperNode(int hopCount, boolean isFetched) {
    node.sendSymbols(UPSTREAM_ID, node.createChunk(3, 4), 0);
    node.runForMs(30);

    request(
        new SymbolRequest(
            FEED,
            OWN_ID,
            false,
            false,
            0,
            hopCount * SourceDepth.UNIT,
            List.of(new Deficit(0, 3, 4)),
            -1,
            List.of()));
    node.runForMs(50);

    assertThat(takeDeficits().contains(new Deficit(0, 3, 3))).isEqualTo(isFetched);
  }

  @Test
  void urgentRequestOfAnEstablishedHopFetchesItsGap() {
    node.sendChunks(3, 10);
    node.sendSymbols(UPSTREAM_ID, node.createChunk(13, 4), 0);
    node.sendChunks(14, 1);

    request(
        new SymbolRequest(
            FEED,
            OWN_ID,
            false,
            true,
            0,
            3 * SourceDepth.UNIT,
            List.of(new Deficit(0, 13, 4)),
            14,
            List.of(DOWNSTREAM_ID)));
    node.runForMs(50);

    assertThat(takeDeficits()).contains(new Deficit(0, 13, 3));
  }

  @Test
  void branchGetsWholeChunksAndThenEverLessUntilTheNodeLeaves() {
    request(Requests.createRouted(3, DOWNSTREAM_ID));

    List<Integer> counts = countForwardedSymbols(59);

    assertThat(counts.subList(0, 2)).allMatch(count -> count >= 4);
    assertThat(counts).contains(3, 2, 1);
    assertThat(counts.subList(55, 59)).containsOnly(0);
    assertThat(node.takeMessages(Prune.class)).hasSizeBetween(1, 2);
  }

  @Test
  void branchEndsAtANodeThatHasCurrentData() {
    request(Requests.createRouted(3, DOWNSTREAM_ID));

    assertThat(node.takeMessages(SymbolRequest.class)).isEmpty();
    assertThat(node.takeMessages(Status.class))
        .singleElement()
        .matches(
            status ->
                status.advert().keySequence() == 0
                    && status.advert().holds(1)
                    && status.advert().cost() == 2 * SourceDepth.UNIT
                    && status.refusalUs() == 0);
  }

  @Test
  void nodeWithoutCurrentDataExtendsTheBranchAroundItsEarlierHops() {
    node.runForMs(2_000);

    node.send(DOWNSTREAM_ID, Requests.createRouted(3, UPSTREAM_ID, DOWNSTREAM_ID));
    node.runForMs(5);

    assertThat(node.takeMessages(SymbolRequest.class))
        .extracting(SymbolRequest::supplier, SymbolRequest::isOpen, SymbolRequest::recentIds)
        .containsExactly(tuple(SIBLING_ID, false, List.of(UPSTREAM_ID, DOWNSTREAM_ID, OWN_ID)));
    assertThat(node.takeMessages(Status.class)).isEmpty();
  }

  @Test
  void forwarderFetchesWhatItLacks() {
    request(Requests.createRouted(3, DOWNSTREAM_ID));

    node.sendSymbols(UPSTREAM_ID, node.createChunk(3, 4), 0, 1);
    node.runForMs(60);

    assertThat(node.takeMessages(SymbolRequest.class).get(0).deficits())
        .containsExactly(new Deficit(0, 3, 2));
  }

  @Test
  void branchWhoseFeedNeverArrivesIsGivenUp() {
    request(Requests.createRouted(3, DOWNSTREAM_ID));
    node.runForMs(11_000);
    node.takeMessages(SymbolRequest.class);

    node.runForMs(3_000);

    assertThat(stream.hasChildren()).isFalse();
    assertThat(node.takeMessages(SymbolRequest.class)).isEmpty();
  }

  @Test
  void forwarderLeavesWhenItsLastRequesterPrunes() {
    request(Requests.createRouted(3, DOWNSTREAM_ID));
    node.send(SIBLING_ID, Requests.createRouted(3, SIBLING_ID));
    node.runForMs(5);

    node.send(DOWNSTREAM_ID, new Prune(FEED, true));
    assertThat(countForwardedSymbols(2)).doesNotContain(0);
    node.send(SIBLING_ID, new Prune(FEED, true));
    node.runForMs(5);

    assertThat(node.takeMessages(Prune.class)).hasSizeBetween(1, 2);
    assertThat(countForwardedSymbols(2)).containsOnly(0);
  }

  @Test
  void chunkThatWasOverheardSeveralTimesIsSkipped() {
    request(Requests.createNamed(OWN_ID, new Deficit(0, 2, 4)));
    TestChunk chunk = node.createChunk(3, 2);

    node.sendSymbols(UPSTREAM_ID, chunk, 0, 1, 2, 3, 4, 5, 6, 7);
    node.runForMs(100);

    assertThat(node.takeMessages(Symbol.class)).isEmpty();
  }

  @Test
  void terminatedFeedIsNeitherForwardedNorRepairedAndItsRequesterIsTold() {
    request(Requests.createRouted(3, DOWNSTREAM_ID));
    node.takeMessages(Status.class);
    node.terminate(FEED);

    node.send(DOWNSTREAM_ID, Requests.createNamed(OWN_ID, new Deficit(0, 2, 1)));
    node.runForMs(20);
    node.send(DOWNSTREAM_ID, Requests.createOpen(new Deficit(0, 2, 1)));

    assertThat(countForwardedSymbols(2)).containsOnly(0);
    assertThat(node.takeMessages(Status.class))
        .singleElement()
        .matches(status -> status.refusalUs() > 0);
    assertThat(node.limitReports).isEmpty();
  }

  @Test
  void lanRequesterGetsWholeChunksUntilItStopsRenewing() {
    node.send(LAN_ID, Requests.createRouted(3, LAN_ID));
    node.runForMs(5);
    assertThat(stream.hasChildren()).isTrue();

    node.sendChunks(3, 15);
    assertThat(node.takeSent(Symbol.class))
        .extracting(Sent::medium)
        .hasSize(60)
        .containsOnly(Medium.LAN);
    nextSequence = 18;

    assertThat(countForwardedSymbols(30).subList(25, 30)).containsOnly(0);
    assertThat(stream.hasChildren()).isFalse();
  }

  @Test
  void chunkThatCameFromTheLanIsNotSentBackOnIt() {
    node.send(LAN_ID, Requests.createRouted(3, LAN_ID));
    node.runForMs(5);

    node.sendSymbols(LAN_ID, node.createChunk(3, 2), 0, 1);
    node.runForMs(50);

    assertThat(node.takeMessages(Symbol.class)).isEmpty();
  }

  @Test
  void screenThatIsPushedToAsksForNothing() {
    TransportFixture screen = new TransportFixture(1, Role.SCREEN);

    screen.announce(FEED).subscribe(chunk -> {});
    screen.runForMs(1_000);

    assertThat(screen.takeMessages(SymbolRequest.class)).isEmpty();
  }

  @Test
  void sourceSendsOnlyAfterARequest() {
    StreamWriter writer = node.transport.open(MediaProfile.VIDEO, FlowClass.BASE, "vp8");
    List<byte[]> chunks = List.of(node.createChunk(0, 4).getData());
    writer.append(0, node.context.getNowUs(), chunks, false, false, false, 0);
    node.runForMs(50);
    assertThat(node.takeMessages(Symbol.class)).isEmpty();
    request(
        new SymbolRequest(
            writer.getStream().getId(),
            OWN_ID,
            false,
            false,
            0,
            SourceDepth.UNKNOWN,
            List.of(),
            0,
            List.of(DOWNSTREAM_ID)));

    writer.append(0, node.context.getNowUs(), chunks, false, false, false, 0);
    node.runForMs(10);

    assertThat(node.takeMessages(Symbol.class))
        .hasSizeBetween(4, 7)
        .allMatch(symbol -> symbol.getBurst().advert().cost() == 0);
    assertThat(node.takeMessages(SymbolRequest.class)).isEmpty();
  }

  @Test
  void branchEndsSoonerOnAnOverloadedChannel() {
    assertThat(countChunksOfABranch(60)).isStrictlyBetween(2L, 2 * countChunksOfABranch(0) / 3);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "5, true"})
  void onlyRepeatedRequestsCountTowardsTermination(int attemptCount, boolean isCounted) {
    request(
        new SymbolRequest(
            FEED,
            SIBLING_ID,
            false,
            false,
            attemptCount,
            0,
            List.of(new Deficit(0, 2, 1)),
            -1,
            List.of()));

    assertThat(TestFlows.sumLateCounts(node.airtime) > 0).isEqualTo(isCounted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void terminationStopsTheFeedAtItsSourceOnlyFromNearTheSource(boolean isNear) {
    if (!isNear) {
      node.senderDepth = 8 * SourceDepth.UNIT;
    }
    node.sendChunks(3, 10);

    TestFlows.terminateAll(node.airtime);
    node.runForMs(100);

    assertThat(node.floodedLimitReports)
        .isEqualTo(
            isNear ? List.of(new LimitReport(FEED, FlowRank.REFUSED_LEVEL, true)) : List.of());
  }

  @Test
  void viewersThatForwardSpreadTheirBurstsMoreThanABranchDoes() {
    request(Requests.createRouted(3, DOWNSTREAM_ID));
    long branchUs = measureLongestDelayUs();
    stream.subscribe(chunk -> {});

    assertThat(branchUs).isLessThan(7_000);
    assertThat(measureLongestDelayUs()).isBetween(branchUs + 2_000, 40_000L);
  }

  @Test
  void branchForwardsEnhancementWholeAndAnOccasionalHelperNotAtAll() {
    request(Requests.createNamed(OWN_ID, new Deficit(0, 2, 2)));
    node.sendChunk(node.createChunk(FEED, 1, 0, 4, false));
    node.runForMs(50);
    assertThat(node.takeMessages(Symbol.class)).isEmpty();

    request(Requests.createRouted(3, DOWNSTREAM_ID));
    node.sendChunk(node.createChunk(FEED, 1, 1, 4, false));
    node.runForMs(50);

    assertThat(node.takeMessages(Symbol.class)).hasSizeBetween(4, 6);
  }

  @Test
  void branchFetchesTheOlderChunksThatItsRequesterLacks() {
    node.sendChunk(node.createChunk(4, 1));
    node.runForMs(10);

    request(
        new SymbolRequest(
            FEED,
            OWN_ID,
            false,
            true,
            0,
            3 * SourceDepth.UNIT,
            List.of(new Deficit(0, 3, 2)),
            -1,
            List.of(DOWNSTREAM_ID)));
    node.runForMs(30);

    assertThat(node.takeMessages(SymbolRequest.class))
        .first()
        .matches(request -> request.isUrgent() && request.deficits().get(0).sequence() == 3);
  }

  private List<Deficit> takeDeficits() {
    return node.takeMessages(SymbolRequest.class).stream()
        .flatMap(request -> request.deficits().stream())
        .toList();
  }

  private long measureLongestDelayUs() {
    long longestUs = 0;
    for (int count = 0; count < 8; count++) {
      long startUs = node.getNowUs();
      node.sendChunks(nextSequence++, 1);
      longestUs = Math.max(longestUs, node.takeSent(Symbol.class).get(0).timeUs() - startUs);
    }
    return longestUs;
  }

  /** Returns how many chunks a fresh node forwards after a single routed request. */
  private static long countChunksOfABranch(int loadPercent) {
    CreditTreeTest branch = new CreditTreeTest();
    branch.node.setLoadPercent(loadPercent);
    branch.overhearChunks();
    branch.request(Requests.createRouted(3, DOWNSTREAM_ID));
    return branch.countForwardedSymbols(59).stream().filter(count -> count > 0).count();
  }

  /** Sends {@code request} from downstream, and discards the symbols that answer it. */
  private void request(SymbolRequest request) {
    node.send(DOWNSTREAM_ID, request);
    node.runForMs(20);
    node.takeMessages(Symbol.class);
  }

  /** Sends further chunks, and returns how many symbols device 1 has sent after each. */
  private List<Integer> countForwardedSymbols(int chunkCount) {
    List<Integer> counts = new ArrayList<>();
    while (counts.size() < chunkCount) {
      node.sendChunks(nextSequence++, 1);
      counts.add(node.takeMessages(Symbol.class).size());
    }
    return counts;
  }
}
