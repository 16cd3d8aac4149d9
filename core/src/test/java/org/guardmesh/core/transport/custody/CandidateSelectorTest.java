package org.guardmesh.core.transport.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.routing.uplink.UplinkService;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.UplinkGrants;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first guard of a chain that ends at a screen. It also has a fast uplink to a relay. */
class CandidateSelectorTest {
  private static final int HOP_COUNT = 8;

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices = new ArrayList<>();
  private NodeContext context;
  private LinkLayer link;
  private CommandGradient ownGradient;
  private CandidateSelector selector;

  @BeforeEach
  void bootChain() {
    TestDevice guard = network.addDevice(1, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    devices.add(guard);
    for (int id = 2; id <= HOP_COUNT; id++) {
      devices.add(network.addDevice(id, Role.GUARD, Medium.RADIO));
    }
    TestDevice screen = network.addDevice(100, Role.SCREEN, Medium.RADIO, Medium.LAN);
    devices.add(screen);
    for (int index = 1; index < devices.size(); index++) {
      network.connect(devices.get(index - 1), devices.get(index));
    }
    TestDevice relay = network.addDevice(101, Role.RELAY, Medium.LAN, Medium.UPLINK);
    devices.add(relay);
    network.connect(Medium.UPLINK, guard, relay, new TestNetwork.Link(0, 25_000, 0));
    for (TestDevice device : devices) {
      TestDevice.LinkStack stack = device.bootLinkStack();
      CommandGradient gradient =
          new CommandGradient(
              stack.context(), stack.link(), new RadioAirtime(stack.context(), stack.link()));
      UplinkService uplink = new UplinkService(stack.context(), stack.link(), gradient);
      if (device.equals(guard)) {
        context = stack.context();
        link = stack.link();
        ownGradient = gradient;
        selector =
            new CandidateSelector(
                gradient,
                uplink,
                new UplinkGrants(link, gradient),
                new ChannelTiming(context, link),
                context.getCounters(MediaCounter.class));
      }
    }
    network.runForMs(8_000);
    selector.selectFirstPath();
    network.runForMs(500);
  }

  @Test
  void videoTakesTheMeshWhileTheUplinkHoldsIt() {
    Neighbor relay = selectCandidates(FlowClass.BASE, CommandPath.UPLINK, 1).get(0);
    assertThat(relay.getMedium()).isEqualTo(Medium.UPLINK);

    link.getUplinkPort().holdVideoUntil(relay, context.getNowUs() + 500_000);

    assertThat(selectCandidates(FlowClass.BASE, CommandPath.UPLINK, 1))
        .extracting(Neighbor::getId)
        .containsExactly(2);
    assertThat(selectCandidates(FlowClass.VOICE, CommandPath.UPLINK, 1)).containsExactly(relay);
    network.runForMs(600);
    assertThat(selectCandidates(FlowClass.BASE, CommandPath.UPLINK, 1)).containsExactly(relay);
  }

  @Test
  void onlyEmergencyVoiceIsOfferedAfterAChunkReturnsWhileCommandIsSilent() {
    // An overload loses the next hop's beacons, although it still takes chunks.
    network.setLink(Medium.RADIO, devices.get(1), devices.get(0), null);
    for (int timeMs = 0;
        timeMs < 2_000 && !ownGradient.isSilentSince(context.getNowUs());
        timeMs++) {
      network.runForMs(1);
    }

    assertThat(selectCandidates(FlowClass.BASE, CommandPath.MESH, 2)).isEmpty();
    assertThat(selectCandidates(FlowClass.VOICE, CommandPath.MESH, 1)).isEmpty();
    assertThat(selectCandidates(FlowClass.EMERGENCY_VOICE, CommandPath.MESH, 1))
        .extracting(Neighbor::getId)
        .containsExactly(2);
  }

  /** Returns the candidates for a new chunk that this node has taken {@code visitCount} times. */
  private List<Neighbor> selectCandidates(FlowClass flowClass, CommandPath path, int visitCount) {
    long rank = FlowRank.create(flowClass, 1, 1);
    long nowUs = context.getNowUs();
    ChunkHeader header =
        new ChunkHeader(FlowRank.BASE_LEVEL, 0, 100, false, false, false, nowUs, rank);
    Chunk chunk =
        new ChunkStore(context, FlowRank.isVoice(rank) ? MediaProfile.VOICE : MediaProfile.VIDEO)
            .create(header, new byte[100], false, nowUs);
    for (int index = 0; index < visitCount; index++) {
      chunk.findOrAddCustody().offerLocally(path);
      chunk.findOrAddCustody().answerOffer(false);
    }
    chunk.findOrAddCustody().commit(HOP_COUNT * 2 * Neighbor.UNIT_COST);
    return selector.select(chunk, rank, nowUs);
  }
}
