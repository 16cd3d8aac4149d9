package org.guardmesh.core.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.transport.TreeFixture.OWN_ID;
import static org.guardmesh.core.transport.TreeFixture.STREAM;
import static org.guardmesh.core.transport.TreeFixture.createForwarderAdvert;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bursts of a forwarder that hears its grandparent 3, its parent 2 and its child 4. */
class TreePolicyTest {
  private static final int SIBLING_ID = 5;

  private final TreeFixture node = new TreeFixture(1, SIBLING_ID);
  private final List<Symbol> sent = new ArrayList<>();
  private ForwardingEngine.Lane lane;
  private ForwardingEngine engine;
  private TreePolicy policy;
  private int nextSequence;

  @BeforeEach
  void createForwarder() {
    ChannelTiming timing = new ChannelTiming(node.context, node.link);
    StreamState state = new StreamState(STREAM, false, node.store, node.getNowUs());
    Router router =
        new RoutingService(node.context, node.link, TestNetwork.createSilentListener()).getRouter();
    Grant grant = new Grant(STREAM, new RadioAirtime(node.context, node.link), router);
    UplinkGrants uplinkGrants =
        new UplinkGrants(node.link, new CommandGradient(node.context, node.link));
    BurstEncoder encoder =
        new BurstEncoder(
            state, new SourceClock(), (outlet, nowUs) -> createForwarderAdvert(48, 2, 0), 0);
    engine = new ForwardingEngine(node.context, node.link, timing, uplinkGrants);
    lane =
        engine.createLane(
            MediaProfile.VIDEO, node.store, grant, encoder, (chunk, outlet, endUs) -> null);
    Leases leases = new Leases();
    leases.renew(Outlet.RADIO, FlowRank.MAX_LAYER, node.getNowUs(), node.context.getRandom());
    policy = new TreePolicy(state, leases, node.upstreams, grant, timing, lane);
    node.addAdvert(3, createForwarderAdvert(16, 99, 0));
    node.upstreams.setParent(node.addAdvert(2, createForwarderAdvert(32, 3, 0)));
    node.addAdvert(4, createForwarderAdvert(64, OWN_ID, 0));
    node.stacks.get(3).link().register(Symbol.TYPE, (sender, symbol) -> sent.add(symbol));
  }

  @ParameterizedTest
  @CsvSource({"0, 3000, 4", "0, 500, 1", "1, 3000, 3"})
  void chainAddsParityOnlyToBaseChunksOfSeveralSymbols(
      int layer, int byteCount, int expectedCount) {
    forwardChunk(addChunk(layer, byteCount), 0);

    assertThat(sent).hasSize(expectedCount).extracting(Symbol::getIndex).doesNotHaveDuplicates();
  }

  @Test
  void siblingReplacesParity() {
    node.addAdvert(SIBLING_ID, createForwarderAdvert(48, 2, 0));

    forwardChunk(addChunk(0, 3_000), 0);

    assertThat(sent).hasSize(3);
  }

  @Test
  void pathToCommandReplacesParity() {
    Chunk chunk = addChunk(0, 3_000);
    chunk.findOrAddCustody();

    forwardChunk(chunk, 0);

    assertThat(sent).hasSize(3);
  }

  @Test
  void advertOmitsAChunkUntilItIsSent() {
    forwardChunk(addChunk(0, 3_000), 0);
    forwardChunk(addChunk(0, 3_000), 0);
    Advert advert = new Advert(STREAM, 0, 0, 0, true, true, 2, 0b11, -1, 0);

    policy.onComplete(addChunk(0, 3_000), node.getNowUs());
    assertThat(advert.omitChunks(lane::isQueued))
        .isEqualTo(new Advert(STREAM, 0, 0, 0, true, true, 1, 0b1, -1, 0));

    node.network.runForMs(50);
    assertThat(advert.omitChunks(lane::isQueued)).isEqualTo(advert);
  }

  @ParameterizedTest
  @CsvSource({"1, 100000, false", "1, 0, true", "0, 100000, true"})
  void keyframeInTransitEndsOnlyTheCustodyOfEnhancement(
      int layer, long reservedUs, boolean isHeld) {
    Chunk chunk = addChunk(layer, 3_000);
    chunk.findOrAddCustody().hold(List.of(node.getNeighbor(4)));

    engine.reserveForKeyframe(node.getNowUs() + reservedUs);
    forwardChunk(chunk, 0);

    assertThat(chunk.isHeld()).isEqualTo(isHeld);
    assertThat(sent).hasSize(3);
  }

  @Test
  void overheardChunkIsSkippedUnlessASkipHasCausedARepair() {
    Chunk skipped = addChunk(0, 3_000);
    forwardChunk(skipped, 5);
    assertThat(sent).isEmpty();

    policy.onRepairRequest(skipped, node.getNowUs());
    forwardChunk(addChunk(0, 3_000), 5);

    assertThat(sent).isNotEmpty();
  }

  private Chunk addChunk(int layer, int byteCount) {
    return TestStream.addChunk(
        node.store,
        layer,
        nextSequence++,
        new byte[byteCount],
        false,
        node.getNowUs(),
        node.getNowUs());
  }

  private void forwardChunk(Chunk chunk, int heardSymbolCount) {
    policy.onComplete(chunk, node.getNowUs());
    IntStream.range(0, heardSymbolCount).forEach(index -> chunk.countHeardSymbol());
    node.network.runForMs(50);
  }
}
