package org.guardmesh.core.routing.gradient;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.guardmesh.core.airtime.CongestionSignal;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns of devices, in which each device hears its own column and the two adjacent ones. */
class RoundWaveTest {
  private static final TestNetwork.Link LINK = new TestNetwork.Link(0.05, 300, 1_000);
  private static final int FRAME_INTERVAL_MS = 100;

  private TestNetwork network = new TestNetwork(1);
  private final List<List<TestDevice>> columns = new ArrayList<>();
  private final Map<TestDevice, TestDevice.LinkStack> stacks = new HashMap<>();
  private final Map<TestDevice, CommandGradient> gradients = new HashMap<>();
  private final Map<TestDevice, RadioAirtime> airtimes = new HashMap<>();
  private int deviceCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void costsTurnAroundWithinASecondOfATakeover(int seed) {
    network = new TestNetwork(seed);
    TestDevice firstScreen = addColumn(1, Role.SCREEN).get(0);
    addColumns(16, 5);
    TestDevice secondScreen = addColumn(1, Role.SCREEN).get(0);
    bootAll();
    runWithMediaForMs(secondScreen, 3_000 + 300 * seed);

    firstScreen.crash();
    network.runForMs(1_000);

    assertCostsFall(1, 17);
  }

  /** A node finds no missing tick here, and every neighbor confirms its outdated cost. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void crowdThatMovesAwayHasNoLocalMinimumAfterOneRound(int seed) {
    network = new TestNetwork(seed);
    List<TestDevice> crowd = addColumn(40, Role.GUARD);
    addColumns(8, 3);
    TestDevice screen = addColumn(1, Role.SCREEN).get(0);
    connect(crowd, columns.get(8), LINK);
    bootAll();
    runWithMediaForMs(screen, 3_000);

    connect(crowd, columns.get(8), null);
    runWithMediaForMs(screen, 1_200);

    assertCostsFall(0, 9);
  }

  @Test
  void costsAreRebuiltWithoutMediaToo() {
    TestDevice firstScreen = addColumn(1, Role.SCREEN).get(0);
    addColumns(16, 5);
    addColumn(1, Role.SCREEN);
    bootAll();

    firstScreen.crash();
    network.runForMs(RoundClock.IDLE_INTERVAL_US / 1_000 + 500);

    assertCostsFall(1, 17);
  }

  @Test
  void roundCausesNoGapInTheTicksOfALongChain() {
    addColumn(1, Role.SCREEN);
    addColumns(30, 2);
    bootAll();
    network.runForMs(8_000);
    CommandGradient farthest = gradients.get(columns.get(30).get(0));

    for (int timeMs = 0; timeMs < 9_000; timeMs += 50) {
      network.runForMs(50);
      assertThat(farthest.hasMeshPath()).isTrue();
    }
  }

  @Test
  void costThatComesWithDataCannotUndercutTheRound() {
    addColumn(1, Role.SCREEN);
    addColumns(6, 1);
    bootAll();
    CommandGradient farthest = gradients.get(columns.get(6).get(0));
    Neighbor nextHop = Objects.requireNonNull(farthest.getNextHop());
    int cost = farthest.getAdvertisedCost(CommandPath.MESH, nextHop);

    farthest.onCostHeard(nextHop, cost + 40);
    assertThat(farthest.getAdvertisedCost(CommandPath.MESH, nextHop)).isEqualTo(cost + 40);
    farthest.onCostHeard(nextHop, Neighbor.UNIT_COST);

    assertThat(farthest.getAdvertisedCost(CommandPath.MESH, nextHop)).isEqualTo(cost);
  }

  @Test
  void crowdHasFewForwardersAndAdverts() {
    addColumns(1, 3);
    List<TestDevice> crowd = addColumn(120, Role.GUARD);
    addColumns(1, 3);
    TestDevice screen = addColumn(1, Role.SCREEN).get(0);
    bootAll();
    runWithMediaForMs(screen, 1_000);
    long advertCount = sumCounter(crowd, GradientCounter.GRADIENT_ROUND_ADVERTS_SENT);
    long joinCount = sumCounter(crowd, GradientCounter.GRADIENT_ROUNDS_JOINED);

    runWithMediaForMs(screen, 3_000);

    assertThat(crowd)
        .filteredOn(device -> !gradients.get(device).getAnypath().isStandby())
        .hasSizeBetween(3, 30);
    assertThat(sumCounter(crowd, GradientCounter.GRADIENT_ROUND_ADVERTS_SENT) - advertCount)
        .isLessThan((sumCounter(crowd, GradientCounter.GRADIENT_ROUNDS_JOINED) - joinCount) / 4);
    assertCostsFall(0, 3);
  }

  @Test
  void roundsTravelOnlyInBeaconsWhileAllMediaYieldsToAlerts() {
    TestDevice screen = addColumn(1, Role.SCREEN).get(0);
    List<TestDevice> guards = addColumn(5, Role.GUARD);
    bootAll();
    long advertCount = sumCounter(guards, GradientCounter.GRADIENT_ROUND_ADVERTS_SENT);
    long joinCount = sumCounter(guards, GradientCounter.GRADIENT_ROUNDS_JOINED);
    for (TestDevice guard : guards) {
      airtimes
          .get(guard)
          .onSignal(CongestionSignal.createForAlerts(FlowClass.EMERGENCY_VOICE, 3_000_000));
    }

    runWithMediaForMs(screen, 2_900);

    assertThat(sumCounter(guards, GradientCounter.GRADIENT_ROUNDS_JOINED)).isGreaterThan(joinCount);
    assertThat(sumCounter(guards, GradientCounter.GRADIENT_ROUND_ADVERTS_SENT))
        .isEqualTo(advertCount);

    runWithMediaForMs(screen, 2_000);

    assertThat(sumCounter(guards, GradientCounter.GRADIENT_ROUND_ADVERTS_SENT))
        .isGreaterThan(advertCount);
  }

  @Test
  void guardsFollowAScreenWhoseRoundsAreBehindTheirs() {
    TestDevice firstScreen = addColumn(1, Role.SCREEN).get(0);
    addColumns(4, 2);
    TestDevice secondScreen = addColumn(1, Role.SCREEN).get(0);
    columns.subList(0, 5).forEach(column -> column.forEach(this::bootGradient));
    runWithMediaForMs(firstScreen, 20_000);
    firstScreen.crash();
    network.runForMs(15_000);

    bootGradient(secondScreen);
    network.runForMs(3_000);

    assertCostsFall(1, 5);
  }

  /** Asserts that each device has a cheaper one in the next column, by both costs. */
  private void assertCostsFall(int firstColumn, int lastColumn) {
    for (int index = firstColumn; index < lastColumn; index++) {
      List<CommandGradient> next = columns.get(index + 1).stream().map(gradients::get).toList();
      for (TestDevice device : columns.get(index)) {
        CommandGradient own = gradients.get(device);
        assertThat(own.getAnypath().getCost()).isLessThan(CommandGradient.NO_PATH);
        assertThat(next)
            .as("column %d", index + 1)
            .anyMatch(other -> other.getAnypath().getCost() < own.getAnypath().getCost())
            .anyMatch(other -> other.getCost(CommandPath.MESH) < own.getCost(CommandPath.MESH));
      }
    }
  }

