package org.guardmesh.core.routing.gradient;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class CommandGradientTest {
  private static final int RING_SIZE = 120;
  private static final int RANGE = 4;

  private final TestNetwork network = new TestNetwork(1);
  private final List<CommandGradient> gradients = new ArrayList<>();

  @Test
  void shouldTurnARingAroundWithinThreeSecondsOfACut() {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(RING_SIZE - 1));
    devices.add(network.addDevice(RING_SIZE, Role.SCREEN, Medium.RADIO));
    for (int index = 0; index < RING_SIZE; index++) {
      for (int offset = 1; offset <= RANGE; offset++) {
        TestDevice other = devices.get((index + offset) % RING_SIZE);
        network.connect(
            Medium.RADIO, devices.get(index), other, new TestNetwork.Link(0.05, 300, 0));
      }
      bootGradient(devices.get(index));
    }
    network.runForMs(10_000);
    assertThat(countHops(13)).isBetween(4, 6);

    devices.subList(4, 4 + RANGE).forEach(TestDevice::crash);
    network.runForMs(3000);
    assertThat(countHops(13)).isBetween(27, 40);
  }

  @Test
  void shouldNotRaiseTheCostOfTheOnlyWayOnAfterUnansweredOffers() {
    // Guard 1 has three dead ends, and the only link to the screen.
    List<TestDevice> devices = new ArrayList<>(network.addGuards(4));
    devices.add(network.addDevice(5, Role.SCREEN, Medium.RADIO));
    devices.subList(1, 5).forEach(device -> network.connect(devices.get(0), device));
    devices.forEach(this::bootGradient);
    network.runForMs(10_000);
    CommandGradient gradient = gradients.get(0);
    Neighbor screen = Objects.requireNonNull(gradient.getNextHop());

    gradient.onUnanswered(screen, 4);

    assertThat(gradient.getAdvertisedCost(CommandPath.MESH, screen)).isZero();
  }

  @Test
  void shouldRankNextHopsOnlyForAScreenAtTheEndOfThePath() {
    List<TestDevice> devices = new ArrayList<>(network.addGuards(2));
    devices.add(network.addDevice(3, Role.SCREEN, Medium.RADIO));
    network.addDevice(4, Role.SCREEN, Medium.RADIO);
    network.connect(devices.get(0), devices.get(1));
    network.connect(devices.get(1), devices.get(2));
    devices.forEach(this::bootGradient);
    network.runForMs(10_000);

    assertThat(gradients.get(0).rankNextHops(3)).extracting(Neighbor::getId).containsExactly(2);
    assertThat(gradients.get(0).rankNextHops(4)).isEmpty();
    assertThat(gradients.get(0).rankNextHops(2)).isEmpty();
  }

  private void bootGradient(TestDevice device) {
    TestDevice.LinkStack stack = device.bootLinkStack();
    gradients.add(
        new CommandGradient(
            stack.context(), stack.link(), new RadioAirtime(stack.context(), stack.link())));
  }

  /** Returns the length of the path to command, or {@link #RING_SIZE} if it loops or ends. */
  private int countHops(int deviceId) {
    CommandGradient gradient = gradients.get(deviceId - 1);
    int hopCount = 0;
    for (; hopCount < RING_SIZE && !gradient.isCommand(); hopCount++) {
      Neighbor nextHop = gradient.getNextHop();
      gradient = nextHop == null ? gradient : gradients.get(nextHop.getId() - 1);
    }
    return hopCount;
  }
}
