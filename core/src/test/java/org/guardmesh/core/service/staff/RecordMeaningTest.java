package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;
import static org.guardmesh.core.testing.StaffedChain.assertRefused;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A record keeps the holder, zone and authority that it had when it was made. */
final class RecordMeaningTest {
  private static final Identity FIRST = new Identity("First guard", "north", "A1");
  private static final Identity SECOND = new Identity("Second guard", "south", "A2");

  private final StaffedChain chain = new StaffedChain();

  @BeforeEach
  void publishStaffList() throws Exception {
    chain.setStaff(Stream.of(FIRST, SECOND).map(RecordMeaningTest::toPerson).toList());
    chain.publishRoster();
  }

  @Test
  void namesEachHolderOfOneHandheldEvenOnANodeThatCatchesUpLater() throws Exception {
    submit(1, Kind.ALERT, "");
    chain.enrollDevice(1, "Pool 7", "south");
    chain.publishRoster();
    submit(1, Kind.ALERT, "");
    for (Identity holder : List.of(FIRST, SECOND)) {
      chain.signIn(1, holder.staffId());
      submit(1, Kind.ALERT, "");
    }

    restartWithEmptyDisk(3);

    assertThat(readEntries(3))
        .extracting(AlertApi.Entry::author)
        .containsExactly(
            new Identity("device-1", "all", ""),
            new Identity("Pool 7", "south", ""),
            FIRST,
            SECOND);
  }

  @Test
  void namesWhoConfirmedEvenIfTheHandheldChangedHolderBeforeCommandHeard() throws Exception {
    chain.signIn(1, "A1");
    String order = submit(SCREEN_ID, Kind.ORDER, "all");
    chain.setLinkAfter(1, false);
    submit(1, Kind.ACKNOWLEDGE, order);
    chain.signIn(1, "A2");
    chain.getClient(1).restart();

    chain.setLinkAfter(1, true);
    chain.runForMs(20_000);

    assertThat(readEntries(SCREEN_ID).get(1).confirmers()).isEqualTo(Map.of(1, FIRST));
  }

  @Test
  void keepsOneConfirmationForEachPersonOnWhicheverDevice() throws Exception {
    chain.signIn(1, "A1");
    String order = submit(SCREEN_ID, Kind.ORDER, "all");
    chain.setLinkAfter(1, false);
    String id = submit(1, Kind.ACKNOWLEDGE, order);
    chain.signIn(1, "A2");
    assertThat(getAlerts(1).getAlertStatus(id)).isNull();
    submit(1, Kind.ACKNOWLEDGE, order);
    chain.getClient(1).restart();

    chain.setLinkAfter(1, true);
    chain.runForMs(20_000);
    chain.signIn(2, "A1");

    assertThat(readEntries(SCREEN_ID))
        .flatMap(entry -> entry.confirmers().values())
        .containsExactlyInAnyOrder(FIRST, SECOND);
    assertThat(getAlerts(2).getAlertStatus(id)).isEqualTo(AlertApi.Status.DELIVERED);
  }

  @Test
  void namesTheHoldersOfAnOrdersDevicesAsFarAsTheyFit() throws Exception {
    chain.signIn(1, "A1");
    for (int length : List.of(10, AlertApi.MAX_TEXT_BYTES - 7)) {
      submitDispatch(length);
    }
    assertRefused("too_large", () -> submitDispatch(AlertApi.MAX_TEXT_BYTES - 6));

    assertThat(readEntries(3))
        .extracting(AlertApi.Entry::confirmers)
        .containsExactly(Map.of(1, FIRST), Map.of(1, new Identity("", "", "A1")));
  }

  private void submitDispatch(int textLength) throws Exception {
    getAlerts(SCREEN_ID)
        .submitAlert(
            new AlertApi.Draft(Kind.ORDER, "", true, "t".repeat(textLength), "@1,2", null, 0));
    chain.runForMs(1000);
  }

