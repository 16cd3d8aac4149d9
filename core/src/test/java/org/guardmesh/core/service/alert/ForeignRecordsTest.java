package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A log that release 0.5.0 has written in two venues. */
final class ForeignRecordsTest {
  private static final int SENDER_ID = 2;
  private static final int UNKNOWN_ID = 9;

  private final TestNetwork network = new TestNetwork(1);
  private final AlertClient reader = AlertClient.bootAll(network.addGuards(SENDER_ID)).get(0);
  private final VenueAuthority otherVenue = VenueAuthority.create(new byte[] {1});
  private final LogBuilder builder = new LogBuilder(network);

  @BeforeEach
  void enrollInOtherVenue() {
    for (int id : List.of(SENDER_ID, UNKNOWN_ID)) {
      otherVenue.enroll(
          List.of(new Member(id, "guard", Role.GUARD, new Position(0, 0), List.of("all"))));
    }
  }

  @Test
  void omitsAnotherVenuesEmergenciesAndKeepsTheRecordsThatFollowThem() {
    addEmergency(SENDER_ID, otherVenue, "old");
    addEmergency(UNKNOWN_ID, otherVenue, "old, of an unknown sender");
    builder.restartWriter();
    String id = addEmergency(SENDER_ID, network.getAuthority(), "new");

    restartReader();

    assertThat(reader.readTexts()).containsExactly("new");
    assertThat(reader.readUrgentIds()).containsExactly(id);
  }

  @Test
  void keepsTheRecordOfAnUnknownSenderWithoutOtherEvidence() {
    VenueAuthority ownVenue = VenueAuthority.decode(network.getAuthority().encode());
    ownVenue.enroll(List.of(otherVenue.getRoster().findMember(UNKNOWN_ID)));
    addEmergency(UNKNOWN_ID, ownVenue, "of a lost enrollment");

    restartReader();

    assertThat(reader.readTexts()).containsExactly("of a lost enrollment");
  }

  @Test
  void omitsAnotherVenuesRecordsBetweenThoseOfThisVenue() {
    addEmergency(SENDER_ID, network.getAuthority(), "first");
    builder.restartWriter();
    addEmergency(SENDER_ID, otherVenue, "foreign");
    builder.restartWriter();
    addEmergency(SENDER_ID, network.getAuthority(), "last");

    restartReader();

    assertThat(reader.readTexts()).containsExactly("first", "last");
  }

  @Test
  void omitsAnotherVenuesRecordsInABatchThatStartUpCannotSync() {
    String id = addEmergency(SENDER_ID, network.getAuthority(), "own");
    builder.restartWriter();
    addEmergency(SENDER_ID, otherVenue, "foreign");
    String segment = "alerts-v1-00000001.log";
    reader.getDisk().setUnsyncedAtStartup(segment::equals);

    reader.restartWithDisk(Map.of(segment, builder.createFiles().get(segment)));
    network.runForMs(2000);

    assertThat(reader.readTexts()).containsExactly("own");
    assertThat(reader.readUrgentIds()).containsExactly(id);
  }

  @Test
  void submitsANewAlertUnderARequestIdOfAnotherVenue() throws Exception {
    int readerId = reader.getNode().getContext().getDeviceId();
    otherVenue.enroll(List.of(network.getAuthority().getRoster().findMember(readerId)));
    Draft draft = new Draft(AlertApi.Kind.ALERT, "", true, "help", "", null, 1);
    builder.setAuthority(readerId, otherVenue);
    builder.addRecord(readerId, draft);
    restartReader();

    String id = reader.getAlerts().submitAlert(draft);
    network.runForMs(2000);

    assertThat(reader.readUrgentIds()).containsExactly(id);
  }

  /** The node has the same evidence as one that has lost the sender's enrollment. */
  @Test
  void omitsTheRecordsOfAVenueThatSharesNoSenderWithThisOne() {
    addEmergency(UNKNOWN_ID, otherVenue, "old");
    builder.restartWriter();
    addEmergency(SENDER_ID, network.getAuthority(), "new");

    restartReader();

    KnownIssues.expectFailure(
        "core-17", () -> assertThat(reader.readTexts()).containsExactly("new"));
  }

  private String addEmergency(int sender, VenueAuthority authority, String text) {
    builder.restartSenders();
    builder.setAuthority(sender, authority);
    return builder.addRecord(sender, Draft.ofText(text, true));
  }

  private void restartReader() {
    reader.restartWithDisk(builder.createFiles());
    network.runForMs(2000);
  }
}
