package org.guardmesh.core.service.revocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Alerts of a device whose enrollment follows a long backlog of venue updates. */
final class EarlyEnrollmentTest {
  private static final int NEW_ID = 9999;

  private final TestNetwork network = new TestNetwork(1);
  private final VenueAuthority authority = network.getAuthority();

  @ParameterizedTest
  @CsvSource({"1, 0, 100", "8, 0, 1000", "8, 0.2, 5000"})
  void showsTheEmergencyOfANewDeviceAheadOfTheBacklog(int hopCount, double loss, int timeoutMs)
      throws Exception {
    List<AlertClient> chain = AlertClient.bootAll(network.addGuards(hopCount));
    AlertClient sender = bootNewDevice(Role.GUARD, Medium.RADIO);
    TestDevice previous = sender.getDevice();
    for (AlertClient node : chain) {
      network.connect(Medium.RADIO, previous, node.getDevice(), new Link(loss, 300, 0));
      previous = node.getDevice();
    }
    network.runForMs(1000);

    String id = raiseEmergency(sender);
    network.runForMs(timeoutMs);

    for (AlertClient node : chain) {
      assertThat(node.readUrgentIds()).containsExactly(id);
      assertThat(getDirectory(node).getRoster().findMember(NEW_ID)).isNull();
    }
  }

  @Test
  void fetchesAnEarlierOrderOfANewScreen() throws Exception {
    AlertClient guard = AlertClient.bootAll(network.addGuards(1)).get(0);
    AlertClient screen = bootNewDevice(Role.SCREEN, Medium.RADIO);
    network.runForMs(1000);
    String id = screen.send(Kind.ORDER, "all");
    network.runForMs(5000);

    network.connect(guard.getDevice(), screen.getDevice());
    network.runForMs(3000);

    assertThat(getDirectory(guard).getRoster().findMember(NEW_ID)).isNull();
    assertThat(guard.readEntries()).extracting(entry -> entry.id()).containsExactly(id);
  }

  @Test
  void showsTheEmergencyOnALaggingScreenBehindARelay() throws Exception {
    TestDevice relay = network.addDevice(1, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice screenDevice = network.addDevice(2, Role.SCREEN, Medium.LAN);
    AlertClient screen = AlertClient.bootAll(List.of(relay, screenDevice)).get(1);
    AlertClient sender = bootNewDevice(Role.GUARD, Medium.UPLINK);
    network.connect(Medium.UPLINK, sender.getDevice(), relay, new Link(0, 30_000, 0));
    network.runForMs(4000);

    String id = raiseEmergency(sender);
    network.runForMs(1000);

    assertThat(screen.readUrgentIds()).containsExactly(id);
    assertThat(getDirectory(screen).getRoster().findMember(NEW_ID)).isNull();
  }

  @Test
  void ignoresANewDeviceThatWasRevoked() throws Exception {
    AlertClient guard = AlertClient.bootAll(network.addGuards(1)).get(0);
    AlertClient revoked = bootNewDevice(Role.GUARD, Medium.RADIO);
    VenueUpdate enrollment = getDirectory(revoked).findEnrollmentUpdate(NEW_ID);
    TestDevice informed = network.addDevice(2, Role.GUARD, Medium.RADIO);
    authority.enroll(List.of(informed.getMember()));
    authority.revoke(List.of(NEW_ID));
    informed.bootNode();
    getDirectory(guard).addEarlyEnrollments(enrollment);
    network.connect(guard.getDevice(), informed);
    network.runForMs(2000);

    network.connect(guard.getDevice(), revoked.getDevice());
    raiseEmergency(revoked);
    guard.send("secret");
    network.runForMs(5000);

    assertThat(guard.readTexts()).containsExactly("secret");
    assertThat(revoked.readTexts()).doesNotContain("secret");
  }

  @Test
  void ignoresTheEnrollmentOfAnotherAuthority() {
    AlertClient guard = AlertClient.bootAll(network.addGuards(1)).get(0);
    VenueAuthority other = VenueAuthority.create(new byte[] {1});
    other.enroll(RevocationTest.createGuards(IntStream.range(100, 200)));

    other.getRoster().getUpdates().forEach(getDirectory(guard)::addEarlyEnrollments);

    assertThat(getDirectory(guard).findSigner(199)).isNull();
  }

  /** The backlog takes over 5 s to transfer. */
  private AlertClient bootNewDevice(Role role, Medium medium) {
    authority.enroll(RevocationTest.createGuards(IntStream.range(1000, 9000)));
    TestDevice device = network.addDevice(NEW_ID, role, medium);
    authority.enroll(List.of(device.getMember()));
    return new AlertClient(device);
  }

  private static String raiseEmergency(AlertClient sender) throws RefusedException {
    return sender.getAlerts().submitAlert(Draft.ofText("help", true));
  }

  private static Directory getDirectory(AlertClient node) {
    return node.getNode().getKeyring().getDirectory();
  }
}
