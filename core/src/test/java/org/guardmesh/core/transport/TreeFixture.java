package org.guardmesh.core.transport;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.uplink.UplinkService;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;

/** One stream's tables at device 1, whose real radio neighbors a test makes advertise. */
final class TreeFixture {
  static final int OWN_ID = 1;
  static final int RELAY_ID = 100;
  static final long STREAM = StreamId.create(99, 0, 0, MediaProfile.VIDEO);

  final TestNetwork network;
  final List<TestDevice.LinkStack> stacks;
  final NodeContext context;
  final LinkLayer link;
  final ChunkStore store;
  private final TestDevice relay;
  final UpstreamTable upstreams = new UpstreamTable();

  /** Creates devices 1 to {@code deviceCount}, all in range of each other. */
  TreeFixture(long seed, int deviceCount) {
    network = new TestNetwork(seed);
    List<TestDevice> devices =
        IntStream.rangeClosed(1, deviceCount)
            .mapToObj(id -> network.addDevice(id, Role.GUARD, Medium.RADIO, Medium.UPLINK))
            .toList();
    relay = network.addDevice(RELAY_ID, Role.RELAY, Medium.UPLINK);
    network.connect(Medium.UPLINK, devices.get(0), relay, TestNetwork.Link.CLEAN);
    network.connectAll(devices, TestNetwork.Link.CLEAN);
    stacks = devices.stream().map(TestDevice::bootLinkStack).toList();
    context = stacks.get(0).context();
    link = stacks.get(0).link();
    store = new ChunkStore(context, MediaProfile.VIDEO);
    network.runForMs(5_000);
  }

  /** Returns the advert of a forwarder that holds all chunks up to {@code newestSequence}. */
  static Advert createForwarderAdvert(int cost, int parent, int newestSequence) {
    return new Advert(
        STREAM, cost, parent, FlowRank.MAX_LAYER, true, true, newestSequence, -1, -1, 0);
  }

  static Advert createOverhearerAdvert(int cost, int newestSequence) {
    return new Advert(STREAM, cost, 0, -1, false, true, newestSequence, -1, -1, 0);
  }

  /** Boots a relay, makes it an uplink neighbor of device 1, and returns its link layer. */
  LinkLayer bootRelay(CommandGradient gradient) {
    TestDevice.LinkStack stack = relay.bootLinkStack();
    new UplinkService(
        stack.context(), stack.link(), new CommandGradient(stack.context(), stack.link()));
    new UplinkService(context, link, gradient).activate();
    network.runForMs(500);
    return stack.link();
  }

  long getNowUs() {
    return context.getNowUs();
  }

  Neighbor getNeighbor(int deviceId) {
    return link.findNeighbor(Medium.RADIO, deviceId);
  }

  Upstream addAdvert(int deviceId, Advert advert) {
    store.mergeAdvert(advert, getNowUs());
    return upstreams.onAdvert(getNeighbor(deviceId), advert, OWN_ID, getNowUs());
  }

  /** Makes only one in {@code period} of the neighbor's symbols arrive. */
  static Upstream degradeLink(Upstream entry, int period) {
    for (int index = 0; index < 100; index++) {
      entry.onSymbol(index * period % 256);
    }
    return entry;
  }
}
