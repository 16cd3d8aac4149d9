package org.guardmesh.core.routing.gradient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.TestLoad;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.MessageAssertions;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.wire.WireReader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The costs and the headroom on a chain of three guards that ends at a screen. */
class AnypathGradientTest {
  private static final int UNIT = AnypathCost.UNIT;

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices = new ArrayList<>(network.addGuards(3));
  private final List<TestDevice.LinkStack> stacks = new ArrayList<>();
  private final List<CommandGradient> gradients = new ArrayList<>();

  @BeforeEach
  void bootChain() {
    devices.add(network.addDevice(4, Role.SCREEN, Medium.RADIO));
    for (TestDevice device : devices) {
      if (!stacks.isEmpty()) {
        network.connect(devices.get(stacks.size() - 1), device);
      }
      TestDevice.LinkStack stack = device.bootLinkStack();
      stacks.add(stack);
      gradients.add(
          new CommandGradient(
              stack.context(), stack.link(), new RadioAirtime(stack.context(), stack.link())));
    }
    network.runForMs(10_000);
  }

  @Test
  void eachCleanHopAddsAtLeastOneTransmission() {
    assertThat(getCost(3)).isZero();
    for (int index = 0; index < 3; index++) {
      assertThat(getCost(index) - getCost(index + 1)).isBetween(UNIT, 5 * UNIT / 2);
    }
  }

  @Test
  void lossyLinkCostsMoreThanItsLossAlone() {
    int cleanCost = getCost(2);

    network.connect(
        Medium.RADIO, devices.get(2), devices.get(3), new TestNetwork.Link(0.3, 300, 0));
    network.runForMs(30_000);

    assertThat(getCost(2)).isStrictlyBetween((int) (cleanCost / 0.7), 6 * cleanCost);
  }

  @Test
  void costEndsAfterCommandDoes() {
    devices.get(3).crash();

    network.runForMs(15_000);

    assertThat(IntStream.range(0, 3).map(this::getCost)).containsOnly(CommandGradient.NO_PATH);
  }

  @Test
  void unansweredPartDoesNotRaiseTheCostOnAChain() {
    int cost = getCost(1);

    gradients.get(1).getAnypath().onPartUnanswered();

    assertThat(getCost(1)).isEqualTo(cost);
  }

  @Test
  void bottleneckEndsEnhancementOnlyBehindIt() {
    devices.get(1).reportBusyPercent(60);
    for (int timeMs = 0; timeMs < 8_000; timeMs += 10) {
      TestLoad.addAirtime(stacks.get(1).link(), 6_000, devices.get(1).getTimeUs());
      network.runForMs(10);
    }

    assertThat(gradients.get(0).getPathHeadroom().getLevel()).isLessThan(2);
    assertThat(gradients.get(3).getPathHeadroom().getLevel()).isGreaterThan(4);
  }

  @Test
  void headroomIsTheLeastOfThisNodeAndCloserNeighbors() {
    PathHeadroom path = gradients.get(0).getPathHeadroom();
    double idleHeadroom = path.getHeadroom();

    IntStream.range(0, 50).forEach(count -> path.onAdvert(createAdvert(5 * UNIT, -0.2), 5 * UNIT));
    assertThat(path.getHeadroom()).isPositive().isEqualTo(idleHeadroom);
    IntStream.range(0, 50).forEach(count -> path.onAdvert(createAdvert(4 * UNIT, -0.2), 5 * UNIT));
    assertThat(path.getHeadroom()).isCloseTo(-0.2, within(0.01));
    IntStream.range(0, 50).forEach(count -> path.onAdvert(createAdvert(4 * UNIT, 0.6), 5 * UNIT));

    assertThat(path.getHeadroom()).isCloseTo(idleHeadroom, within(0.01));
  }

  @Test
  void advertSurvivesARoundTripWithANegativeHeadroom() {
    GradientAdvert decoded =
        GradientAdvert.TYPE
            .decoder()
            .decode(new WireReader(MessageAssertions.encode(createAdvert(700, -0.25))));

    assertThat(decoded)
        .extracting(GradientAdvert::anypathCost, GradientAdvert::headroom, GradientAdvert::level)
        .containsExactly(700, -0.25, 4.5);
  }

  private int getCost(int index) {
    return gradients.get(index).getAnypath().getCost();
  }

  private static GradientAdvert createAdvert(int anypathCost, double headroom) {
    return new GradientAdvert(1, 1, true, 2, 3, 4, 5, 0, anypathCost, headroom, 4.5, Site.COMPLETE);
  }
}
