package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.link.LinkSensingTest.bootAll;
import static org.guardmesh.core.testing.SeedRepetition.countMiss;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;

/** No bound on the neighbor table or on a beacon's size cuts a device off. */
class CrowdTest {
  private static final int GROUP_SIZE = 4;

  private final TestNetwork network = new TestNetwork(1);

  @Test
  void shouldAdmitEveryOnlyLinkToAFullTableAndThenKeepItStable() {
    int crowdSize = NeighborTable.MAX_NEIGHBORS + 60;
    List<TestDevice> devices = createStar(crowdSize + 30);
    for (int index = 1; index < crowdSize; index += GROUP_SIZE) {
      network.connectAll(devices.subList(index, index + GROUP_SIZE), Link.CLEAN);
    }
    LinkLayer hub = bootAll(devices.subList(0, 1 + crowdSize)).get(0);
    network.runForMs(15_000);
    List<LinkLayer> leaves = bootAll(devices.subList(1 + crowdSize, devices.size()));
    network.runForMs(4000);
    assertThat(leaves).allMatch(CrowdTest::hasUsableLinkToHub);

    List<Neighbor> removed = new ArrayList<>();
    hub.addRemovalListener(removed::add);
    network.runForMs(20_000);
    assertThat(removed).isEmpty();
    assertThat(leaves).allMatch(CrowdTest::hasUsableLinkToHub);
    assertThat(hub.getNeighbors())
        .hasSize(NeighborTable.MAX_NEIGHBORS)
        .allMatch(Neighbor::isVerified);
  }

  @Test
  void shouldCountACrowdWhoseLossyLinksHaveNoSignalStrength() {
    List<TestDevice> devices = network.addGuards(201);
    for (int index = 1; index < devices.size(); index += GROUP_SIZE) {
      List<TestDevice> group = devices.subList(index, index + GROUP_SIZE);
      network.connectAll(group, Link.CLEAN);
      for (TestDevice device : group) {
        Link link = device.equals(group.get(0)) ? Link.CLEAN : new Link(0.7, 300, 0);
        network.connect(Medium.RADIO, devices.get(0), device, link);
      }
    }
    LoadMonitor load = bootAll(devices).get(0).getLoadMonitor();

    network.runForMs(30_000);

    assertThat(load.getContenderCount()).isLessThan(100);
    assertThat(load.getCrowdCount()).isBetween(101, 200);
  }

  @Test
  void shouldServeMoreOnlyLinksThanTheTableHoldsInTurn() {
    List<TestDevice> devices = createStar(NeighborTable.MAX_NEIGHBORS + 10);
    List<LinkLayer> links = bootAll(devices);
    Set<Integer> heardIds = new HashSet<>();
    links.get(0).register(TextMessage.TYPE, (sender, message) -> heardIds.add(sender.getId()));
    network.runForMs(15_000);
    for (int step = 0; step < 10; step++) {
      links.subList(1, links.size()).forEach(CrowdTest::broadcastText);
      network.runForMs(500);
    }
    assertThat(heardIds).hasSize(devices.size() - 1);
  }

  /** On a few seeds, one listener hears nothing in the first second. */
  @Test
  @RepeatOverSeeds(seedCount = 4, maxMissCount = 2)
  void shouldDeliverATalkersFramesToACrowdThatHasJustRestarted() {
    List<TestDevice> devices = createStar(300);
    for (int index = 1; index < devices.size(); index += GROUP_SIZE) {
      network.connectAll(devices.subList(index, index + GROUP_SIZE), Link.CLEAN);
    }
    LinkLayer talker = bootAll(devices).get(0);
    network.runForMs(10_000);
    Set<LinkLayer> listeners = new HashSet<>();
    for (LinkLayer link : bootAll(devices.subList(1, devices.size()))) {
      link.register(TextMessage.TYPE, (sender, message) -> listeners.add(link));
    }
    for (int step = 0; step < 50; step++) {
      broadcastText(talker);
      network.runForMs(20);
    }
    assertThat(listeners).hasSizeGreaterThanOrEqualTo(298);
    countMiss(() -> assertThat(listeners).hasSize(300));
  }

  /** Returns a hub, and then {@code leafCount} devices that hear it. */
  private List<TestDevice> createStar(int leafCount) {
    List<TestDevice> devices = network.addGuards(1 + leafCount);
    devices.subList(1, devices.size()).forEach(leaf -> network.connect(devices.get(0), leaf));
    return devices;
  }

  private static void broadcastText(LinkLayer link) {
    link.broadcast(Medium.RADIO, TrafficClass.VOICE, new TextMessage("frame"), Long.MAX_VALUE);
  }

  private static boolean hasUsableLinkToHub(LinkLayer link) {
    Neighbor hub = link.findNeighbor(Medium.RADIO, 1);
    return hub != null && hub.getCost() < Neighbor.UNUSABLE_COST;
  }
}
