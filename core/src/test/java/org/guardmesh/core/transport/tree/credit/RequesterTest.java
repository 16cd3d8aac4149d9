package org.guardmesh.core.transport.tree.credit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.guardmesh.core.transport.TransportFixture.DOWNSTREAM_ID;
import static org.guardmesh.core.transport.TransportFixture.FEED;
import static org.guardmesh.core.transport.TransportFixture.LAN_ID;
import static org.guardmesh.core.transport.TransportFixture.OWN_ID;
import static org.guardmesh.core.transport.TransportFixture.SIBLING_ID;
import static org.guardmesh.core.transport.TransportFixture.UPSTREAM_ID;

import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.TestChunk;
import org.guardmesh.core.transport.TransportFixture;
import org.guardmesh.core.transport.TransportFixture.Sent;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.Prune;
import org.guardmesh.core.transport.message.Status;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.guardmesh.core.transport.message.SymbolRequest.Deficit;
import org.guardmesh.core.transport.tree.ChunkConsumer;
import org.junit.jupiter.api.Test;

/** The requests of a viewer. */
class RequesterTest {
  private final TransportFixture node = new TransportFixture();
  private final Stream stream = node.announce(FEED);
  private boolean isStarting;

  @Test
  void newViewerWithoutDataGrowsABranchTowardsTheSource() {
    subscribe();
    node.runForMs(20);

    SymbolRequest request = takeRequests().get(0);
    assertThat(request.supplier()).isIn(UPSTREAM_ID, SIBLING_ID);
    assertThat(request.recentIds()).containsExactly(OWN_ID);
    assertThat(request.isOpen()).isTrue();
    assertThat(request.nextSequence()).isZero();
    assertThat(request.depth()).isEqualTo(SourceDepth.UNKNOWN);
  }

  @Test
  void unansweredViewerTriesAnotherNextHopAndBacksOffButNeverGivesUp() {
    subscribe();
    node.runForMs(1_000);
    List<SymbolRequest> early = takeRequests();
    node.runForMs(19_000);
    takeRequests();

    node.runForMs(10_000);

    assertThat(early).extracting(SymbolRequest::supplier).contains(UPSTREAM_ID, SIBLING_ID);
    assertThat(early).extracting(SymbolRequest::attemptCount).startsWith(0, 1, 2);
    assertThat(takeRequests()).hasSizeBetween(7, 100);
  }

  @Test
  void viewerWaitsForANextHopThatHasAnswered() {
    subscribe();
    node.runForMs(10);
    int nextHopId = takeRequests().get(0).supplier();

    node.send(nextHopId, createStatus(0));
    node.runForMs(100);
    assertThat(takeRequests()).isEmpty();
    node.runForMs(500);

    assertThat(takeRequests()).first().extracting(SymbolRequest::supplier).isEqualTo(nextHopId);
  }

  @Test
  void lateViewerAsksForEverythingSinceTheAdvertisedKeyframe() {
    node.send(
        UPSTREAM_ID,
        new Status(new Advert(FEED, 16, 0, false, false, true, 22, -1, 20, 1_000_000), 0));
    node.runForMs(5);
    isStarting = true;

    subscribe();
    node.runForMs(30);

    SymbolRequest request = takeRequests().get(0);
    assertThat(request.isUrgent()).isTrue();
    assertThat(request.deficits()).extracting(Deficit::sequence).startsWith(20, 21);
  }

  @Test
  void viewerAbandonsOlderChunksOnceItKnowsOfANewerKeyframe() {
    node.send(UPSTREAM_ID, createHolderStatus(26, 20));
    node.runForMs(5);
    isStarting = true;
    subscribe();
    node.runForMs(30);

    node.send(UPSTREAM_ID, createHolderStatus(28, 27));
    node.runForMs(5);
    takeRequests();
    node.runForMs(200);

    assertThat(takeRequests())
        .flatMap(SymbolRequest::deficits)
        .map(Deficit::sequence)
        .containsOnly(27, 28);
  }

  @Test
  void newViewerDoesNotAskForTheChunksAfterOneThatItOverheardLongAgo() {
    node.sendChunks(0, 3);
    node.runForMs(3_000);
    isStarting = true;
    subscribe();
    node.runForMs(5);

    node.sendSymbols(UPSTREAM_ID, node.createChunk(26, 4), 0, 1, 2, 3);
    node.runForMs(20);
    node.sendSymbols(UPSTREAM_ID, node.createChunk(27, 4), 0);
    node.runForMs(100);

    assertThat(takeRequests())
        .flatMap(SymbolRequest::deficits)
        .map(Deficit::sequence)
        .containsOnly(27);
  }

