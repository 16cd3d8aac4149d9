package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.FaultyDisk;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random sequences of full, stalled and unreadable disks, partitions and restarts. */
final class RandomDiskFaultTest {
  private final List<String> acceptedIds = new ArrayList<>();

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void showsEachAlertOnceAndInOrderIfEveryStartCanRead(int seed) throws Exception {
    for (AlertClient client : runFaults(seed, false)) {
      assertThat(client.readEntries())
          .map(AlertApi.Entry::id)
          .containsExactlyInAnyOrderElementsOf(acceptedIds);
      assertThat(client.readEntries()).noneMatch(AlertApi.Entry::isLate);
      for (List<AlertApi.Entry> entries :
          client.readEntries().stream()
              .collect(Collectors.groupingBy(AlertApi.Entry::sender))
              .values()) {
        assertThat(entries).map(entry -> acceptedIds.indexOf(entry.id())).isSorted();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void losesNoAlertIfStartsMeetReadErrors(int seed) throws Exception {
    for (AlertClient client : runFaults(seed, true)) {
      assertThat(client.listStoredTexts()).hasSameSizeAs(acceptedIds);
      assertThat(client.readEntries()).map(AlertApi.Entry::id).containsAll(acceptedIds);
    }
  }

  private List<AlertClient> runFaults(int seed, boolean failsAtStartup) throws RefusedException {
    TestNetwork network = new TestNetwork(seed);
    SplittableRandom random = new SplittableRandom(seed);
    List<TestDevice> devices =
        List.of(network.addGuards(1).get(0), network.addDevice(2, Role.SCREEN, Medium.RADIO));
    List<AlertClient> clients = AlertClient.bootAll(devices);
    for (AlertClient client : clients) {
      client.getDisk().allocateReserve();
      client.restart();
    }
    for (int step = 0; step < 80; step++) {
      AlertClient client = clients.get(random.nextInt(2));
      FaultyDisk disk = client.getDisk();
      switch (random.nextInt(8)) {
        case 0 -> disk.setFull(random.nextBoolean());
        case 1 -> disk.setStalled(random.nextBoolean());
        case 2 -> {
          int errorPercent = 50 * random.nextInt(3);
          disk.setUnreadable(
              name -> name.startsWith("alerts") && random.nextInt(100) < errorPercent);
        }
        case 3 ->
            network.connect(
                Medium.RADIO,
                devices.get(0),
                devices.get(1),
                random.nextBoolean() ? TestNetwork.Link.CLEAN : null);
        case 4 -> {
          if (!failsAtStartup) {
            disk.setUnreadable(name -> false);
          }
          // The restart drops the operations that this releases.
          disk.setStalled(false);
          client.restart();
        }
        default -> acceptedIds.add(client.send("step " + step));
      }
      network.runForMs(300 + random.nextInt(1000));
      client.readEntries();
    }
    network.connect(devices.get(0), devices.get(1));
    for (AlertClient client : clients) {
      client.getDisk().setFull(false);
      client.getDisk().setStalled(false);
      client.getDisk().setUnreadable(name -> false);
    }
    // Every fourth run includes a compaction.
    network.runForMs(seed % 4 == 0 ? 610_000 : 10_000);
    clients.forEach(AlertClient::restart);
    network.runForMs(5000);
    return clients;
  }
}
