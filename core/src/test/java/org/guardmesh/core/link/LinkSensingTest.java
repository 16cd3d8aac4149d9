package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.SeedRepetition.countMiss;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;

/** Costs, clock bounds, and the limits on the neighbor table and on beacon airtime. */
class LinkSensingTest {
  private final TestNetwork network = new TestNetwork(1);

  @Test
  void shouldPriceLinksByLossAndShareThemOverTwoHops() {
    List<TestDevice> devices = network.addGuards(3);
    network.connect(devices.get(0), devices.get(1));
    network.connect(Medium.RADIO, devices.get(1), devices.get(2), new Link(0.35, 300, 0));
    List<LinkLayer> links = bootAll(devices);
    network.runForMs(20_000);
    Neighbor middle = links.get(0).findNeighbor(Medium.RADIO, 2);
    assertThat(middle.getCost()).isEqualTo(Neighbor.UNIT_COST);
    assertThat(middle.getNeighborIds()).containsExactly(1, 3);
    assertThat(middle.getCostTo(3)).isBetween(3 * Neighbor.UNIT_COST, Neighbor.UNUSABLE_COST - 1);
  }

  @Test
  void shouldNeverUseALinkThatWorksOneWay() {
    List<TestDevice> devices = network.addGuards(2);
    network.setLink(Medium.RADIO, devices.get(0), devices.get(1), Link.CLEAN);
    List<LinkLayer> links = bootAll(devices);
    for (int step = 0; step < 100; step++) {
      network.runForMs(100);
      assertThat(links.get(1).findNeighbor(Medium.RADIO, 1).getCost())
          .isEqualTo(Neighbor.UNUSABLE_COST);
    }
  }

  @Test
  void shouldNoticeAtBothEndsThatOneDirectionFailedAndThatItRecovered() {
    List<TestDevice> devices = network.addGuards(2);
    network.connectAll(devices, Link.CLEAN);
    List<LinkLayer> links = bootAll(devices);
    network.runForMs(10_000);
    Neighbor first = links.get(1).findNeighbor(Medium.RADIO, 1);
    Neighbor second = links.get(0).findNeighbor(Medium.RADIO, 2);

    network.setLink(Medium.RADIO, devices.get(0), devices.get(1), null);
    network.runForMs(650);
    assertThat(first.getCost()).isGreaterThan(first.getStableCost());
    network.runForMs(2000);
    assertThat(List.of(first.getCost(), second.getCost())).containsOnly(Neighbor.UNUSABLE_COST);
    network.runForMs(5000);
    assertThat(first.isRemoved()).isTrue();

    network.connectAll(devices, Link.CLEAN);
    network.runForMs(600);
    assertThat(second.getCost()).isLessThan(Neighbor.UNUSABLE_COST);
    assertThat(links.get(1).findNeighbor(Medium.RADIO, 1).isVerified()).isTrue();
  }