  @Test
  void starvedViewerDoesNotRepeatItsRequestForEachOfAStarvedNeighbor() {
    subscribe();
    SymbolRequest urgentRequest =
        new SymbolRequest(
            FEED, OWN_ID, true, true, 0, SourceDepth.UNKNOWN, List.of(), 0, List.of(SIBLING_ID));

    for (int count = 0; count < 200; count++) {
      node.send(SIBLING_ID, urgentRequest);
      node.runForMs(2);
    }

    assertThat(takeRequests()).hasSizeBetween(2, 40);
  }

  @Test
  void viewerThatGetsEveryChunkAsksForNothing() {
    startViewing();

    node.sendChunks(3, 30);

    assertThat(takeRequests()).isEmpty();
  }

  @Test
  void viewerAsksAnyHolderForExactlyTheMissingSymbolsAfterASilence() {
    startViewing();

    node.sendSymbols(UPSTREAM_ID, node.createChunk(3, 4), 0);
    node.runForMs(5);
    assertThat(takeRequests()).isEmpty();
    node.runForMs(80);

    assertThat(takeRequests())
        .first()
        .isEqualTo(
            new SymbolRequest(
                FEED,
                0,
                true,
                false,
                0,
                2 * SourceDepth.UNIT,
                List.of(new Deficit(0, 3, 3)),
                -1,
                List.of()));
  }

  @Test
  void symbolsFromAnotherForwarderMakeTheRequestUnnecessary() {
    startViewing();
    TestChunk chunk = node.createChunk(3, 4);

    node.sendSymbols(UPSTREAM_ID, chunk, 0, 1);
    node.runForMs(4);
    node.sendSymbols(SIBLING_ID, chunk, 7, 8);
    node.runForMs(120);

    assertThat(takeRequests()).isEmpty();
  }

  @Test
  void oneRequestCoversSeveralChunksOldestFirst() {
    startViewing();

    node.sendSymbols(UPSTREAM_ID, node.createChunk(3, 4), 0, 1);
    node.sendChunk(node.createChunk(4, 1));
    node.sendSymbols(UPSTREAM_ID, node.createChunk(5, 4), 0);
    node.runForMs(100);

    assertThat(takeRequests().get(0).deficits())
        .containsExactly(new Deficit(0, 3, 2), new Deficit(0, 5, 3));
  }

  @Test
  void requestForALongGapIsBounded() {
    startViewing();

    node.sendChunk(node.createChunk(40, 1));
    node.runForMs(100);

    assertThat(takeRequests().get(0).deficits())
        .hasSizeBetween(2, 5)
        .extracting(Deficit::sequence)
        .startsWith(3, 4);
  }

  @Test
  void neighborThatAnsweredIsAskedFirstAndThenAnyHolder() {
    startViewing();
    TestChunk repaired = node.createChunk(3, 4);
    node.sendSymbols(UPSTREAM_ID, repaired, 0, 1, 2);
    node.runForMs(100);
    node.sendSymbols(SIBLING_ID, repaired, 9);
    node.runForMs(20);
    takeRequests();

    node.sendSymbols(UPSTREAM_ID, node.createChunk(4, 4), 0);
    node.runForMs(160);

    assertThat(takeRequests())
        .extracting(SymbolRequest::supplier, SymbolRequest::isOpen, SymbolRequest::attemptCount)
        .startsWith(tuple(SIBLING_ID, false, 0), tuple(0, true, 1));
  }

  @Test
  void overheardRequestsDeferTheViewersOwnButNotForEver() {
    startViewing();
    long startUs = node.getNowUs();

    node.sendSymbols(UPSTREAM_ID, node.createChunk(3, 4), 0);
    for (int count = 0; count < 50; count++) {
      node.send(SIBLING_ID, Requests.createNamed(UPSTREAM_ID, new Deficit(0, 3, 3)));
      node.runForMs(5);
    }

    assertThat(node.takeSent(SymbolRequest.class).get(0).timeUs() - startUs)
        .isBetween(60_000L, 200_000L);
  }

  @Test
  void retriesDoNotBackOffWhileTheFeedPassesBy() {
    startViewing();
    node.sendSymbols(UPSTREAM_ID, node.createChunk(3, 4), 0);
    node.sendChunks(4, 6);
    takeRequests();

    node.sendChunks(10, 3);

    assertThat(takeRequests()).hasSizeGreaterThan(4).allMatch(request -> request.contains(3));
  }

  @Test
  void viewerThatHasLostAChunkRepairsNothingUntilTheNextKeyframe() {
    startViewing();
    node.sendChunks(4, 14);
    takeRequests();

    node.sendSymbols(UPSTREAM_ID, node.createChunk(18, 4), 0);
    node.sendChunks(19, 2);
    assertThat(takeRequests()).isEmpty();
    node.sendSymbols(UPSTREAM_ID, node.createChunk(FEED, 0, 21, 4, true), 0);
    node.runForMs(100);

    assertThat(takeRequests()).flatMap(SymbolRequest::deficits).containsOnly(new Deficit(0, 21, 3));
  }

