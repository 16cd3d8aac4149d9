package org.guardmesh.core.service.revocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueAuthority.StaffMember;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One device has the roster of an authority that was restored from an older copy. */
final class SecondHistoryTest {
  private static final int REVOKED_ID = 3;

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices = network.addGuards(REVOKED_ID);
  private VenueAuthority current = VenueAuthority.create(new byte[32]);
  private VenueAuthority restored;
  private AlertClient informed;
  private AlertClient added;
  private AlertClient revoked;

  @BeforeEach
  void copyAuthority() {
    current.enroll(devices.stream().map(TestDevice::getMember).toList());
    current.enroll(RevocationTest.createGuards(IntStream.rangeClosed(1, 60).map(id -> 1000 * id)));
    current.setStaff(List.of(createStaffMember("kept"), createStaffMember("removed")), 1);
    restored = VenueAuthority.decode(current.encode());
    List<AlertClient> nodes = AlertClient.bootAll(devices);
    informed = nodes.get(0);
    added = nodes.get(1);
    revoked = nodes.get(2);
    network.runForMs(1000);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "60, false", "60, true"})
  void takesTheKeyThatItsHistoryOmits(int spareCount, boolean hasCheckpoint) throws Exception {
    current.revoke(
        IntStream.rangeClosed(0, spareCount)
            .map(id -> id == 0 ? REVOKED_ID : 1000 * id)
            .boxed()
            .toList());
    for (int id = 100;
        restored.getRoster().getVersion() <= current.getRoster().getVersion();
        id += 20) {
      restored.enroll(RevocationTest.createGuards(IntStream.range(id, id + 20)));
    }
    if (hasCheckpoint) {
      appendCheckpoint(restored);
    }
    connectDevices();

    added.send("secret");
    network.runForMs(5000);

    assertThat(informed.readTexts()).containsExactly("secret");
    assertThat(revoked.readTexts()).isEmpty();
    assertThat(getRoster(informed).getDigest()).isEqualTo(current.getRoster().getDigest());
    assertThat(getRoster(informed).isSecondHistory()).isFalse();
    for (int bootIndex = 0; bootIndex < 2; bootIndex++) {
      added.restart();
      assertThat(added.getNode().getKeyring().getSendEpoch()).isOne();
      assertThat(getRoster(added).isSecondHistory()).isTrue();
      network.runForMs(500);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void refusesACheckpointThatWouldUndoAStaffRemoval(int offsetInCheckpoint) throws Exception {
    appendCheckpoint(restored);
    current.setStaff(List.of(createStaffMember("kept")), 2);
    int version = restored.getRoster().getFirstUpdateIndex() + offsetInCheckpoint;
    for (int id = 1; offsetInCheckpoint > 0 && current.getRoster().getVersion() < version; id++) {
      current.declareTalkgroup("group-" + id, false);
    }
    assertThat(restored.getRoster().getVersion()).isGreaterThan(current.getRoster().getVersion());

    connectDevices();

    assertThat(getRoster(informed).listStaff()).extracting(Person::staffId).containsExactly("kept");
    assertThat(getRoster(informed).getDigest()).isEqualTo(current.getRoster().getDigest());
    current = VenueAuthority.decode(current.encode());
    appendCheckpoint(current);
    publishUpdates(current, informed);
    assertThat(getRoster(informed).getDigest()).isEqualTo(current.getRoster().getDigest());
  }

  @Test
  void learnsOfAStaffRemovalThatItsHistoryOmits() throws Exception {
    current.setStaff(List.of(createStaffMember("kept")), 2);
    appendCheckpoint(restored);

    connectDevices();

    KnownIssues.expectFailure(
        "operator-1",
        () ->
            assertThat(getRoster(added).listStaff())
                .extracting(Person::staffId)
                .containsExactly("kept"));
  }

  /** {@code venue publish} refuses a node whose digest the authority does not have. */
  @Test
  void keepsTheHistoryThatTheNewestAuthorityCanPublishTo() throws Exception {
    current.setStaff(List.of(createStaffMember("kept")), 2);
    restored.enroll(RevocationTest.createGuards(IntStream.of(100)));
    restored.enroll(RevocationTest.createGuards(IntStream.of(101)));

    connectDevices();

    Roster roster = getRoster(informed);
    assertThat(roster.listStaff()).extracting(Person::staffId).containsExactly("kept");
    KnownIssues.expectFailure(
        "operator-1",
        () ->
            assertThat(roster.getDigest())
                .isEqualTo(current.findRosterDigest(roster.getVersion())));
  }

  /** The node's inputs are those of the previous test, but its own history is the older copy's. */
  @Test
  void takesALaterStaffRemovalOfTheNewestAuthority() throws Exception {
    restored.enroll(RevocationTest.createGuards(IntStream.of(100)));
    current.enroll(RevocationTest.createGuards(IntStream.of(101)));
    current.setStaff(List.of(createStaffMember("kept")), 2);

    connectDevices();

    assertThat(getRoster(added).listStaff()).extracting(Person::staffId).containsExactly("kept");
  }

  private void connectDevices() throws RefusedException {
    publishUpdates(current, informed);
    publishUpdates(restored, added);
    network.runForMs(5000);
    network.connectAll(devices, TestNetwork.Link.CLEAN);
    added.restart();
    network.runForMs(10_000);
  }

  private StaffMember createStaffMember(String staffId) {
    SignInKey key =
        new SignInKey(current.deriveSignInCode(staffId), current.getRoster().getVenueId());
    return new StaffMember(new Person(staffId, staffId, List.of()), key, true);
  }

  private static void appendCheckpoint(VenueAuthority authority) {
    int firstIndex = authority.getRoster().getFirstUpdateIndex();
    for (int count = 0; authority.getRoster().getFirstUpdateIndex() == firstIndex; count++) {
      List<String> talkgroups = List.of("zone-" + count);
      authority.enroll(
          authority.getRoster().listMembers().stream()
              .filter(member -> member.id() >= 1000 || member.id() == 1)
              .map(
                  member ->
                      new Member(
                          member.id(), member.name(), member.role(), member.post(), talkgroups))
              .toList());
    }
  }

  private static void publishUpdates(VenueAuthority authority, AlertClient node)
      throws RefusedException {
    for (VenueUpdate update : authority.getRoster().getUpdates()) {
      node.getNode().getSecurity().submitUpdate(update.toByteArray());
    }
  }

  private static Roster getRoster(AlertClient node) {
    return node.getNode().getKeyring().getRoster();
  }
}