  @Test
  void shouldKeepBothClonesOfADevice() {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(2));
    devices.add(network.addDevice(2, Role.GUARD, Medium.RADIO));
    network.connectAll(devices, Link.CLEAN);
    List<LinkLayer> links = bootAll(devices);
    network.runForMs(5000);
    assertThat(links)
        .allSatisfy(
            link -> assertThat(link.getNeighbors()).hasSize(2).allMatch(Neighbor::isVerified));
  }

  @Test
  void shouldPriceALossFreeLinkByItsSignalMargin() {
    List<TestDevice> devices = network.addGuards(3);
    network.connect(Medium.RADIO, devices.get(0), devices.get(1), new Link(0, 300, 0, -55));
    network.connect(Medium.RADIO, devices.get(0), devices.get(2), new Link(0, 300, 0, -76));
    LinkLayer link = bootAll(devices).get(0);
    network.runForMs(10_000);
    Neighbor strong = link.findNeighbor(Medium.RADIO, 2);
    Neighbor marginal = link.findNeighbor(Medium.RADIO, 3);
    assertThat(strong.getCost()).isEqualTo(Neighbor.UNIT_COST);
    assertThat(strong.getDeliveryRatio()).isGreaterThan(0.85);
    assertThat(marginal.getCost()).isBetween(4 * Neighbor.UNIT_COST, Neighbor.UNUSABLE_COST - 1);
    assertThat(marginal.getDeliveryRatio()).isLessThan(0.4);
  }

  @Test
  void shouldFollowAShadowWithTheCostButNotWithTheStableCost() {
    List<TestDevice> devices = network.addGuards(2);
    network.connectAll(devices, new Link(0, 300, 0, -66));
    LinkLayer link = bootAll(devices).get(0);
    network.runForMs(30_000);
    network.connectAll(devices, new Link(0, 300, 0, -78));
    network.runForMs(1500);
    Neighbor neighbor = link.findNeighbor(Medium.RADIO, 2);
    assertThat(neighbor.getCost()).isGreaterThanOrEqualTo(3 * Neighbor.UNIT_COST);
    assertThat(neighbor.getStableCost()).isEqualTo(Neighbor.UNIT_COST);
  }

  /** The cost at one instant is at most 3 units on two thirds of the seeds. */
  @Test
  @RepeatOverSeeds(seedCount = 100, maxMissCount = 82)
  void shouldNotTrustAStrongSignalOnALinkThatLosesFrames() {
    List<TestDevice> devices = network.addGuards(2);
    network.connectAll(devices, new Link(0.5, 300, 0, -50));
    LinkLayer link = bootAll(devices).get(0);
    network.runForMs(30_000);
    countMiss(
        () ->
            assertThat(link.findNeighbor(Medium.RADIO, 2).getCost())
                .isGreaterThan(3 * Neighbor.UNIT_COST));
  }

  /** On a fifth of the seeds, device 11 is unverified for a while. */
  @Test
  @RepeatOverSeeds(seedCount = 20, maxMissCount = 11)
  void shouldListARarelyHeardDeviceOnlyIfNothingElseLeadsToIt() {
    List<TestDevice> devices = network.addGuards(12);
    network.connectAll(devices.subList(0, 10), Link.CLEAN);
    network.connect(devices.get(1), devices.get(10));
    for (TestDevice distant : devices.subList(10, 12)) {
      network.connect(Medium.RADIO, devices.get(0), distant, new Link(0.8, 300, 0));
    }
    LinkLayer link = bootAll(devices).get(0);
    network.runForMs(20_000);
    List<Integer> listedIds = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      network.runForMs(500);
      link.getNeighbors().forEach(neighbor -> listedIds.add(neighbor.getId()));
      countMiss(() -> assertThat(link.findNeighbor(Medium.RADIO, 11).isVerified()).isTrue());
    }
    assertThat(listedIds).doesNotContain(11);
    assertThat(listedIds).filteredOn(id -> id == 12).hasSizeGreaterThan(50);
  }

  @Test
  void shouldHoldTheAirtimeBudgetAtThirtyPercentLossWithConstantRestarts() {
    List<TestDevice> devices = network.addGuards(60);
    network.connectAll(devices, new Link(0.3, 300, 0));
    List<LinkLayer> links = bootAll(devices);
    network.runForMs(1000);
    long[] airtimeUs = {0};
    network.setObserver(sent -> airtimeUs[0] += Airtime.getFrameUs(sent.bytes().length));
    for (int step = 0; step < 100; step++) {
      devices.get(step % devices.size()).bootLinkStack();
      links.forEach(link -> link.requestBeacon(Medium.RADIO));
      network.runForMs(100);
    }
    assertThat(airtimeUs[0] / 10e6).isBetween(0.02, 0.07);
  }

  @Property(tries = 15)
  void shouldBoundTheNeighborsClockSafelyUnderDelayAndPauses(@ForAll long seed) {
    TestNetwork delayed = new TestNetwork(seed);
    SplittableRandom random = new SplittableRandom(seed);
    List<TestDevice> devices = delayed.addGuards(2);
    delayed.connectAll(devices, new Link(0, 0, 0));
    LinkLayer link = bootAll(devices).get(0);
    int checkCount = 0;
    for (int step = 0; step < 100; step++) {
      TestDevice paused = devices.get(random.nextInt(2));
      if (step % 10 == 9) {
        paused.pause();
        delayed.connectAll(devices, new Link(0.2, 0, random.nextBoolean() ? 0 : 1_000_000));
      }
      delayed.runForMs(random.nextInt(3000));
      paused.resume();
      for (Neighbor neighbor : link.getNeighbors()) {
        checkCount += neighbor.isVerified() ? 1 : 0;
        assertThat(neighbor.toLocalTimeUs(devices.get(1).getTimeUs()))
            .isLessThanOrEqualTo(devices.get(0).getTimeUs());
      }
    }
    assertThat(checkCount).isGreaterThan(50);
  }

  @Test
  void shouldKeepTheClockBoundWithinSixMilliseconds() {
    List<TestDevice> devices = network.addGuards(10);
    network.connectAll(devices, Link.CLEAN);
    LinkLayer link = bootAll(devices).get(0);
    for (int step = 0; step < 60; step++) {
      network.runForMs(1000);
      assertThat(link.getNeighbors()).hasSize(9);
      for (Neighbor neighbor : link.getNeighbors()) {
        long localUs = neighbor.toLocalTimeUs(devices.get(neighbor.getId() - 1).getTimeUs());
        assertThat(devices.get(0).getTimeUs() - localUs).isBetween(0L, 6000L);
      }
    }
  }

  @Test
  void shouldTightenTheClockBoundToTheLinksDelayOnRequest() {
    List<TestDevice> devices = network.addGuards(10);
    network.connectAll(devices, Link.CLEAN);
    List<LinkLayer> links = bootAll(devices);
    links.forEach(LinkLayer::adaptToLongPaths);
    network.runForMs(7000);
    for (int step = 0; step < 20; step++) {
      links.forEach(link -> link.refreshClockBounds(Medium.RADIO));
      network.runForMs(1000);
      for (Neighbor neighbor : links.get(0).getNeighbors()) {
        long localUs = neighbor.toLocalTimeUs(devices.get(neighbor.getId() - 1).getTimeUs());
        assertThat(devices.get(0).getTimeUs() - localUs).isBetween(0L, Link.CLEAN.delayUs() + 1000);
      }
    }
  }

  static List<LinkLayer> bootAll(List<TestDevice> devices) {
    return devices.stream().map(device -> device.bootLinkStack().link()).toList();
  }
}