  private void addColumns(int columnCount, int size) {
    for (int count = 0; count < columnCount; count++) {
      addColumn(size, Role.GUARD);
    }
  }

  private List<TestDevice> addColumn(int size, Role role) {
    List<TestDevice> column = new ArrayList<>();
    for (int count = 0; count < size; count++) {
      column.add(network.addDevice(++deviceCount, role, Medium.RADIO));
    }
    network.connectAll(column, LINK);
    if (!columns.isEmpty()) {
      connect(column, columns.get(columns.size() - 1), LINK);
    }
    columns.add(column);
    return column;
  }

  private void connect(List<TestDevice> first, List<TestDevice> second, TestNetwork.Link link) {
    for (TestDevice device : first) {
      for (TestDevice other : second) {
        network.setLink(Medium.RADIO, device, other, link);
        network.setLink(Medium.RADIO, other, device, link);
      }
    }
  }

  private void bootAll() {
    columns.forEach(column -> column.forEach(this::bootGradient));
    network.runForMs(8_000);
  }

  private void bootGradient(TestDevice device) {
    TestDevice.LinkStack stack = device.bootLinkStack();
    stacks.put(device, stack);
    RadioAirtime airtime = new RadioAirtime(stack.context(), stack.link());
    airtimes.put(device, airtime);
    gradients.put(device, new CommandGradient(stack.context(), stack.link(), airtime));
  }

  private void runWithMediaForMs(TestDevice screen, int durationMs) {
    for (int timeMs = 0; timeMs < durationMs; timeMs += FRAME_INTERVAL_MS) {
      gradients.get(screen).onMedia();
      network.runForMs(FRAME_INTERVAL_MS);
    }
  }

  private long sumCounter(List<TestDevice> devices, GradientCounter counter) {
    return devices.stream()
        .mapToLong(
            device -> stacks.get(device).context().getCounters(GradientCounter.class).get(counter))
        .sum();
  }
}
