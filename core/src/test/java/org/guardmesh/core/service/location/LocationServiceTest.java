package org.guardmesh.core.service.location;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.SeedRepetition.countMiss;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.guardmesh.core.testing.MessageAssertions;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** Radios without fading, whose signal strength follows from positions that only the test knows. */
class LocationServiceTest {
  private static final int WALKER = 50;
  private static final int SCREEN = 60;
  private static final Position FAR_POST = new Position(100, 0);
  private static final Position TARGET = new Position(11, 3);

  private final TestNetwork network = new TestNetwork(1);
  private final Map<TestDevice, Position> truePositions = new LinkedHashMap<>();
  private final Map<Integer, MeshNode> nodesById = new HashMap<>();

  @Test
  void shouldPutTheEstimateIntoAnEmergencyThatSurvivesARetryAndARestart() throws Exception {
    addGrid(0);
    addDevice(WALKER, Role.GUARD, FAR_POST, TARGET);
    TestDevice screen = addDevice(SCREEN, Role.SCREEN, new Position(-6, 0), new Position(-6, 0));
    bootAll();
    Draft draft = new Draft(Kind.ALERT, "", true, "help", "", null, 7);

    String id = nodesById.get(WALKER).getAlerts().submitAlert(draft);
    network.runForMs(2000);

    assertThat(nodesById.get(WALKER).getAlerts().submitAlert(draft)).isEqualTo(id);
    screen.crash();
    ReportedPosition position =
        screen.bootNode().getAlerts().readAlerts("", 10).get(0).content().position();
    assertNear(position, TARGET);
    assertThat(position.ageMs()).isLessThan(100);
    assertThat(position.heardBy()).hasSize(3).contains(2);
  }

  @Test
  void shouldKeepAClientsFixInAnEmergency() throws RefusedException {
    addGrid(0);
    bootAll();
    ReportedPosition fix = new ReportedPosition(TARGET, "gps", 0, 20, List.of());

    nodesById.get(1).getAlerts().submitAlert(Draft.ofText("help", true).withPosition(fix));
    network.runForMs(1000);

    assertThat(nodesById.get(2).getAlerts().readAlerts("", 10).get(0).content().position())
        .isEqualTo(fix);
  }

  @Test
  void shouldFindTheLevelOfAGuardDirectlyAboveTheirPost() {
    addGrid(0);
    addGrid(1);
    addDevice(WALKER, Role.GUARD, TARGET, TARGET.withLevel(1));
    bootAll();

    assertNear(findPosition(WALKER), TARGET.withLevel(1));
    assertNear(findPosition(6), new Position(8, 8));
  }

  @Test
  void shouldLocateAGuardFromTheFixesOfNeighborsWhoAreFarFromTheirPosts() {
    List<Position> points = List.of(new Position(4, 0), new Position(17, 0), new Position(11, 10));
    for (int id = 1; id <= points.size(); id++) {
      addDevice(id, Role.GUARD, new Position(-200 * id, 0), points.get(id - 1));
    }
    addDevice(WALKER, Role.GUARD, FAR_POST, TARGET);
    bootAll();
    assertThat(findPosition(WALKER)).isNull();

    for (int second = 0; second < 4; second++) {
      for (int id = 1; id <= points.size(); id++) {
        setFix(id, points.get(id - 1), 2);
      }
      network.runForMs(1000);
    }

    assertNear(findPosition(WALKER), TARGET);
  }

  @Test
  void shouldPreferAFixUnlessItsRadiusIsGreaterOrItIsStale() {
    addGrid(0);
    bootAll();

    setFix(6, TARGET, 40);
    assertThat(findPosition(6).source()).isEqualTo("mesh");
    setFix(6, TARGET, 0);
    assertThat(findPosition(6).source()).isEqualTo("gps");
    network.runForMs(121_000);
    assertThat(findPosition(6).source()).isEqualTo("mesh");
  }

  @Test
  void shouldEstimateNothingIfAllPostsAreTheSame() {
    for (int id = 1; id <= 8; id++) {
      addDevice(id, Role.GUARD, new Position(0, 0), new Position(5 * id, 0));
    }
    bootAll();

    assertThat(nodesById.keySet()).allMatch(id -> findPosition(id) == null);
  }

  /** On a fifth of the seeds, the first estimate is slightly over 3 m off. */
  @Test
  @RepeatOverSeeds(seedCount = 12, maxMissCount = 8)
  void shouldWidenTheRadiusOfAGuardWhoLeavesTheMesh() {
    addGrid(0);
    TestDevice walker = addDevice(WALKER, Role.GUARD, FAR_POST, TARGET);
    addDevice(SCREEN, Role.SCREEN, new Position(-6, 0), new Position(-6, 0));
    bootAll();
    countMiss(() -> assertNear(findContactPosition(), TARGET));

    moveDevice(walker, new Position(11, 500));
    network.runForMs(60_000);

    assertThat(findPosition(WALKER).radiusM()).isGreaterThan(60);
    assertThat(findContactPosition().radiusM()).isGreaterThan(60);
    assertThat(findContactPosition().heardBy()).contains(2);
  }