  @Test
  void lostChunkIsGivenUpWhenItExpires() {
    startViewing();
    node.sendSymbols(UPSTREAM_ID, node.createChunk(3, 4), 0);
    node.sendChunks(4, 12);
    assertThat(takeRequests()).hasSizeBetween(4, 30);

    node.sendChunks(16, 10);

    assertThat(takeRequests()).isEmpty();
  }

  @Test
  void afterALongOutageTheViewerAsksForNothingBeforeTheNextKeyframe() {
    startViewing();
    node.runForMs(3_000);
    takeRequests();

    node.sendChunks(25, 5);

    assertThat(takeRequests()).flatExtracting(SymbolRequest::deficits).isEmpty();
  }

  @Test
  void chunkBeforeANewKeyframeIsNotRequested() {
    startViewing();

    node.sendSymbols(UPSTREAM_ID, node.createChunk(3, 4), 0);
    node.sendChunk(node.createChunk(FEED, 0, 4, 1, true));
    node.runForMs(130);

    assertThat(takeRequests()).isEmpty();
  }

  @Test
  void enhancementIsRequestedOnlyOnce() {
    startViewing();
    node.sendChunk(node.createChunk(3, 1));

    node.sendSymbols(UPSTREAM_ID, node.createChunk(FEED, 1, 0, 3, false), 0, 1);
    node.runForMs(100);
    node.sendChunks(4, 5);

    assertThat(takeRequests())
        .flatExtracting(SymbolRequest::deficits)
        .containsExactly(new Deficit(1, 0, 1));
  }

  @Test
  void starvedViewerAsksItsNeighborsBeforeItGrowsABranch() {
    startViewing();

    node.runForMs(40);
    assertThat(takeRequests()).isEmpty();
    node.runForMs(700);

    List<SymbolRequest> requests = takeRequests();
    assertThat(requests).extracting(SymbolRequest::nextSequence).containsOnly(3);
    assertThat(requests).extracting(SymbolRequest::isRouted).startsWith(false).endsWith(true);
  }

  @Test
  void refusalSilencesTheViewerOnlyWhileItLasts() {
    subscribe();
    node.runForMs(10);
    node.send(UPSTREAM_ID, createStatus(1_000_000));
    node.runForMs(2);
    takeRequests();

    node.runForMs(950);
    assertThat(takeRequests()).isEmpty();
    assertThat(stream.isRefused()).isTrue();
    node.runForMs(500);

    assertThat(takeRequests()).isNotEmpty();
  }

  @Test
  void endedFeedIsNotRequested() {
    startViewing();

    node.announce(FEED, Announcement.Phase.ENDED, Announcement.Refusal.NONE);
    node.runForMs(2_000);

    assertThat(takeRequests()).isEmpty();
  }

  @Test
  void leavingViewerPrunesAndAsksForNothingMore() {
    startViewing();

    stream.unsubscribe();
    node.sendSymbols(UPSTREAM_ID, node.createChunk(3, 4), 0);
    node.sendChunks(4, 3);
    node.runForMs(2_000);

    assertThat(node.takeMessages(Prune.class)).hasSizeBetween(1, 2);
    assertThat(takeRequests()).isEmpty();
  }

  @Test
  void viewerWaitsLongerThanAForwarderAndBothLongerUnderLoad() {
    long viewerUs = measureSilenceUs(0, false, false);

    assertThat(measureSilenceUs(0, true, false)).isLessThan(viewerUs);
    assertThat(measureSilenceUs(40, false, false)).isGreaterThan(3 * viewerUs / 2);
    assertThat(measureSilenceUs(40, true, false)).isGreaterThan(measureSilenceUs(0, true, false));
  }

  @Test
  void viewerWithoutAPictureAsksPromptlyEvenUnderLoad() {
    assertThat(measureSilenceUs(40, false, true)).isBetween(3_000L, 25_000L);
  }

  @Test
  void starvedNeighborhoodBacksOffTogether() {
    startViewing();
    node.runForMs(400);
    takeRequests();

    for (int count = 0; count < 2; count++) {
      node.send(UPSTREAM_ID, createStatus(0));
      node.send(
          SIBLING_ID,
          new SymbolRequest(FEED, 0, true, false, 9, SourceDepth.UNKNOWN, List.of(), 3, List.of()));
      node.runForMs(400);
    }
    assertThat(takeRequests()).isEmpty();
    node.runForMs(2_000);

    assertThat(takeRequests()).first().matches(request -> request.attemptCount() >= 9);
  }

