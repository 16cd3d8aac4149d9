package org.guardmesh.core.service.revocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.core.wire.DatagramCodec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Key changes and roster updates in a running mesh: a chain 1-2-3-4-5-6, with 7 beside 2 and 3. */
final class RevocationTest {
  private static final int REVOKED_ID = 7;

  private final TestNetwork network = new TestNetwork(1);
  private final VenueAuthority authority = VenueAuthority.create(new byte[32]);
  private List<TestDevice> devices;
  private List<AlertClient> clients;

  /** The network's own authority stays as it is, so that a restart uses the original bundle. */
  @BeforeEach
  void bootChain() {
    devices = network.addGuards(REVOKED_ID);
    for (int index = 1; index < 6; index++) {
      network.connect(devices.get(index - 1), devices.get(index));
    }
    network.connectAll(List.of(devices.get(1), devices.get(2), devices.get(6)), Link.CLEAN);
    authority.enroll(devices.stream().map(TestDevice::getMember).toList());
    clients = AlertClient.bootAll(devices);
    network.runForMs(3000);
  }

  @Test
  void changesTheKeyWithoutLosingADatagramOfAnyOtherDevice() throws Exception {
    devices.get(6).crash();
    revoke();
    for (int count = 1; count <= 40; count++) {
      clients.get(0).send("alert");
      network.runForMs(1000);
      assertThat(clients.get(5).readTexts()).hasSize(count);
    }
    for (AlertClient client : clients.subList(0, 6)) {
      assertThat(getKeyring(client).getSendEpoch()).isOne();
      assertThat(getKeyring(client).getVenueKey(0)).isNull();
      assertThat(client.getCounter("datagram_epoch_drops")).isZero();
    }
  }

  @Test
  void shutsOutTheRevokedDeviceAndKeepsItsEarlierAlerts() throws Exception {
    AlertClient revoked = clients.get(6);
    revoked.send("before");
    network.runForMs(1000);
    revoke();
    network.runForMs(100);
    revoked.restart();
    revoked.send("after");
    clients.get(0).send("secret");
    clients.get(2).restartWithDisk(Map.of());
    network.runForMs(30_000);
    assertThat(revoked.readTexts()).doesNotContain("secret");
    assertThat(getKeyring(revoked).getVenueKey(1)).isNull();
    assertThat(clients.get(5).readTexts()).containsExactly("before", "secret");
    assertThat(clients.get(2).readTexts()).containsExactlyInAnyOrder("before", "secret");
  }

  @Test
  void neverSendsAnAlertUnderTheOldKeyOnceItsSenderHasTheRevocation() throws Exception {
    revoke();
    clients.get(0).send("secret");
    network.runForMs(100);
    assertThat(clients.get(5).readTexts()).containsExactly("secret");
    clients.get(6).send("from the revoked device");
    network.runForMs(30_000);

    assertThat(clients.get(6).readTexts()).containsExactly("from the revoked device");
    for (AlertClient client : clients.subList(0, 6)) {
      assertThat(client.readTexts()).containsExactly("secret");
    }
  }

  @Test
  void buffersDatagramsUntilItHasFetchedAnUpdateThatTheFloodDidNotDeliver() throws Exception {
    network.connect(Medium.RADIO, devices.get(4), devices.get(5), new Link(1, 300, 0));
    revoke();
    network.runForMs(40);
    assertThat(getKeyring(clients.get(4)).getSendEpoch()).isOne();
    assertThat(getKeyring(clients.get(5)).getSendEpoch()).isZero();
    network.connect(devices.get(4), devices.get(5));
    clients.get(4).send("alert");
    network.runForMs(50);

    AlertClient lagging = clients.get(5);
    assertThat(lagging.readTexts()).containsExactly("alert");
    assertThat(lagging.getCounter("venue_buffered_datagrams")).isPositive();
    assertThat(lagging.getCounter("datagram_epoch_drops")).isZero();
    assertThat(lagging.getCounter("alert_fetches")).isZero();
  }

  @Test
  void floodsAKeyChangeThatSpansSeveralUpdates() throws Exception {
    List<Integer> absentIds = IntStream.rangeClosed(1, 12).map(id -> 1000 * id).boxed().toList();
    authority.enroll(
        absentIds.stream()
            .map(id -> new Member(id, "guard " + id, Role.GUARD, new Position(0, 0), List.of()))
            .toList());
    publish();
    network.runForMs(5000);
    int version = authority.getRoster().getVersion();
    authority.revoke(absentIds);
    publish();
    network.runForMs(40);

    assertThat(authority.getRoster().getVersion()).isGreaterThan(version + 1);
    assertThat(getKeyring(clients.get(5)).getSendEpoch()).isOne();
  }

