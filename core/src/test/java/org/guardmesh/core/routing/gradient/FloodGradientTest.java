package org.guardmesh.core.routing.gradient;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** A ring of eight devices, of which the first is command. */
class FloodGradientTest {
  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices = network.addGuards(8);
  private final List<FloodGradient> gradients = new ArrayList<>();

  FloodGradientTest() {
    for (int index = 0; index < devices.size(); index++) {
      network.connect(devices.get(index), devices.get((index + 1) % devices.size()));
      TestDevice.LinkStack stack = devices.get(index).bootLinkStack();
      boolean isCommand = index == 0;
      gradients.add(new FloodGradient(stack.context(), stack.link(), () -> isCommand));
    }
    network.runForMs(20_000);
  }

  private void runFlood(int tick, int sequence) {
    gradients.get(0).originate(new CostFlood(tick, 0, 3, sequence));
    network.runForMs(300);
  }

  private int getCost(int index) {
    return gradients.get(index).getOwnCost(devices.get(index).getTimeUs());
  }

  @Test
  void oneFloodReplacesTheCostsBehindABreak() {
    runFlood(1, 0);
    assertThat(getCost(2)).isLessThan(getCost(3));

    devices.get(1).crash();
    runFlood(2, 0);

    assertThat(IntStream.of(0, 7, 6, 5, 4, 3, 2).map(this::getCost))
        .isSorted()
        .doesNotHaveDuplicates()
        .doesNotContain(CommandGradient.NO_PATH);
    network.runForMs(5_000);
    assertThat(getCost(2)).isEqualTo(CommandGradient.NO_PATH);
  }

  @Test
  void sourceThatMissedTheFloodLearnsItFromBeacons() {
    List<Integer> sequences = new ArrayList<>();
    gradients.get(2).setResendListener(sequences::add);
    setLinksToSource(null);
    runFlood(1, 41);
    assertThat(sequences).isEmpty();

    setLinksToSource(TestNetwork.Link.CLEAN);
    network.runForMs(1_500);

    assertThat(sequences).containsExactly(41);
    assertThat(getCost(2)).isLessThan(CommandGradient.NO_PATH);
  }

  private void setLinksToSource(TestNetwork.Link link) {
    network.setLink(Medium.RADIO, devices.get(1), devices.get(2), link);
    network.setLink(Medium.RADIO, devices.get(3), devices.get(2), link);
  }

  @Test
  void namedSourceIsAskedOnceForEachNewerFlood() {
    List<Integer> sequences = new ArrayList<>();
    gradients.forEach(gradient -> gradient.setResendListener(sequences::add));

    runFlood(5, 41);
    runFlood(6, 42);
    runFlood(4, 43);

    assertThat(sequences).containsExactly(41, 42);
  }
}
