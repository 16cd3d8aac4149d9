package org.guardmesh.core.service.revocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Devices that get a key change late, in part, or from an authority with another history. */
final class KeyRecoveryTest {
  private final TestNetwork network = new TestNetwork(1);

  /** The network's own authority stays as it is, so that a restart uses the original bundle. */
  private final VenueAuthority authority = VenueAuthority.create(new byte[32]);

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.2})
  void suppliesTheKeyAheadOfALongBacklog(double loss) throws Exception {
    List<AlertClient> nodes = bootNodes(network.addGuards(4));
    enrollGuards(IntStream.range(100, 4000));
    authority.revoke(List.of(150, 900, 1700, 2500, 3300));
    enrollGuards(IntStream.range(4000, 4500));
    authority.revoke(List.of(4));
    publishUpdates(nodes.get(0));
    network.runForMs(5000);

    network.connectAll(
        listDevices(nodes.get(0), nodes.get(1), nodes.get(3)), new Link(loss, 300, 0));
    network.connect(nodes.get(1).getDevice(), nodes.get(2).getDevice());
    nodes.subList(1, 4).forEach(AlertClient::restart);
    nodes.get(1).send("secret");
    nodes.get(3).send("from the revoked device");
    network.runForMs(4000);

    assertThat(nodes.get(0).readTexts()).containsExactly("secret");
    assertThat(nodes.get(2).readTexts()).containsExactly("secret");
    assertThat(nodes.get(3).readTexts()).doesNotContain("secret");
  }

  @Test
  void keepsAKeyThatOvertookTheBacklogAcrossARestart() throws Exception {
    List<AlertClient> nodes = bootNodes(network.addGuards(3));
    enrollGuards(IntStream.range(100, 3000));
    authority.revoke(List.of(3));
    publishUpdates(nodes.get(0));
    AlertClient returning = nodes.get(1);
    network.connect(nodes.get(0).getDevice(), returning.getDevice());
    returning.restart();
    network.runForMs(200);

    returning.restart();

    Keyring keyring = returning.getNode().getKeyring();
    assertThat(keyring.getRoster().getVersion()).isLessThan(authority.getRoster().getVersion());
    assertThat(keyring.getRoster().isRevoked(3)).isTrue();
    assertThat(keyring.getSendEpoch()).isOne();
  }

  @Test
  void stopsUsingTheOldKeyOnceASignedUpdateShowsALaterOne() throws Exception {
    List<AlertClient> nodes = bootNodes(network.addGuards(2));
    enrollGuards(IntStream.rangeClosed(1, 12).map(id -> 1000 * id));
    authority.revoke(IntStream.rangeClosed(1, 12).map(id -> 1000 * id).boxed().toList());
    List<VenueUpdate> updates = authority.getRoster().getUpdates();
    network.connect(nodes.get(0).getDevice(), nodes.get(1).getDevice());

    nodes
        .get(1)
        .getNode()
        .getLink()
        .sendRecovery(
            Medium.RADIO, nodes.get(0).getDevice().getAddress(), updates.get(updates.size() - 1));
    network.runForMs(10);
    nodes.get(0).send("secret");
    network.runForMs(5000);

    assertThat(nodes.get(1).readTexts()).isEmpty();
    assertThat(nodes.get(0).getNode().getKeyring().isAwaitingKey()).isTrue();
  }

  @Test
  void keepsItsKeyAfterARestartAtEachUpdateOfACheckpoint() throws Exception {
    AlertClient guard =
        bootNodes(List.of(network.addDevice(1901, Role.GUARD, Medium.RADIO))).get(0);
    List<Integer> lostIds = List.of(150, 410, 812, 1100, 1500, 1900);
    enrollGuards(lostIds.stream().mapToInt(id -> id));
    lostIds.forEach(id -> authority.revoke(List.of(id)));
    publishUpdates(guard);
    network.runForMs(200);
    enrollGuards(IntStream.of(7));
    assertThat(authority.getRoster().getFirstUpdateIndex()).isPositive();

    for (VenueUpdate update : authority.getRoster().getUpdates()) {
      guard.getNode().getSecurity().submitUpdate(update.toByteArray());
      network.runForMs(200);
      guard.restart();

      assertThat(guard.getNode().getKeyring().getSendEpoch()).isEqualTo(lostIds.size());
    }
  }

  @Test
  void relaySuppliesTheKeyToManyGuardsWhileRevokedOnesKeepProbing() throws Exception {
    List<TestDevice> devices = new ArrayList<>();
    IntStream.rangeClosed(1, 60)
        .forEach(id -> devices.add(network.addDevice(id, Role.GUARD, Medium.UPLINK)));
    TestDevice relay = network.addDevice(61, Role.RELAY, Medium.LAN, Medium.UPLINK);
    devices.add(relay);
    List<AlertClient> nodes = bootNodes(devices);
    IntStream.rangeClosed(1, 10).forEach(id -> authority.revoke(List.of(id)));
    publishUpdates(nodes.get(60));
    network.runForMs(5000);

    devices
        .subList(0, 60)
        .forEach(guard -> network.connect(Medium.UPLINK, guard, relay, new Link(0, 30_000, 0)));
    network.runForMs(5000);

    assertThat(nodes.subList(10, 60))
        .allMatch(node -> node.getNode().getKeyring().getSendEpoch() == 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedNodeSpreadsTheWholeKeyChangeThatRevokesIt(boolean isFloodLost) throws Exception {
    List<AlertClient> nodes = bootNodes(network.addGuards(2));
    List<TestDevice> devices = listDevices(nodes.get(0), nodes.get(1));
    network.connectAll(devices, Link.CLEAN);
    enrollGuards(IntStream.of(410, 812, 1500, 2300));
    publishUpdates(nodes.get(0));
    network.runForMs(5000);

    network.connectAll(devices, new Link(isFloodLost ? 1 : 0, 300, 0));
    authority.revoke(List.of(1, 410, 812, 1500, 2300));
    publishUpdates(nodes.get(0));
    network.runForMs(50);
    network.connectAll(devices, Link.CLEAN);
    network.runForMs(2000);

    assertThat(nodes.get(1).getNode().getKeyring().getSendEpoch()).isOne();
  }

  @Test
  void refusesTheCheckpointOfAnAuthorityThatLacksARevocation() throws Exception {
    AlertClient node = bootNodes(network.addGuards(2)).get(0);
    VenueAuthority restored = VenueAuthority.decode(authority.encode());
    authority.revoke(List.of(2));
    publishUpdates(node);
    for (int x = 0; restored.getRoster().getFirstUpdateIndex() == 0; x++) {
      restored.enroll(List.of(new Member(9, "moved", Role.GUARD, new Position(x, 0), List.of())));
    }
    byte[] checkpoint = restored.getRoster().getUpdates().get(0).toByteArray();

    assertThatThrownBy(() -> node.getNode().getSecurity().submitUpdate(checkpoint))
        .hasMessageContaining("omits a revocation");
    assertThat(node.getNode().getKeyring().getSendEpoch()).isOne();
  }

  @Test
  void distrustsTheOldKeyAfterTwoRevocationsWithoutFreeInodes() throws Exception {
    AlertClient node = bootNodes(network.addGuards(3)).get(0);
    for (int deviceId = 2; deviceId <= 3; deviceId++) {
      node.getDisk().setOutOfInodes(false);
      network.runForMs(6000);
      node.getDisk().setOutOfInodes(true);
      authority.revoke(List.of(deviceId));
      publishUpdates(node);
      network.runForMs(1000);
    }

    node.restart();

    assertThat(node.getNode().getKeyring().isAwaitingKey()).isTrue();
  }

  private List<AlertClient> bootNodes(List<TestDevice> devices) {
    authority.enroll(devices.stream().map(TestDevice::getMember).toList());
    List<AlertClient> nodes = AlertClient.bootAll(devices);
    network.runForMs(1000);
    return nodes;
  }

  private static List<TestDevice> listDevices(AlertClient... nodes) {
    return Stream.of(nodes).map(AlertClient::getDevice).toList();
  }

  private void enrollGuards(IntStream ids) {
    authority.enroll(RevocationTest.createGuards(ids));
  }

  private void publishUpdates(AlertClient node) throws RefusedException {
    for (VenueUpdate update : authority.getRoster().getUpdates()) {
      node.getNode().getSecurity().submitUpdate(update.toByteArray());
    }
  }
}