  @Test
  void keepsARevokedScreensResolutionOnANodeThatCatchesUpLater() throws Exception {
    submit(SCREEN_ID, Kind.RESOLVE, submit(1, Kind.ALERT, ""));
    chain.getAuthority().revoke(List.of(SCREEN_ID));
    chain.publishRoster();

    restartWithEmptyDisk(3);

    assertThat(chain.getClient(3).getDirectory().getRoster().isRevoked(SCREEN_ID)).isTrue();
    assertThat(readEntries(3)).hasSize(2);
    assertThat(getAlerts(3).readUrgentAlerts("", 0, 10).entries()).isEmpty();
  }

  @Test
  void addressesAnOrderInAnyLetterCaseAndRefusesOneToNobody() throws Exception {
    for (String subject : List.of("1", "west", "call-1", "@", "@1,")) {
      assertRefused("unknown_talkgroup", () -> submit(SCREEN_ID, Kind.ORDER, subject));
    }
    for (String subject : List.of("", "@1,99")) {
      assertRefused("invalid", () -> submit(SCREEN_ID, Kind.ORDER, subject));
    }
    for (String subject : List.of("South", "ALL", "@1,2")) {
      submit(SCREEN_ID, Kind.ORDER, subject);
    }

    assertThat(readEntries(1))
        .extracting(entry -> entry.content().subject())
        .containsExactly("south", "all", "@1,2");
  }

  @Test
  void hidesAlertsFromASuspendedDeviceAndLosesNone() throws Exception {
    chain.getClient(SCREEN_ID).getStaff().setSuspended(2, true);
    submit(1, Kind.ALERT, "");

    assertRefused("suspended", () -> submit(2, Kind.ALERT, ""));
    assertThat(readEntries(2)).isEmpty();
    assertThat(getAlerts(2).readUrgentAlerts("", 0, 10).entries()).isEmpty();
    assertThat(readEntries(SCREEN_ID)).hasSize(1);
    chain.getClient(SCREEN_ID).getStaff().setSuspended(2, false);
    chain.runForMs(200);
    assertThat(readEntries(2)).hasSize(1);
  }

  @Test
  void savesTheLargestAlertOfTheLongestName() throws Exception {
    Identity longest =
        new Identity(
            "n".repeat(Member.MAX_NAME_BYTES),
            "z".repeat(Member.MAX_TALKGROUP_BYTES),
            "s".repeat(Person.MAX_STAFF_ID_BYTES));
    chain.setStaff(List.of(toPerson(longest)));
    chain.publishRoster();
    chain.signIn(1, longest.staffId());
    String label = "l".repeat(AlertApi.MAX_LABEL_BYTES);

    String id =
        getAlerts(1)
            .submitAlert(
                new AlertApi.Draft(
                    Kind.ALERT,
                    label,
                    true,
                    "t".repeat(AlertApi.MAX_TEXT_BYTES),
                    "s".repeat(AlertApi.MAX_SUBJECT_BYTES),
                    new AlertApi.ReportedPosition(new Position(1, 2), label, Long.MAX_VALUE),
                    1));
    chain.runForMs(2000);

    assertThat(getAlerts(1).getAlertStatus(id)).isEqualTo(AlertApi.Status.DELIVERED);
    assertThat(readEntries(SCREEN_ID).get(0).author()).isEqualTo(longest);
  }

  private String submit(int deviceId, Kind kind, String subject) throws RefusedException {
    String id =
        getAlerts(deviceId)
            .submitAlert(new AlertApi.Draft(kind, "", kind == Kind.ALERT, "", subject, null, 0));
    chain.runForMs(500);
    return id;
  }

  private void restartWithEmptyDisk(int deviceId) {
    chain.getClient(deviceId).getDevice().getFiles().clear();
    chain.getClient(deviceId).restart();
    chain.runForMs(5000);
  }

  private List<AlertApi.Entry> readEntries(int deviceId) {
    return getAlerts(deviceId).readAlerts("", 100);
  }

  private AlertApi getAlerts(int deviceId) {
    return chain.getClient(deviceId).getNode().getAlerts();
  }

  private static Person toPerson(Identity identity) {
    return new Person(identity.staffId(), identity.name(), List.of(identity.zone()));
  }
}
