package org.guardmesh.core.service.presence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.location.Velocity;
import org.guardmesh.core.testing.MessageAssertions;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PresenceServiceTest {
  private static final int GUARD_COUNT = 10;
  private static final AlertApi.ReportedPosition POSITION =
      new AlertApi.ReportedPosition(new Position(12.5, -80.25), "gps", 2000);
  private static final AlertApi.ReportedPosition ESTIMATE =
      new AlertApi.ReportedPosition(new Position(-3.25, 900, -2), "mesh", 300, 4, List.of(2, 700));

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> guards = network.addGuards(GUARD_COUNT);
  private final TestDevice radioScreen =
      network.addDevice(101, Role.SCREEN, Medium.RADIO, Medium.LAN);
  private final TestDevice wiredScreen = network.addDevice(102, Role.SCREEN, Medium.LAN);
  private final List<MeshNode> guardNodes = new ArrayList<>();
  private PresenceService farthestGuard;
  private PresenceService wall;

  @Test
  void shouldShowEveryDeviceOnAWiredScreen() {
    bootChain(TestNetwork.Link.CLEAN);
    assertThat(wall.getContacts())
        .hasSize(GUARD_COUNT + 2)
        .allMatch(PresenceService.Contact::isInContact);
    assertThat(farthestGuard.getContacts()).isEmpty();
  }

  @Test
  void shouldShowGuardsBehindABreakAsOutOfContactUntilItHeals() {
    bootChain(TestNetwork.Link.CLEAN);
    network.connect(Medium.RADIO, guards.get(6), guards.get(7), null);
    network.runForMs(31_000);
    assertThat(listOutOfContact()).containsExactly(8, 9, 10);
    network.connect(guards.get(6), guards.get(7));
    network.runForMs(12_000);
    assertThat(listOutOfContact()).isEmpty();
  }

  @Test
  void shouldKeepGuardsInContactThatAreOverAHundredHopsAway() {
    List<TestDevice> distantGuards = new ArrayList<>();
    TestDevice previous = guards.get(GUARD_COUNT - 1);
    for (int id = 200; id < 350; id++) {
      TestDevice guard = network.addDevice(id, Role.GUARD, Medium.RADIO);
      network.connect(previous, guard);
      previous = guard;
      distantGuards.add(guard);
    }
    bootChain(TestNetwork.Link.CLEAN);
    distantGuards.forEach(TestDevice::bootNode);
    network.runForMs(40_000);

    for (int step = 0; step < 10; step++) {
      network.runForMs(3000);
      assertThat(wall.getContacts())
          .hasSize(GUARD_COUNT + 152)
          .allMatch(contact -> contact.silenceMs() < 22_000);
    }
  }

  @Test
  void shouldRouteReportsBetweenThePostsOfACampus() {
    List<TestDevice> devices = new ArrayList<>();
    TestDevice previous = guards.get(GUARD_COUNT - 1);
    for (int id = 200; id <= 280; id++) {
      TestDevice device = network.addDevice(id, id == 280 ? Role.SCREEN : Role.GUARD, Medium.RADIO);
      network.connect(previous, device);
      previous = device;
      devices.add(device);
    }
    bootChain(TestNetwork.Link.CLEAN);
    devices.forEach(device -> guardNodes.add(device.bootNode()));
    network.runForMs(45_000);
    long packetCount = sumCounter("packet_delivered");

    network.runForMs(40_000);

    assertThat(sumCounter("packet_delivered")).isGreaterThan(packetCount + 10);
    for (PresenceService post :
        List.of(wall, guardNodes.get(guardNodes.size() - 1).getPresence())) {
      assertThat(post.getContacts())
          .hasSize(GUARD_COUNT + 83)
          .allMatch(PresenceService.Contact::isInContact);
    }
  }

  /** The event report and {@code fleet} read one screen's roll call. */
  @Test
  void shouldKeepGuardsInContactThatAreNearerToAnotherCommandPost() {
    TestDevice secondPost = network.addDevice(103, Role.SCREEN, Medium.RADIO);
    bootChain(TestNetwork.Link.CLEAN);
    network.connect(secondPost, guards.get(GUARD_COUNT - 1));
    secondPost.bootNode();
    network.runForMs(45_000);

    assertThat(listOutOfContact()).isEmpty();
    network.connect(Medium.RADIO, guards.get(6), guards.get(7), null);
    network.runForMs(31_000);
    assertThat(listOutOfContact()).containsExactly(8, 9, 10, 103);
  }

  @Test
  void shouldShowTheGuardsOfAScreenThatALowerScreenDoesNotHear() {
    TestDevice secondScreen = network.addDevice(103, Role.SCREEN, Medium.RADIO, Medium.LAN);
    bootChain(TestNetwork.Link.CLEAN);
    network.connect(secondScreen, guards.get(GUARD_COUNT - 1));
    secondScreen.bootNode();
    network.runForMs(10_000);
    network.setLink(Medium.LAN, secondScreen, radioScreen, null);
    network.setLink(Medium.LAN, secondScreen, wiredScreen, null);
    network.runForMs(45_000);

    assertThat(wall.getContacts()).hasSize(GUARD_COUNT + 3);
    assertThat(listOutOfContact()).isEmpty();
  }

  @Test
  void shouldShowAGuardWhoseOnlyRelayIsOffTheLan() {
    TestDevice relay = network.addDevice(120, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice bridge = network.addDevice(50, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    TestDevice loneGuard = network.addDevice(51, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    network.connect(Medium.UPLINK, bridge, relay, TestNetwork.Link.CLEAN);
    network.connect(Medium.UPLINK, loneGuard, relay, TestNetwork.Link.CLEAN);
    network.connect(bridge, radioScreen);
    bootChain(TestNetwork.Link.CLEAN);
    List.of(relay, bridge, loneGuard).forEach(TestDevice::bootNode);
    network.runForMs(10_000);
    assertThat(wall.getContacts()).anyMatch(contact -> contact.deviceId() == 51);

    network.connect(Medium.LAN, relay, radioScreen, null);
    network.connect(Medium.LAN, relay, wiredScreen, null);
    for (int second = 0; second < 45; second++) {
      network.runForMs(1000);
      assertThat(listOutOfContact()).isEmpty();
    }
    network.connect(Medium.UPLINK, loneGuard, relay, null);
    network.runForMs(31_000);
    assertThat(listOutOfContact()).containsExactly(51);
  }

  /** Routes to the stopped screens last for minutes. Relay 120 is off the LAN. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldShowAGuardWithoutAGradientAfterOtherScreensStop(boolean isSecondPost) {
    TestDevice relay = network.addDevice(120, Role.RELAY, Medium.UPLINK);
    TestDevice bridge = network.addDevice(50, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    TestDevice remoteGuard = network.addDevice(51, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    List<TestDevice> screens =
        isSecondPost
            ? List.of(network.addDevice(60, Role.SCREEN, Medium.RADIO))
            : IntStream.range(60, 72)
                .mapToObj(id -> network.addDevice(id, Role.SCREEN, Medium.LAN))
                .toList();
    network.connect(Medium.UPLINK, bridge, relay, TestNetwork.Link.CLEAN);
    network.connect(Medium.UPLINK, remoteGuard, relay, TestNetwork.Link.CLEAN);
    network.connect(bridge, radioScreen);
    if (isSecondPost) {
      network.connect(remoteGuard, guards.get(GUARD_COUNT - 1));
      network.connect(guards.get(GUARD_COUNT - 1), screens.get(0));
    }
    bootChain(TestNetwork.Link.CLEAN);
    network.connect(Medium.RADIO, guards.get(GUARD_COUNT - 2), guards.get(GUARD_COUNT - 1), null);
    screens.forEach(TestDevice::bootNode);
    List.of(relay, bridge, remoteGuard).forEach(TestDevice::bootNode);
    network.runForMs(20_000);

    screens.forEach(TestDevice::crash);
    for (int second = 0; second < 90; second++) {
      network.runForMs(1000);
      assertThat(wall.getContacts())
          .anyMatch(contact -> contact.deviceId() == 51 && contact.isInContact());
    }
  }

  @Test
  void shouldKeepEveryoneInContactOverLossyLinks() {
    bootChain(new TestNetwork.Link(0.2, 300, 0));
    for (int count = 0; count < 100; count++) {
      network.runForMs(2000);
      assertThat(listOutOfContact()).isEmpty();
    }
    assertThat(wall.getContacts()).hasSize(GUARD_COUNT + 2);
  }

  @Test
  void shouldRepairLossesWithoutUnicasts() {
    bootChain(new TestNetwork.Link(0.2, 300, 0));
    network.runForMs(200_000);

    long retransmissionCount = sumCounter("presence_batch_retransmitted");
    assertThat(retransmissionCount).isGreaterThan(100);
    assertThat(sumCounter("presence_batch_timed_out")).isLessThan(retransmissionCount / 10);
    assertThat(sumCounter("presence_dropped_duplicate")).isPositive();
  }

  @Test
  void shouldShowAPositionWithItsCurrentAge() {
    bootChain(TestNetwork.Link.CLEAN);
    farthestGuard.setPosition(POSITION);
    network.runForMs(40_000);
    AlertApi.ReportedPosition shown = wall.getContacts().get(GUARD_COUNT - 1).position();
    assertThat(shown.position()).isEqualTo(POSITION.position());
    assertThat(shown.source()).isEqualTo("gps");
    assertThat(shown.ageMs()).isBetween(40_000L, 44_000L);
    assertThat(wall.getContacts().get(0).position()).isNull();
  }

  @Test
  void shouldSendThePositionInEveryReportDuringAnEmergency() throws Exception {
    bootChain(TestNetwork.Link.CLEAN);
    guardNodes
        .get(GUARD_COUNT - 1)
        .getAlerts()
        .submitAlert(new AlertApi.Draft(AlertApi.Kind.ALERT, "", true, "fall", "", null, 0), 0);
    for (int xM = 0; xM < 4; xM++) {
      Position expected = new Position(xM, 0);
      farthestGuard.setPosition(new AlertApi.ReportedPosition(expected, "gps", 0));
      network.runForMs(11_000);
      assertThat(wall.getContacts().get(GUARD_COUNT - 1).position().position()).isEqualTo(expected);
    }
  }

  @Test
  void shouldRefillARestartedScreen() {
    bootChain(TestNetwork.Link.CLEAN);
    farthestGuard.setPosition(POSITION);
    network.runForMs(10_000);
    wall = wiredScreen.bootNode().getPresence();
    network.runForMs(25_000);
    assertThat(wall.getContacts()).hasSize(GUARD_COUNT + 2);
    assertThat(wall.getContacts().get(GUARD_COUNT - 1).position()).isNotNull();
  }

  @Test
  void shouldKeepAMissingGuardsLastPositionAndTimeAcrossARestart() {
    bootChain(TestNetwork.Link.CLEAN);
    farthestGuard.setPosition(POSITION);
    network.runForMs(10_000);
    guards.get(GUARD_COUNT - 1).crash();
    network.runForMs(5000);
    PresenceService.Contact before = wall.getContacts().get(GUARD_COUNT - 1);

    wiredScreen.crash();
    network.runForMs(60_000);
    PresenceService.Contact after =
        wiredScreen.bootNode().getPresence().getContacts().get(GUARD_COUNT - 1);

    assertThat(after.isInContact()).isFalse();
    assertThat(after.silenceMs() - before.silenceMs()).isBetween(59_900L, 60_100L);
    assertThat(after.position().position()).isEqualTo(POSITION.position());
    assertThat(after.position().ageMs() - before.position().ageMs()).isBetween(58_900L, 60_100L);
  }

  @Test
  void shouldReportAClosedPageAndADiskErrorInTheNextReport() {
    class Status implements PresenceService.StatusSource {
      boolean isHealthy = true;

      @Override
      public boolean isPageOpen() {
        return isHealthy;
      }

      @Override
      public DeviceHealth getHealth() {
        return new DeviceHealth(
            57, "0.4.0", isHealthy ? DeviceHealth.Disk.OK : DeviceHealth.Disk.ERROR, null);
      }
    }
    bootChain(TestNetwork.Link.CLEAN);
    Status status = new Status();
    farthestGuard.setStatusSource(status);

    for (boolean isHealthy : List.of(true, false)) {
      status.isHealthy = isHealthy;
      network.runForMs(15_000);

      PresenceService.Contact contact = wall.getContacts().get(GUARD_COUNT - 1);
      assertThat(contact.isPageOpen()).isEqualTo(isHealthy);
      assertThat(contact.health()).isEqualTo(status.getHealth());
    }
  }

  @Test
  void shouldReportARosterChangeAtOnceAndDateHealthSeparately() {
    class Status implements PresenceService.StatusSource {
      DeviceHealth.Details details = new DeviceHealth.Details(1, 0, false);

      @Override
      public boolean isPageOpen() {
        return true;
      }

      @Override
      public DeviceHealth getHealth() {
        return new DeviceHealth(57, "0.5.0", DeviceHealth.Disk.OK, details);
      }
    }
    bootChain(TestNetwork.Link.CLEAN);
    Status status = new Status();
    farthestGuard.setStatusSource(status);
    network.runForMs(15_000);
    status.details = new DeviceHealth.Details(2, 40, false);
    network.runForMs(30_000);
    PresenceService.Contact before = wall.getContacts().get(GUARD_COUNT - 1);
    assertThat(before.health()).isEqualTo(status.getHealth());
    assertThat(before.healthAgeMs()).isBetween(23_000L, 30_500L);

    // The change restarts the period, so that no health is due in the 15 s after the restart.
    status.details = new DeviceHealth.Details(3, 40, false);
    network.runForMs(15_000);
    wiredScreen.crash();
    wall = wiredScreen.bootNode().getPresence();
    network.runForMs(15_000);
    PresenceService.Contact restored = wall.getContacts().get(GUARD_COUNT - 1);
    assertThat(restored.isInContact()).isTrue();
    assertThat(restored.health()).isEqualTo(status.getHealth());
    assertThat(restored.healthAgeMs()).isNull();

    network.runForMs(40_000);
    assertThat(wall.getContacts().get(GUARD_COUNT - 1).healthAgeMs()).isLessThan(40_000L);
  }

  /** The fleet command fails a device whose health is over 66 s old. */
  @Test
  void shouldKeepTheHealthOfADeviceInContactRecentDespiteShortOutages() {
    bootChain(TestNetwork.Link.CLEAN);
    farthestGuard.setStatusSource(
        new PresenceService.StatusSource() {
          @Override
          public boolean isPageOpen() {
            return true;
          }

          @Override
          public DeviceHealth getHealth() {
            return new DeviceHealth(57, "0.5.0", DeviceHealth.Disk.OK, null);
          }
        });
    network.runForMs(15_000);

    for (int second = 0; second < 600; second++) {
      network.connect(
          Medium.RADIO,
          guards.get(8),
          guards.get(9),
          second % 37 < 15 ? null : TestNetwork.Link.CLEAN);
      network.runForMs(1000);

      PresenceService.Contact contact = wall.getContacts().get(GUARD_COUNT - 1);
      assertThat(contact.isInContact()).isTrue();
      assertThat(contact.healthAgeMs()).isLessThanOrEqualTo(66_000L);
    }
  }

  @Test
  void shouldNotRetransmitInACrowdWhoseBeaconsAreFarApart() {
    TestNetwork room = new TestNetwork(2);
    List<TestDevice> devices = room.addGuards(260);
    devices.add(room.addDevice(999, Role.SCREEN, Medium.RADIO, Medium.LAN));
    room.connectAll(devices, TestNetwork.Link.CLEAN);
    List<MeshNode> nodes = devices.stream().map(TestDevice::bootNode).toList();

    room.runForMs(15_000);

    assertThat(nodes.get(260).getPresence().getContacts()).hasSize(261);
    assertThat(
            nodes.stream()
                .mapToLong(node -> node.getCounters().getOrDefault("presence_batch_timed_out", 0L))
                .sum())
        .isLessThan(260);
  }

  @Test
  void shouldRejectAPositionThatIsNotFinite() {
    PresenceService presence = guards.get(0).bootNode().getPresence();
    Position position = new Position(Double.NaN, 0);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> presence.setPosition(new AlertApi.ReportedPosition(position, "gps", 0)));
  }

  @Property(tries = 2000, seed = "1")
  void shouldRejectOrPreserveACorruptedBatch(@ForAll long seed) {
    List<Report> reports =
        List.of(
            new Report(
                3,
                -250_000,
                40,
                new PositionUpdate(POSITION),
                true,
                new DeviceHealth(57, "0.4.0", DeviceHealth.Disk.LOW, null)),
            new Report(
                4,
                0,
                0,
                null,
                false,
                new DeviceHealth(
                    null,
                    "0.5.0",
                    DeviceHealth.Disk.ERROR,
                    new DeviceHealth.Details(300, 2048, true))),
            new Report(
                5, 0, 100, new PositionUpdate(ESTIMATE, new Velocity(-1, 2), true), true, null),
            new Report(65_535, 0, 100, null, false, null));
    MessageAssertions.assertRoundTrip(new ReportBatch(7, 255, reports));
    MessageAssertions.assertCorruptionIsHandled(new ReportBatch(7, 255, reports), seed);
  }

  private void bootChain(TestNetwork.Link link) {
    radioScreen.bootNode();
    wall = wiredScreen.bootNode().getPresence();
    TestDevice previous = radioScreen;
    for (TestDevice guard : guards) {
      network.connect(Medium.RADIO, previous, guard, link);
      MeshNode node = guard.bootNode();
      guardNodes.add(node);
      farthestGuard = node.getPresence();
      previous = guard;
    }
    network.runForMs(15_000);
  }

  private long sumCounter(String name) {
    return guardNodes.stream().mapToLong(node -> node.getCounters().getOrDefault(name, 0L)).sum();
  }

  private List<Integer> listOutOfContact() {
    return wall.getContacts().stream()
        .filter(contact -> !contact.isInContact())
        .map(PresenceService.Contact::deviceId)
        .toList();
  }
}
