package org.guardmesh.core.transport.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.OverloadNotice;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.transport.TreeFixture;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.SourceClock;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.message.Symbol;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The engine of one device, as heard by its radio neighbor. */
class ForwardingEngineTest {
  private static final int STREAM_COUNT = 12;
  private static final List<FlowClass> VIDEO_CLASSES =
      List.of(FlowClass.PINNED_BASE, FlowClass.EMERGENCY_BASE, FlowClass.BASE);

  private static final class Harness implements NextHopPolicy {
    final TreeFixture fixture;
    final RadioAirtime airtime;
    final ForwardingEngine engine;
    final RoutingService routing;
    final SplittableRandom random;
    final List<Long> submittedRanks = new ArrayList<>();
    final List<Long> receivedRanks = new ArrayList<>();
    final List<Long> shedRanks = new ArrayList<>();
    final List<Runnable> repairs = new ArrayList<>();
    final List<Runnable> resubmissions = new ArrayList<>();
    final List<Grant> grants = new ArrayList<>();

    Harness(long seed) {
      fixture = new TreeFixture(seed, 2);
      random = new SplittableRandom(seed);
      NodeContext context = fixture.context;
      LinkLayer link = fixture.link;
      airtime = new RadioAirtime(context, link);
      routing = new RoutingService(context, link, TestNetwork.createSilentListener());
      engine =
          new ForwardingEngine(
              context,
              link,
              new ChannelTiming(context, link),
              new UplinkGrants(link, new CommandGradient(context, link, airtime)));
      fixture
          .stacks
          .get(1)
          .link()
          .register(
              Symbol.TYPE,
              (sender, symbol) -> receivedRanks.add(getRank(symbol.getBurst().chunk())));
    }

    static long getRank(ChunkHeader header) {
      return FlowRank.getLevelRank(header.baseRank(), header.level());
    }

    /** Submits one chunk of two symbols for each of several streams, with random ranks. */
    void submitChunks(int layerCount) {
      long nowUs = fixture.getNowUs();
      for (int source = 1; source <= STREAM_COUNT; source++) {
        long id = StreamId.create(source, 0, 0, MediaProfile.VIDEO);
        long baseRank =
            FlowRank.create(
                VIDEO_CLASSES.get(random.nextInt(VIDEO_CLASSES.size())),
                random.nextInt(100),
                source);
        ChunkStore store = new ChunkStore(fixture.context, MediaProfile.VIDEO);
        Grant grant = new Grant(fixture.context, id, airtime, routing);
        grant.setBaseRank(baseRank);
        BurstEncoder encoder =
            new BurstEncoder(
                new StreamState(id, true, store, nowUs),
                new SourceClock(),
                (egress, timeUs) -> TreeFixture.createForwarderAdvert(0, 0, 0),
                0);
        ForwardingEngine.StreamQueue queue =
            engine.createQueue(
                MediaProfile.VIDEO, store, grant, encoder, (chunk, egress, endUs) -> null);
        ChunkHeader header =
            new ChunkHeader(
                FlowRank.getFrameLevel(source % 2 * random.nextInt(layerCount), 0),
                0,
                2_000,
                false,
                false,
                false,
                nowUs,
                baseRank);
        Chunk chunk = store.create(header, new byte[header.length()], false, nowUs);
        queue.submit(this, chunk, Egress.RADIO, 2, nowUs);
        submittedRanks.add(getRank(header));
        grants.add(grant);
        resubmissions.add(() -> queue.submit(this, chunk, Egress.RADIO, 2, fixture.getNowUs()));
        repairs.add(() -> queue.repair(chunk, Egress.RADIO, 1, fixture.getNowUs()));
      }
    }

    @Override
    public boolean isPending(Chunk chunk, Egress egress) {
      return true;
    }

    @Override
    public void onShed(Chunk chunk, long nowUs) {
      shedRanks.add(getRank(chunk.getHeader()));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void sendsReadyChunksInRankOrder(long seed) {
    Harness harness = new Harness(seed);

    harness.submitChunks(3);
    harness.fixture.network.runForMs(100);

    assertThat(harness.receivedRanks)
        .hasSize(2 * STREAM_COUNT)
        .hasSameElementsAs(harness.submittedRanks)
        .isSorted();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void sendsNeitherDataNorRepairsWithoutAGrant(long seed) {
    Harness harness = new Harness(seed);
    harness.fixture.network.runForMs(2_000);
    harness.submitChunks(1);
    harness.fixture.network.runForMs(100);
    List<Long> stoppedRanks =
        harness.grants.stream()
            .map(Grant::getBaseRank)
            .filter(rank -> FlowRank.getSource(rank) % 3 == 0)
            .toList();
    for (long rank : stoppedRanks) {
      harness
          .fixture
          .stacks
          .get(1)
          .link()
          .broadcast(Medium.RADIO, TrafficClass.SIGNAL, new OverloadNotice(rank), Timer.NEVER);
    }
    harness.fixture.network.runForMs(30);
    harness.receivedRanks.clear();

    harness.resubmissions.forEach(Runnable::run);
    harness.fixture.network.runForMs(50);
    harness.repairs.forEach(Runnable::run);
    harness.fixture.network.runForMs(50);

    List<Long> grantedRanks =
        harness.submittedRanks.stream().filter(rank -> FlowRank.getSource(rank) % 3 != 0).toList();
    assertThat(harness.receivedRanks)
        .isNotEmpty()
        .hasSize(3 * grantedRanks.size())
        .hasSameElementsAs(grantedRanks);
    assertThat(harness.shedRanks)
        .isNotEmpty()
        .hasSize(STREAM_COUNT - grantedRanks.size())
        .allMatch(rank -> FlowRank.getSource(rank) % 3 == 0);
  }
}