  @Test
  void shouldFollowAnOpenEmergencyThatMoves() throws RefusedException {
    addGrid(0);
    TestDevice walker = addDevice(WALKER, Role.GUARD, FAR_POST, TARGET);
    addDevice(SCREEN, Role.SCREEN, new Position(-6, 0), new Position(-6, 0));
    bootAll();
    nodesById.get(WALKER).getAlerts().submitAlert(Draft.ofText("help", true));

    for (int moveIndex = 0; moveIndex < 4; moveIndex++) {
      Position destination = new Position(moveIndex % 2 == 0 ? 21 : 3, 5);
      moveDevice(walker, destination);
      network.runForMs(7000);
      assertThat(findContactPosition().position().getDistanceM(destination)).isLessThan(7);
      assertThat(findContactPosition().ageMs()).isLessThan(7000);
      network.runForMs(8000);
    }
  }

  @Test
  void shouldReportAMoveOverTwelveHopsWithoutWaitingForBeacons() {
    addDevice(WALKER, Role.GUARD, new Position(0, 0), new Position(0, 0));
    for (int index = 1; index <= 12; index++) {
      Position post = new Position(12 * index, 0);
      addDevice(index < 12 ? index : SCREEN, index < 12 ? Role.GUARD : Role.SCREEN, post, post);
    }
    bootAll();
    setFix(WALKER, new Position(0, 0), 1);
    network.runForMs(20_000);

    for (int moveIndex = 1; moveIndex <= 5; moveIndex++) {
      Position fix = new Position(0, 40 * moveIndex);
      setFix(WALKER, fix, 1);
      // The device compares its position once a second.
      network.runForMs(1300);
      assertThat(findContactPosition().position()).isEqualTo(fix);
      network.runForMs(2000);
    }
  }

  @Test
  void shouldWidenThePositionsOfAnAreaThatManyGuardsLeave() {
    CrowdMotion motion = new CrowdMotion();
    ReportedPosition before = new ReportedPosition(TARGET, "mesh", 0, 4, List.of());
    ReportedPosition after = new ReportedPosition(new Position(51, 3), "mesh", 0, 4, List.of());

    motion.addChange(before, after, 0);
    assertThat(motion.estimateDriftM(TARGET, 10_000, 0)).isZero();
    for (int count = 0; count < 4; count++) {
      motion.addChange(before, after, 0);
    }

    assertThat(motion.estimateDriftM(TARGET, 10_000, 0)).isEqualTo(40);
    assertThat(motion.estimateDriftM(FAR_POST, 10_000, 0)).isZero();
    assertThat(motion.estimateDriftM(TARGET, 10_000, 60_000_000)).isZero();
  }

  @Property(tries = 500, seed = "1")
  void shouldRejectOrPreserveACorruptedAdvert(@ForAll long seed) {
    for (LocationAdvert advert :
        List.of(
            LocationAdvert.createAtPost(2),
            new LocationAdvert(LocationAdvert.NO_ANCHOR, new Position(-3.25, 4000, -1), 9))) {
      MessageAssertions.assertRoundTrip(advert);
      MessageAssertions.assertCorruptionIsHandled(advert, seed);
    }
  }

  /** Adds three rows of four guards, 8 m apart, at their posts. */
  private void addGrid(int level) {
    for (int index = 0; index < 12; index++) {
      int row = index / 4;
      Position post = new Position(8 * (index % 4), 8 * row, level);
      addDevice(1 + index + 12 * level, Role.GUARD, post, post);
    }
  }

  private TestDevice addDevice(int id, Role role, Position post, Position truePosition) {
    TestDevice device = network.addDevice(id, role, post, Medium.RADIO);
    moveDevice(device, truePosition);
    return device;
  }

  private void moveDevice(TestDevice device, Position point) {
    truePositions.remove(device);
    truePositions.forEach(
        (other, otherPoint) -> {
          int levelCount = Math.abs(point.level() - otherPoint.level());
          double distanceM = Math.hypot(point.getDistanceM(otherPoint), 4 * levelCount);
          int signalDbm = (int) (-33 - 35 * Math.log10(Math.max(1, distanceM)) - 13 * levelCount);
          network.connect(
              Medium.RADIO,
              device,
              other,
              signalDbm < -78 ? null : new TestNetwork.Link(0, 300, 0, signalDbm));
        });
    truePositions.put(device, point);
  }

  private void bootAll() {
    truePositions.keySet().forEach(each -> nodesById.put(each.getMember().id(), each.bootNode()));
    network.runForMs(25_000);
  }

  private void setFix(int id, Position point, int radiusM) {
    nodesById
        .get(id)
        .getPresence()
        .setPosition(new ReportedPosition(point, "gps", 0, radiusM, List.of()));
  }

  private ReportedPosition findPosition(int id) {
    return nodesById.get(id).getPresence().findOwnPosition();
  }

  private ReportedPosition findContactPosition() {
    return nodesById.get(SCREEN).getPresence().getContacts().stream()
        .filter(contact -> contact.deviceId() == WALKER)
        .findAny()
        .orElseThrow()
        .position();
  }

  private static void assertNear(ReportedPosition actual, Position expected) {
    assertThat(actual.source()).isEqualTo("mesh");
    assertThat(actual.position().level()).isEqualTo(expected.level());
    assertThat(actual.position().getDistanceM(expected)).isLessThan(3).isLessThan(actual.radiusM());
    assertThat(actual.radiusM()).isLessThan(15);
  }
}
