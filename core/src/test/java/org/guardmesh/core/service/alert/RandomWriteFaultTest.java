package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.FaultyDisk;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random failures of syncs, deletions and reserve writes, with partitions and restarts. */
final class RandomWriteFaultTest {
  private static final int RETENTION_S = 1800;

  /** Exceeds the interval at which a node considers an expiry and a compaction. */
  private static final int PAUSE_MS = 610_000;

  private enum Variant {
    WRITABLE_RESERVE,
    FAILING_RESERVE,
    EXPIRY
  }

  private final List<String> acceptedIds = new ArrayList<>();
  private TestNetwork network;
  private List<AlertClient> clients;

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void showsEachAlertOnceAndInOrderIfTheReserveReachesThePageCache(int seed) throws Exception {
    runFaults(seed, Variant.WRITABLE_RESERVE);
    for (AlertClient client : clients) {
      assertThat(listReadIds(client)).containsExactlyInAnyOrderElementsOf(acceptedIds);
      assertThat(client.readEntries()).noneMatch(AlertApi.Entry::isLate);
      checkOrder(client);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void showsEachSavedAlertOnceAndMarksInversionsIfTheReserveFails(int seed) throws Exception {
    runFaults(seed, Variant.FAILING_RESERVE);
    for (AlertClient client : clients) {
      assertThat(listReadIds(client)).doesNotHaveDuplicates();
      checkOrder(client);
      for (AlertClient other : clients) {
        assertThat(listReadIds(client))
            .containsAll(other.getReportedStatuses().keySet())
            .containsAll(listStoredIds(other));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void showsEachUnexpiredAlertOnceIfSegmentsAreDeleted(int seed) throws Exception {
    runFaults(seed, Variant.EXPIRY);
    for (AlertClient client : clients) {
      assertThat(listReadIds(client)).doesNotHaveDuplicates().containsAll(listStoredIds(client));
      assertThat(listStoredIds(client))
          .containsExactlyInAnyOrderElementsOf(listStoredIds(clients.get(0)));
      checkOrder(client);
    }
  }

  private static List<String> listReadIds(AlertClient client) {
    return client.readEntries().stream().map(AlertApi.Entry::id).toList();
  }

  private static List<String> listStoredIds(AlertClient client) {
    return client.getAlerts().readAlerts("", 1000).stream().map(AlertApi.Entry::id).toList();
  }

  /** Asserts that each entry without a late mark is its sender's newest so far. */
  private void checkOrder(AlertClient client) {
    int[] newestBySender = new int[clients.size() + 1];
    for (AlertApi.Entry entry : client.readEntries()) {
      int index = acceptedIds.indexOf(entry.id());
      if (!entry.isLate()) {
        assertThat(index).as("%s", entry).isGreaterThanOrEqualTo(newestBySender[entry.sender()]);
      }
      newestBySender[entry.sender()] = Math.max(newestBySender[entry.sender()], index);
    }
  }

  private void runFaults(int seed, Variant variant) throws RefusedException {
    network = new TestNetwork(seed);
    SplittableRandom random = new SplittableRandom(seed);
    clients =
        AlertClient.bootAll(
            List.of(
                network.addDevice(1, Role.GUARD, Medium.RADIO),
                network.addDevice(2, Role.GUARD, Medium.RADIO),
                network.addDevice(3, Role.SCREEN, Medium.RADIO)));
    for (AlertClient client : clients) {
      client.getDisk().allocateReserve();
      restartClient(client);
    }
    for (int step = 0; step < 120; step++) {
      AlertClient client = clients.get(random.nextInt(clients.size()));
      FaultyDisk disk = client.getDisk();
      switch (random.nextInt(12)) {
        case 0 -> disk.setFull(random.nextBoolean());
        case 1 -> disk.setSyncFailing(random.nextBoolean());
        case 2 -> disk.setDeleteFailing(random.nextBoolean());
        case 3 -> {
          if (variant == Variant.EXPIRY) {
            pauseAll();
          } else if (variant == Variant.FAILING_RESERVE) {
            disk.setReserveFailing(random.nextInt(4) > 0);
          }
        }
        case 4, 5 -> setConnected(client, random.nextInt(3) > 0);
        case 6, 7 -> restartClient(client);
        default -> acceptedIds.add(client.send("step " + step));
      }
      network.runForMs(300 + random.nextInt(1000));
      clients.forEach(AlertClient::readEntries);
    }
    for (AlertClient client : clients) {
      setConnected(client, true);
      client.getDisk().setFull(false);
      client.getDisk().setSyncFailing(false);
    }
    network.runForMs(10_000);
    clients.forEach(this::restartClient);
    network.runForMs(5000);
  }

  private void restartClient(AlertClient client) {
    client.restart();
    client.getNode().getAlerts().setRetentionS(RETENTION_S);
  }

  private void pauseAll() {
    clients.forEach(client -> client.getDevice().pause());
    network.runForMs(PAUSE_MS);
    clients.forEach(client -> client.getDevice().resume());
  }

  private void setConnected(AlertClient client, boolean isConnected) {
    for (AlertClient other : clients) {
      if (other != client) {
        network.connect(
            Medium.RADIO,
            client.getDevice(),
            other.getDevice(),
            isConnected ? TestNetwork.Link.CLEAN : null);
      }
    }
  }
}