  @Test
  void viewerRenewsItsSubscriptionOnTheLanAndPrunesItThere() {
    subscribe();
    for (int sequence = 0; sequence < 30; sequence++) {
      node.sendSymbols(LAN_ID, node.createChunk(FEED, 0, sequence, 1, sequence == 0), 0);
      node.runForMs(TransportFixture.FRAME_INTERVAL_MS);
    }

    stream.unsubscribe();
    node.runForMs(5);

    assertThat(node.takeSent(SymbolRequest.class))
        .filteredOn(sent -> sent.medium() == Medium.LAN)
        .hasSizeBetween(2, 6)
        .allMatch(sent -> sent.message().supplier() == LAN_ID);
    assertThat(node.takeSent(Prune.class)).extracting(Sent::medium).containsOnly(Medium.LAN);
  }

  @Test
  void previewBeforeTheNewestIsNotRequested() {
    long previews = StreamId.toPreviews(FEED);
    node.transport.findPreviews(stream).subscribe(chunk -> {});
    node.sendChunk(node.createChunk(previews, 0, 0, 1, false));
    node.runForMs(300);
    takeRequests();

    node.sendSymbols(UPSTREAM_ID, node.createChunk(previews, 0, 1, 2, false), 0);
    node.sendChunk(node.createChunk(previews, 0, 2, 1, false));
    node.runForMs(500);

    assertThat(takeRequests()).isEmpty();
  }

  /** Returns how long a fresh member waits before it asks for the rest of a chunk. */
  private static long measureSilenceUs(int loadPercent, boolean isForwarder, boolean isStarting) {
    return measureSilenceUs(loadPercent, isForwarder, isStarting, new int[] {0, 1});
  }

  private static long measureSilenceUs(
      int loadPercent, boolean isForwarder, boolean isStarting, int... indexes) {
    RequesterTest member = new RequesterTest();
    member.node.setLoadPercent(loadPercent);
    member.startViewing();
    if (isForwarder) {
      member.node.send(DOWNSTREAM_ID, Requests.createRouted(3, DOWNSTREAM_ID));
    }
    member.isStarting = isStarting;
    long startUs = member.node.getNowUs();
    member.node.sendSymbols(UPSTREAM_ID, member.node.createChunk(3, 4), indexes);
    member.node.runForMs(300);
    return member.node.takeSent(SymbolRequest.class).get(0).timeUs() - startUs;
  }

  @Test
  void viewerOnAThinChainAsksAsSoonAsANewViewerInACrowd() {
    TransportFixture chain = new TransportFixture(1, Role.GUARD, 0);
    chain.announce(FEED).subscribe(chunk -> {});
    chain.sendChunks(0, 3);
    chain.takeSent(SymbolRequest.class);

    chain.sendSymbols(UPSTREAM_ID, chain.createChunk(3, 4), 0, 1);
    chain.runForMs(20);

    assertThat(chain.takeMessages(SymbolRequest.class)).first().matches(SymbolRequest::isUrgent);
  }

  /** The bound for 10 s is that of an unanswered viewer in a crowd. */
  @Test
  void starvedViewerOnAThinChainBacksOffButNeverGivesUp() {
    TransportFixture chain = new TransportFixture(1, Role.GUARD, 0);
    chain.announce(FEED).subscribe(chunk -> {});
    chain.sendChunks(0, 3);

    chain.runForMs(1_000);
    assertThat(chain.takeMessages(SymbolRequest.class)).hasSizeBetween(7, 30);
    for (int period = 0; period < 3; period++) {
      chain.runForMs(10_000);
      assertThat(chain.takeMessages(SymbolRequest.class)).hasSizeBetween(7, 100);
    }
  }

  @Test
  void viewerThatLacksMoreAsksSooner() {
    assertThat(measureSilenceUs(0, false, false, 0))
        .isLessThan(measureSilenceUs(0, false, false, 0, 1, 2));
  }

  private void subscribe() {
    stream.subscribe(
        new ChunkConsumer() {
          @Override
          public void onChunk(Chunk chunk) {}

          @Override
          public boolean isStarting() {
            return isStarting;
          }
        });
  }

  private void startViewing() {
    subscribe();
    node.sendChunks(0, 3);
    takeRequests();
  }

  private List<SymbolRequest> takeRequests() {
    return node.takeMessages(SymbolRequest.class);
  }

  private static Status createHolderStatus(int newestSequence, int keySequence) {
    return new Status(
        new Advert(FEED, 16, 0, false, false, true, newestSequence, -1, keySequence, 1_000_000), 0);
  }

  private static Status createStatus(long refusalUs) {
    return new Status(
        new Advert(FEED, SourceDepth.UNKNOWN, 0, false, false, true, -1, 0, -1, 0), refusalUs);
  }
}
