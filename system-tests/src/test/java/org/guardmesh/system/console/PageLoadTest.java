package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BEN;

import org.junit.jupiter.api.Test;

/** A loading page makes no false claim, however briefly. */
class PageLoadTest extends SharedVenueTestBase {
  private static final String TEXT_RECORDER =
      """
      window.renderedTexts = new Set();
      new MutationObserver(() => renderedTexts.add(document.body?.innerText)).observe(
          document, {subtree: true, childList: true, characterData: true, attributes: true});
      """;

  @Test
  void shouldNotCallADeliveredEmergencyUndeliveredBeforeTheNodeAnswers() throws Exception {
    Browser handheld = openConsole(ANA);
    venue.raiseEmergency(ANA, "fight");
    handheld.waitForText("#own-emergencies", "Delivered to command");
    venue.nodes.getNetwork().setDisconnected(ANA, true);
    handheld.waitForText("#link-status", "Out of contact");
    clearStoredStatuses(handheld);

    assertThat(recordReload(handheld, "#own-emergencies", "Delivered to command"))
        .doesNotContain("Not delivered", "Sending");
  }

  @Test
  void shouldNotCallADeliveredCancellationUndeliveredBeforeTheNodeAnswers() throws Exception {
    Browser handheld = openConsole(ANA);
    venue.raiseEmergency(ANA, "fight");
    handheld.hold("#own-emergencies [data-action=cancel]");
    handheld.waitForText("#alerts .progress", "False alarm");
    clearStoredStatuses(handheld);

    assertThat(recordReload(handheld, "#alerts .progress", "False alarm"))
        .doesNotContain("command does not know");
  }

  @Test
  void shouldRememberADeliveryAfterACutOffNodeRestarts() throws Exception {
    Browser handheld = openConsole(BEN);
    venue.raiseEmergency(BEN, "fire");
    handheld.waitForText("#own-emergencies", "Delivered to command");
    venue.nodes.getNetwork().setDisconnected(BEN, true);
    venue.nodes.stopNode(BEN);
    venue.nodes.startNode(BEN);

    assertThat(recordReload(handheld, "#own-emergencies", "Delivered to command"))
        .doesNotContain("Not delivered", "Sending");
  }

  @Test
  void shouldGiveNoAllClearBeforeTheAlertsHaveLoaded() throws Exception {
    Browser handheld = openConsole(ANA);
    venue.raiseEmergency(ANA, "collapse");

    assertThat(recordReload(handheld, "#alerts", "collapse")).doesNotContain("No alerts received");
  }

  private static void clearStoredStatuses(Browser handheld) {
    handheld.evaluate("localStorage.removeItem('delivery-statuses')");
  }

  /** Reloads, and returns each text of the page until {@code selector} shows {@code expected}. */
  private static String recordReload(Browser page, String selector, String expected) {
    page.addStartupScript(TEXT_RECORDER);
    page.reloadPage();
    page.waitForText(selector, expected);
    String texts = (String) page.evaluate("[...renderedTexts].join().replace(/\\n+/g, ' | ')");
    assertThat(texts).contains(expected);
    return texts;
  }
}