  @Test
  void storesTheNewKeyBeforeAnyLaterAlert() throws Exception {
    revoke();
    clients.get(0).send("secret");
    while (clients.get(0).readTexts().isEmpty()) {
      network.runForMs(1);
    }
    clients.get(0).restart();

    assertThat(getKeyring(clients.get(0)).getSendEpoch()).isOne();
  }

  @Test
  void dropsBufferedDatagramsWhoseKeyNeverArrives() throws Exception {
    byte[] datagram = new byte[DatagramCodec.OVERHEAD_BYTES];
    datagram[0] = 0x50;
    datagram[1] = 1;
    for (int count = 0; count < 1000; count++) {
      devices.get(0).receive(Medium.RADIO, 99, new Datagram(datagram));
    }
    network.runForMs(100);
    assertThat(clients.get(0).getCounter("venue_buffered_datagram_drops")).isEqualTo(1000 - 256);
    network.runForMs(5000);

    assertThat(clients.get(0).getCounter("venue_buffered_datagram_drops")).isEqualTo(1000);
    assertThat(clients.get(0).getCounter("venue_recovery_requests")).isOne();
  }

  @Test
  void bringsBackADeviceThatMissedSeveralKeyChangesAndALargeEnrollment() throws Exception {
    devices.get(5).crash();
    authority.enroll(createGuards(IntStream.range(100, 700)));
    revoke();
    authority.revoke(List.of(100, 300));
    publish();
    network.runForMs(60_000);
    clients.get(0).send("missed");
    clients.get(5).restart();
    network.runForMs(5000);
    assertThat(clients.get(5).readTexts()).containsExactly("missed");
    assertThat(getKeyring(clients.get(5)).getSendEpoch()).isEqualTo(2);
    assertThat(getKeyring(clients.get(5)).getRoster().listMembers()).hasSize(604);
  }

