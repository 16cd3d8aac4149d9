package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;

import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.Test;

/** What a page keeps, and what it drops, at a reload, a handover and a suspension. */
class PageContinuityTest extends StaffVenueTestBase {
  private static final String REPORT_TEXT = "document.getElementById('report-text').value";

  @Test
  void shouldMuteASuspendedHandheldUntilItIsReinstated() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    venue.giveOrder("north", "Evacuate");
    handheld.waitForCondition("document.title.includes('ORDER')");

    venue.call(CONTROL, "set_suspended", "device", ANA, "suspended", true);
    handheld.waitForCount("#suspended", 1);
    handheld.waitForCondition("!document.title.includes('ORDER')");
    handheld.evaluate("probe.toneFrequenciesHz.length = 0, probe.advanceClock(20000)");
    handheld.waitForHold();
    assertThat(handheld.evaluateLong("probe.toneFrequenciesHz.length")).isZero();

    venue.call(CONTROL, "set_suspended", "device", ANA, "suspended", false);
    handheld.waitForCondition("probe.toneFrequenciesHz.includes(660)");
  }

  @Test
  void shouldNotCountAFrozenPageAsOpen() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    waitForPageState(true);

    handheld.setFrozen(true);
    venue.giveOrder("north", "Evacuate");
    waitForPageState(false);

    handheld.setFrozen(false);
    handheld.waitForCondition("document.title.includes('ORDER')");
  }

  private void waitForPageState(boolean isOpen) throws Exception {
    Waits.waitUntil(
        "roll call has page_open " + isOpen,
        () ->
            venue.call(CONTROL, "get_contacts").findParents("page_open").stream()
                .filter(contact -> contact.get("id").asInt() == ANA)
                .anyMatch(contact -> contact.get("page_open").asBoolean() == isOpen));
  }

  @Test
  void shouldEmptyTheReportFormOnCancelAndOnAHandover() throws Exception {
    signIn(ANA, "Priya");
    Browser handheld = openConnectedConsole(ANA);
    handheld.click("#toggle-report");
    handheld.type("#report-text", "cancelled");
    handheld.click("#toggle-report");
    handheld.click("#toggle-report");
    assertThat(handheld.evaluate(REPORT_TEXT)).isEqualTo("");

    handheld.type("#report-text", "left open");
    signIn(ANA, "Quinn");

    handheld.waitForText("#holder-name", "Quinn");
    assertThat(handheld.evaluate(REPORT_TEXT)).isEqualTo("");
  }

  @Test
  void shouldFetchAChangedRosterCompressedAndOutsideTheMediaSocket() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    handheld.evaluate("probe.dropRequests('get_roster'), performance.clearResourceTimings()");

    signIn(ANA, "Priya");

    handheld.waitForText("#holder-name", "Priya");
    handheld.waitForCondition(
        "performance.getEntriesByName(location.origin + '/api/v1/roster')"
            + ".some(entry => entry.encodedBodySize * 2 < entry.decodedBodySize)");
  }

  @Test
  void shouldListAnOpenEmergencyInLogOrderAfterAReload() throws Exception {
    Browser handheld = openConnectedConsole(ANA);
    venue.submit(BEN, "text", "first");
    handheld.waitForCount("#alerts li", 1);
    venue.raiseEmergency(ZoneVenue.EVE, "second");
    Waits.waitUntil("the log has both", () -> venue.readKinds(ANA).size() == 2);
    venue.submit(BEN, "text", "third");
    handheld.waitForCount("#alerts li", 3);

    handheld.reloadPage();

    handheld.waitForTexts("#alerts [data-slot=text]", "third", "second", "first");
  }

  @Test
  void shouldNotSoundAnAcknowledgedEmergencyDuringAReload() throws Exception {
    Browser wall = openConnectedConsole(CONTROL);
    venue.raiseEmergency(ANA, "fight");
    wall.click("#emergencies [data-action=acknowledge]");
    wall.waitForText("#emergencies", "Acknowledged by");
    // The title names each alarm that is due, even while the browser blocks sound.
    wall.addStartupScript(
        """
        window.titles = [];
        new MutationObserver(() => titles.push(document.title))
            .observe(document, {subtree: true, childList: true, characterData: true});
        """);

    wall.reloadPage();

    wall.waitForText("#emergencies", "Acknowledged by");
    assertThat(wall.evaluate("titles.join()").toString())
        .contains("control")
        .doesNotContain("EMERGENCY");
  }
}
