package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;

/** A device that hears one digest of a holder, and gets no reply to its requests. */
final class PoorLinkRepairTest {
  /** Too many for a filter, so that {@code alert_summaries} counts summaries alone. */
  private static final int RECORD_COUNT = 450;

  private final TestNetwork network = new TestNetwork(1);

  @Test
  void repeatsItsSummaryALimitedNumberOfTimesWithoutAnotherDigest() throws Exception {
    List<TestDevice> guards = network.addGuards(3);
    network.connect(guards.get(0), guards.get(2));
    List<AlertClient> clients = AlertClient.bootAll(guards);
    for (int index = 0; index < RECORD_COUNT; index++) {
      clients.get(0).send("report");
    }
    network.runForMs(10_000);
    network.setLink(Medium.RADIO, guards.get(0), guards.get(1), Link.CLEAN);
    network.runForMs(350);
    network.setLink(Medium.RADIO, guards.get(0), guards.get(1), new Link(1, 300, 0));

    network.runForMs(10_000);

    assertThat(clients.get(1).getCounter("alert_summaries")).isBetween(8L, 20L);
  }
}
