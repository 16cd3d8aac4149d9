package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A crowd reaches command through a trunk of three guards, which either of two guards joins to it.
 * One more guard is a neighbor of each screen.
 */
final class ConfirmationAggregationTest {
  private static final int CROWD_COUNT = 24;
  private static final int FIRST_ENTRY_INDEX = CROWD_COUNT;
  private static final int FIRST_TRUNK_INDEX = CROWD_COUNT + 2;
  private static final int FIRST_DOOR_INDEX = FIRST_TRUNK_INDEX + 3;
  private static final int SCREEN_COUNT = 4;
  private static final int GUARD_COUNT = FIRST_DOOR_INDEX + SCREEN_COUNT;
  private static final int FIRST_SCREEN_ID = 101;

  private TestNetwork network;
  private List<AlertClient> guards;
  private List<AlertClient> screens;
  private String orderId;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void mergesConfirmationsAtEachHopAndPublishesThemFromOneScreen(int seed) throws Exception {
    giveOrder(seed);

    confirmOrder(guards);
    network.runForMs(1500);

    assertListedEverywhere(guards);
    assertThat(guards.get(FIRST_DOOR_INDEX - 1).getCounter("alert_confirmation_batches"))
        .isBetween(1L, CROWD_COUNT / 3L);
    assertThat(listRecords(guards.get(0)))
        .hasSizeLessThanOrEqualTo(3)
        .allMatch(entry -> entry.sender() == FIRST_SCREEN_ID);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void avoidsANextHopThatHasJustCrashed(int entryIndex) throws Exception {
    giveOrder(entryIndex);
    guards.get(FIRST_ENTRY_INDEX + entryIndex).getDevice().crash();

    confirmOrder(guards.subList(0, CROWD_COUNT));
    network.runForMs(2000);

    assertListedEverywhere(guards.subList(0, CROWD_COUNT));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void publishesFromTheNextScreenIfThePublisherCrashes(int seed) throws Exception {
    giveOrder(seed);
    confirmOrder(guards.subList(FIRST_DOOR_INDEX, GUARD_COUNT));

    screens.remove(0).getDevice().crash();
    network.runForMs(2000);

    assertListedEverywhere(guards.subList(FIRST_DOOR_INDEX, GUARD_COUNT));
    assertThat(listRecords(screens.get(0)))
        .allMatch(entry -> entry.sender() == FIRST_SCREEN_ID + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void repeatsConfirmationsThatAForwarderLostInACrash(int seed) throws Exception {
    giveOrder(seed);
    AlertClient holder = guards.get(FIRST_TRUNK_INDEX);
    TestDevice nextHop = guards.get(FIRST_TRUNK_INDEX + 1).getDevice();
    network.connect(Medium.RADIO, holder.getDevice(), nextHop, null);
    confirmOrder(guards.subList(0, CROWD_COUNT));
    network.runForMs(500);

    holder.restart();
    network.connect(holder.getDevice(), nextHop);
    network.runForMs(10_000);

    assertListedEverywhere(guards.subList(0, CROWD_COUNT));
  }

  private void giveOrder(int seed) throws RefusedException {
    network = new TestNetwork(seed);
    List<TestDevice> devices = network.addGuards(GUARD_COUNT);
    network.connectAll(devices.subList(0, FIRST_TRUNK_INDEX), TestNetwork.Link.CLEAN);
    network.connect(devices.get(FIRST_ENTRY_INDEX), devices.get(FIRST_TRUNK_INDEX));
    for (int index = FIRST_TRUNK_INDEX; index < FIRST_DOOR_INDEX; index++) {
      network.connect(devices.get(index - 1), devices.get(index));
    }
    List<TestDevice> screenDevices = new ArrayList<>();
    for (int index = 0; index < SCREEN_COUNT; index++) {
      TestDevice screen =
          network.addDevice(FIRST_SCREEN_ID + index, Role.SCREEN, Medium.RADIO, Medium.LAN);
      network.connect(devices.get(FIRST_DOOR_INDEX + index), screen);
      screenDevices.add(screen);
    }
    network.connect(devices.get(FIRST_DOOR_INDEX - 1), screenDevices.get(SCREEN_COUNT - 1));
    guards = AlertClient.bootAll(devices);
    screens = new ArrayList<>(AlertClient.bootAll(screenDevices));
    network.runForMs(6000);
    orderId = screens.get(1).send(Kind.ORDER, "all");
    network.runForMs(1000);
  }

  private void confirmOrder(List<AlertClient> confirmers) throws RefusedException {
    for (AlertClient guard : confirmers) {
      guard.send(Kind.ACKNOWLEDGE, orderId);
      network.runForMs(10);
    }
  }

  private void assertListedEverywhere(List<AlertClient> confirmers) {
    List<Integer> expectedIds =
        confirmers.stream().map(guard -> guard.getDevice().getMember().id()).toList();
    for (AlertClient screen : screens) {
      assertThat(listRecords(screen))
          .flatMap(entry -> entry.confirmers().keySet())
          .containsExactlyInAnyOrderElementsOf(expectedIds);
    }
  }

  private static List<AlertApi.Entry> listRecords(AlertClient client) {
    return client.readEntries().stream()
        .filter(entry -> entry.content().kind() == Kind.CONFIRMED)
        .toList();
  }
}
