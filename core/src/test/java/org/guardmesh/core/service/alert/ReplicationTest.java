package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Status;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every alert reaches every connected device, whatever the flood missed. */
final class ReplicationTest {
  @Test
  void reachesAChainThatHangsOnOneGuardOverLossyLinks() throws Exception {
    TestNetwork network = new TestNetwork(1);
    List<TestDevice> guards = network.addGuards(30);
    network.connectAll(guards.subList(0, 10), Link.CLEAN);
    for (int index = 10; index < guards.size(); index++) {
      network.connect(
          Medium.RADIO, guards.get(index - 1), guards.get(index), new Link(0.3, 300, 0));
    }
    List<AlertClient> clients = AlertClient.bootAll(guards);
    network.runForMs(5000);
    for (int count = 1; count <= 5; count++) {
      clients.get(0).send("alert");
      network.runForMs(5000);
      assertThat(clients.get(29).readTexts()).hasSize(count);
    }
  }

  @Test
  void savesWhenMostOfTheSendersLinksWorkOneWay() throws Exception {
    TestNetwork network = new TestNetwork(1);
    List<TestDevice> guards = network.addGuards(8);
    network.connectAll(guards, Link.CLEAN);
    for (int index = 2; index < guards.size(); index++) {
      network.setLink(Medium.RADIO, guards.get(0), guards.get(index), null);
    }
    List<AlertClient> clients = AlertClient.bootAll(guards);
    network.runForMs(3000);
    String id = clients.get(0).send("alert");
    network.runForMs(1000);
    assertThat(clients.get(0).getAlerts().getAlertStatus(id)).isEqualTo(Status.SAVED);
    assertThat(clients).allSatisfy(client -> assertThat(client.readTexts()).hasSize(1));
  }

  @Test
  void becomesCurrentOnlyWithTheWholeBacklog() throws Exception {
    TestNetwork network = new TestNetwork(1);
    List<TestDevice> guards = network.addGuards(4);
    network.connectAll(guards, Link.CLEAN);
    List<AlertClient> clients = AlertClient.bootAll(guards);
    for (int index = 0; index < 3000; index++) {
      clients.get(index % 3).send("alert " + index);
    }
    network.runForMs(5000);
    AlertClient returning = clients.get(3);
    returning.restartWithDisk(Map.of());
    for (int tick = 0; tick < 500 && !returning.getAlerts().isCurrent(); tick++) {
      network.runForMs(10);
    }
    assertThat(returning.getAlerts().isCurrent()).isTrue();
    assertThat(returning.readTexts()).hasSize(3000).doesNotHaveDuplicates();
  }

  @Test
  void catchesUpOnTenThousandAlertsOfThreeThousandSendersWithinFiveSeconds() {
    TestNetwork network = new TestNetwork(1);
    List<TestDevice> guards = network.addGuards(2);
    network.connect(guards.get(0), guards.get(1));
    VenueAuthority authority = network.getAuthority();
    authority.enroll(
        IntStream.range(100, 3100)
            .mapToObj(id -> new Member(id, "guard", Role.GUARD, new Position(0, 0), List.of()))
            .toList());
    LogBuilder log = new LogBuilder(network);
    for (int sender = 100; sender < 3100; sender++) {
      for (int count = sender < 200 ? 71 : 1; count > 0; count--) {
        log.addRecord(sender, Draft.ofText("report", false));
      }
    }
    guards.get(0).getFiles().putAll(log.createFiles());
    AlertClient returning = AlertClient.bootAll(guards).get(1);
    network.runForMs(5000);
    assertThat(returning.readEntries()).hasSize(10_000);
    assertThat(returning.getAlerts().isCurrent()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"2, 4800, 5", "300, 30, 5", "20, 5000, 50"})
  void catchesUpOnManyBootsOfOneSenderWithoutFetchingMuchTwice(
      int bootCount, int alertsPerBoot, int limitS) {
    TestNetwork network = new TestNetwork(1);
    List<TestDevice> guards = network.addGuards(2);
    network.connect(guards.get(0), guards.get(1));
    network
        .getAuthority()
        .enroll(List.of(new Member(100, "screen", Role.SCREEN, new Position(0, 0), List.of())));
    LogBuilder log = new LogBuilder(network);
    List<String> ids = new ArrayList<>();
    for (int boot = 0; boot < bootCount; boot++) {
      log.restartSenders();
      for (int count = 0; count < alertsPerBoot; count++) {
        ids.add(log.addRecord(100, Draft.ofText("report", false)));
      }
    }
    guards.get(0).getFiles().putAll(log.createFiles());
    AlertClient returning = AlertClient.bootAll(guards).get(1);
    network.runForMs(1000L * limitS);

    List<String> shownIds = returning.readEntries().stream().map(AlertApi.Entry::id).toList();
    assertThat(shownIds.size()).isEqualTo(ids.size());
    assertThat(shownIds).isEqualTo(ids);
    assertThat(returning.getAlerts().isCurrent()).isTrue();
    assertThat(returning.getCounter("alert_repaired")).isLessThan(ids.size() * 11L / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void mergesPartitionsWithEqualCountsWhileAlertsKeepComing(int seed) throws Exception {
    TestNetwork network = new TestNetwork(seed);
    List<TestDevice> guards = network.addGuards(40);
    network.connectAll(guards.subList(0, 20), Link.CLEAN);
    network.connectAll(guards.subList(20, 40), Link.CLEAN);
    List<AlertClient> clients = AlertClient.bootAll(guards);
    for (AlertClient client : clients) {
      client.send("old");
    }
    network.runForMs(3000);
    network.connect(guards.get(19), guards.get(20));
    for (int tick = 0; tick < 200; tick++) {
      clients.get(tick % 2 * 39).send("new");
      network.runForMs(25);
    }
    for (AlertClient client : clients) {
      assertThat(client.readTexts()).filteredOn("old"::equals).hasSize(40);
    }
  }

  @Property(tries = 15, seed = "1")
  void convergesInSendOrderAfterRandomCrashesAndLinkChanges(
      @ForAll long seed, @ForAll @IntRange(min = 3, max = 8) int deviceCount) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    TestNetwork network = new TestNetwork(seed);
    List<TestDevice> guards = network.addGuards(deviceCount);
    List<AlertClient> clients = AlertClient.bootAll(guards);
    List<String> ids = new ArrayList<>();
    for (int step = 0; step < 150; step++) {
      AlertClient client = clients.get(random.nextInt(deviceCount));
      Link link = random.nextBoolean() ? new Link(random.nextDouble(0.4), 300, 20_000) : null;
      switch (random.nextInt(8)) {
        case 0 -> client.restart();
        case 1, 2, 3 -> ids.add(client.send("alert"));
        default ->
            network.connect(
                Medium.RADIO, client.getDevice(), guards.get(random.nextInt(deviceCount)), link);
      }
      network.runForMs(random.nextInt(1 << random.nextInt(9)));
      client.readEntries();
    }
    network.connectAll(guards, Link.CLEAN);
    network.runForMs(5000);
    ids.retainAll(clients.get(0).readEntries().stream().map(AlertApi.Entry::id).toList());
    Comparator<String> bySender = Comparator.comparing(id -> RecordId.parse(id).getSender());
    ids.sort(bySender);
    assertThat(ids).isNotEmpty();
    for (AlertClient client : clients) {
      assertThat(client.readEntries().stream().map(AlertApi.Entry::id).sorted(bySender))
          .isEqualTo(ids);
      assertThat(ids).containsAll(client.getReportedStatuses().keySet());
      assertThat(client.readEntries()).noneMatch(AlertApi.Entry::isLate);
    }
  }
}
