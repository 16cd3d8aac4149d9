package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;

/** A device that is cut off from a crowd, and then has one poor two-way link to it. */
final class PoorLinkCatchUpTest {
  private static final int CROWD_SIZE = 50;
  private static final int SENDER_COUNT = 40;
  private static final int DEADLINE_MS = 5000;

  private TestNetwork network;
  private TestDevice device;
  private List<TestDevice> crowd;
  private AlertClient reader;

  /** What the driver of {@link #device} reports, or 0 for no busy time. */
  private int busyPercent;

  @Test
  void catchesUpAmongNeighborsThatCannotHearIt() throws Exception {
    for (int seed = 1; seed <= 3; seed++) {
      sendBacklogBehindAPartition(seed, 300, 300);
      crowd.forEach(other -> network.setLink(Medium.RADIO, other, device, Link.CLEAN));

      assertThat(countAlertsAtTheDeadline(0.5)).as("seed %d", seed).isEqualTo(300);
    }
  }

  @Test
  void catchesUpLongAfterItLeftTheCrowd() throws Exception {
    sendBacklogBehindAPartition(1, 1500, 30_000);

    assertThat(countAlertsAtTheDeadline(0.3)).isEqualTo(1500);
  }

  @Test
  void catchesUpSoonAfterItLeftTheCrowdIfItsDriverReportsAQuietChannel() throws Exception {
    busyPercent = 3;
    sendBacklogBehindAPartition(1, 1500, 2000);

    assertThat(countAlertsAtTheDeadline(0.3)).isEqualTo(1500);
  }

  @Test
  void catchesUpSoonAfterItLeftTheCrowdWithoutABusyTime() throws Exception {
    sendBacklogBehindAPartition(1, 1500, 2000);

    int alertCount = countAlertsAtTheDeadline(0.3);

    KnownIssues.expectFailure("repair-1", () -> assertThat(alertCount).isEqualTo(1500));
  }

  private void sendBacklogBehindAPartition(int seed, int alertCount, int partitionMs)
      throws Exception {
    network = new TestNetwork(seed);
    List<TestDevice> guards = network.addGuards(1 + CROWD_SIZE);
    device = guards.get(0);
    device.reportBusyPercent(busyPercent);
    crowd = guards.subList(1, guards.size());
    network.connectAll(guards, Link.CLEAN);
    List<AlertClient> clients = AlertClient.bootAll(guards);
    reader = clients.get(0);
    network.runForMs(2000);
    crowd.forEach(other -> network.connect(Medium.RADIO, device, other, null));
    for (int index = 0; index < alertCount; index++) {
      clients.get(2 + index % SENDER_COUNT).send("alert " + index);
    }
    network.runForMs(partitionMs);
  }

  private int countAlertsAtTheDeadline(double loss) {
    network.connect(Medium.RADIO, device, crowd.get(0), new Link(loss, 300, 0));
    network.runForMs(DEADLINE_MS);
    return reader.readEntries().size();
  }
}