  @Test
  void bringsBackADeviceThatOnlyHasAnUplink() throws Exception {
    TestNetwork venue = new TestNetwork(2);
    TestDevice guard = venue.addDevice(1, Role.GUARD, Medium.UPLINK);
    TestDevice relay = venue.addDevice(2, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice screen = venue.addDevice(3, Role.SCREEN, Medium.LAN);
    venue.addDevice(4, Role.GUARD, Medium.RADIO);
    List<AlertClient> nodes = AlertClient.bootAll(List.of(guard, relay, screen));
    venue.getAuthority().revoke(List.of(4));
    for (VenueUpdate update : venue.getAuthority().getRoster().getUpdates()) {
      nodes.get(2).getNode().getSecurity().submitUpdate(update.toByteArray());
    }
    venue.runForMs(40_000);
    venue.connect(Medium.UPLINK, guard, relay, new Link(0, 100_000, 0));
    nodes.get(0).send("help");
    venue.runForMs(15_000);
    assertThat(nodes.get(2).readTexts()).containsExactly("help");
  }

  @Test
  void resumesAKeyChangeAfterARestartAndNeverAcceptsARetiredKeyAgain() throws Exception {
    AlertClient restarted = clients.get(4);
    revoke();
    network.runForMs(2000);
    restarted.restart();
    clients.get(0).send("during");
    network.runForMs(3000);
    assertThat(clients.get(5).readTexts()).containsExactly("during");

    network.runForMs(30_000);
    restarted.restart();
    assertThat(getKeyring(restarted).getVenueKey(0)).isNull();
    assertThat(getKeyring(restarted).getSendEpoch()).isOne();
    assertThat(getKeyring(restarted).getRoster().isRevoked(REVOKED_ID)).isTrue();
  }

  @Test
  void fetchesUpdatesAgainThatItsDiskCorruptedOrRefused() throws Exception {
    clients.get(3).getDisk().setFull(true);
    revoke();
    network.runForMs(30_000);
    clients.get(3).getDisk().setFull(false);
    network.runForMs(6000);
    clients.get(3).restart();
    assertThat(getKeyring(clients.get(3)).getSendEpoch()).isOne();

    corruptFiles(devices.get(4), "");
    clients.get(4).restart();
    assertThat(getKeyring(clients.get(4)).getSendEpoch()).isZero();
    network.runForMs(2000);
    assertThat(getKeyring(clients.get(4)).getSendEpoch()).isOne();
  }

  @Test
  void distrustsTheOldKeyAfterItsStoredRevocationIsCorrupted() throws Exception {
    revoke();
    network.runForMs(5000);
    corruptFiles(devices.get(2), "venue-v1-updates-");

    assertRestartLeaksNothing();
  }

  @Test
  void distrustsTheOldKeyAfterARestartWithAFullDisk() throws Exception {
    clients.get(2).getDisk().setFull(true);
    revoke();
    network.runForMs(4000);

    assertRestartLeaksNothing();
  }

  @Test
  void distrustsTheOldKeyEvenIfTheDiskCouldNotCreateAnEmptyFile() throws Exception {
    TestDevice device = devices.get(2);
    InvocationHandler refuseAppends =
        (proxy, method, arguments) -> {
          if (!method.getName().equals("append")) {
            return method.invoke(device, arguments);
          }
          Storage.Completion completion = (Storage.Completion) arguments[2];
          device.delete("", failure -> completion.onComplete(new IOException("no free inode")));
          return null;
        };
    device.bootNode(
        TestNetwork.createSilentListener(),
        (Storage)
            Proxy.newProxyInstance(
                Storage.class.getClassLoader(), new Class<?>[] {Storage.class}, refuseAppends));
    network.runForMs(3000);
    revoke();
    network.runForMs(5000);

    assertRestartLeaksNothing();
  }

  @Test
  void distrustsAnIntermediateKeyThatARevokedDeviceOffers() throws Exception {
    authority.revoke(List.of(6));
    publish();
    network.runForMs(5000);
    revoke();
    network.runForMs(5000);
    corruptFiles(devices.get(2), "venue-v1-updates-");
    clients.get(2).restart();

    List<VenueUpdate> updates = authority.getRoster().getUpdates();
    clients
        .get(2)
        .getNode()
        .getSecurity()
        .submitUpdate(updates.get(updates.size() - 2).toByteArray());

    assertThat(getKeyring(clients.get(2)).isAwaitingKey()).isTrue();
    assertThat(getKeyring(clients.get(6)).getVenueKey(1))
        .isNotNull()
        .isNotEqualTo(getKeyring(clients.get(2)).getVenueKey(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asksItsNeighborsBeforeItUsesTheKeyOfAnOldOrEmptyDisk(boolean isEmpty) throws Exception {
    Map<String, byte[]> oldFiles = isEmpty ? Map.of() : Map.copyOf(devices.get(2).getFiles());
    revoke();
    network.runForMs(5000);

    // Only the revoked device is heard for the first 80 ms.
    List<TestDevice> neighbors = List.of(devices.get(1), devices.get(3));
    neighbors.forEach(neighbor -> network.connect(Medium.RADIO, devices.get(2), neighbor, null));
    clients.get(2).restartWithDisk(oldFiles);
    clients.get(2).send("secret");
    clients.get(6).send("from the revoked device");
    network.runForMs(80);
    neighbors.forEach(neighbor -> network.connect(devices.get(2), neighbor));
    network.runForMs(10_000);

    assertThat(clients.get(6).readTexts()).containsExactly("from the revoked device");
    assertThat(clients.get(5).readTexts()).containsExactly("secret");
  }

  @Test
  void deliversAnAlertSoonAfterAFirstStartWithoutCommand() throws Exception {
    TestNetwork island = new TestNetwork(2);
    List<TestDevice> guards = island.addGuards(2);
    island.connect(guards.get(0), guards.get(1));
    List<AlertClient> nodes = AlertClient.bootAll(guards);

    nodes.get(0).send("help");
    island.runForMs(500);

    assertThat(nodes.get(1).readTexts()).containsExactly("help");
  }

  @Test
  void waitsOnlyBrieflyForAKeyThatIsAnnouncedButNeverSupplied() throws Exception {
    clients.get(2).restart();
    clients
        .get(6)
        .getNode()
        .getLink()
        .sendRecovery(Medium.RADIO, devices.get(2).getAddress(), new KeyEpoch(5));
    clients.get(2).send("help");

    network.runForMs(1900);
    assertThat(clients.get(5).readTexts()).isEmpty();
    network.runForMs(1500);
    assertThat(clients.get(5).readTexts()).containsExactly("help");
  }

  /** Restarts device 3 with only the revoked device in range, which hides the revocation. */
  private void assertRestartLeaksNothing() throws RefusedException {
    AlertClient restarted = clients.get(2);
    AlertClient revoked = clients.get(6);
    clients.get(0).send("secret");
    network.runForMs(500);
    network.connect(Medium.RADIO, devices.get(1), devices.get(6), null);
    network.connect(Medium.RADIO, devices.get(2), devices.get(1), null);
    network.connect(Medium.RADIO, devices.get(2), devices.get(3), null);
    revoked.restartWithDisk(Map.of());
    restarted.restart();
    restarted.send("own secret");
    revoked.send("from the revoked device");
    network.runForMs(20_000);
    assertThat(revoked.readTexts()).containsExactly("from the revoked device");
    assertThat(getKeyring(restarted).isAwaitingKey()).isTrue();

    network.connect(devices.get(2), devices.get(1));
    network.runForMs(3000);

    assertThat(getKeyring(restarted).isAwaitingKey()).isFalse();
    assertThat(clients.get(0).readTexts()).containsExactly("secret", "own secret");
  }

  private static void corruptFiles(TestDevice device, String prefix) {
    device
        .getFiles()
        .forEach(
            (name, file) -> {
              if (name.startsWith(prefix) && file.length > 0) {
                file[file.length / 2] ^= 1;
              }
            });
  }

  @Test
  void sendsALargeEnrollmentToARoomOfDevicesOnlyAFewTimes() throws Exception {
    TestNetwork room = new TestNetwork(2);
    List<TestDevice> guards = room.addGuards(30);
    room.connectAll(guards, new Link(0.1, 300, 0));
    List<AlertClient> nodes = AlertClient.bootAll(guards);
    room.runForMs(3000);
    List<TestNetwork.Transmission> transmissions = new ArrayList<>();
    room.setObserver(transmissions::add);

    room.getAuthority().enroll(createGuards(IntStream.range(100, 700)));
    Roster roster = room.getAuthority().getRoster();
    for (VenueUpdate update : roster.getUpdates()) {
      nodes.get(0).getNode().getSecurity().submitUpdate(update.toByteArray());
    }
    room.runForMs(8000);

    assertThat(nodes)
        .allMatch(node -> getKeyring(node).getRoster().getVersion() == roster.getVersion());
    assertThat(transmissions.stream().filter(sent -> sent.bytes().length > 1200).count())
        .isLessThan(4L * roster.getVersion());
  }

  @Test
  void appliesNewNamesAndPermissionsInService() throws Exception {
    authority.enroll(
        List.of(new Member(6, "Ada", Role.GUARD, new Position(1, 2), List.of("west"))));
    authority.restrictWatching(Set.of(Role.SCREEN));
    authority.restrictTalking("all", Set.of(Role.SCREEN));
    publish();
    clients.get(0).send("alert");
    network.runForMs(3000);
    Keyring keyring = getKeyring(clients.get(5));
    assertThat(keyring.getRoster().findMember(6).name()).isEqualTo("Ada");
    assertThat(keyring.mayWatch(6)).isFalse();
    assertThat(keyring.mayTalk(6, "all")).isFalse();
    assertThat(keyring.mayTalk(6, "west")).isTrue();
    assertThat(clients.get(5).readTexts()).containsExactly("alert");
  }

  @Test
  void refusesAnotherVenuesUpdates() {
    VenueAuthority other = VenueAuthority.create(new byte[] {1});
    other.enroll(devices.stream().map(TestDevice::getMember).toList());
    other.revoke(List.of(2));
    SecurityService security = clients.get(0).getNode().getSecurity();
    for (VenueUpdate update : other.getRoster().getUpdates()) {
      assertThatThrownBy(() -> security.submitUpdate(update.toByteArray()))
          .isInstanceOf(RefusedException.class);
    }
    assertThat(security.getKeyring().getRoster().isRevoked(2)).isFalse();
  }

  private void revoke() throws RefusedException {
    authority.revoke(List.of(REVOKED_ID));
    publish();
  }

  private void publish() throws RefusedException {
    for (VenueUpdate update : authority.getRoster().getUpdates()) {
      clients.get(0).getNode().getSecurity().submitUpdate(update.toByteArray());
    }
  }

  private static Keyring getKeyring(AlertClient client) {
    return client.getNode().getSecurity().getKeyring();
  }

  static List<Member> createGuards(IntStream ids) {
    return ids.mapToObj(
            id -> new Member(id, "guard " + id, Role.GUARD, new Position(0, 0), List.of()))
        .toList();
  }
}
