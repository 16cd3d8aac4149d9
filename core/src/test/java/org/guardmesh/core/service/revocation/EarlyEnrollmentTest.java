package org.guardmesh.core.service.revocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;

/** Alerts of a device whose enrollment follows a long backlog of venue updates. */
final class EarlyEnrollmentTest {
  private final TestNetwork network = new TestNetwork(1);
  private final VenueAuthority authority = network.getAuthority();

  @Test
  void showsTheEmergencyOfANewDeviceAheadOfTheBacklog() throws Exception {
    AlertClient lagging = AlertClient.bootAll(network.addGuards(1)).get(0);
    authority.enroll(RevocationTest.createGuards(IntStream.range(1000, 9000)));
    TestDevice device = network.addDevice(9999, Role.GUARD, Medium.RADIO);
    authority.enroll(List.of(device.getMember()));
    AlertClient sender = new AlertClient(device);
    network.connect(lagging.getDevice(), device);
    network.runForMs(1000);

    String id = sender.getAlerts().submitAlert(Draft.ofText("help", true));
    network.runForMs(5000);

    List<String> urgentIds = lagging.readUrgentIds();
    KnownIssues.expectFailure("enrollment-1", () -> assertThat(urgentIds).containsExactly(id));
  }
}
