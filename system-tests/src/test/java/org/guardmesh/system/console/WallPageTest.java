package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.guardmesh.system.testing.Polling;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;

class WallPageTest extends PageTestBase {
  WallPageTest() {
    super(StubNode.SCREEN_ID, Browser.WALL);
  }

  @Test
  @Gate
  void shouldEscalateAnEmergencyUntilItIsAcknowledged() {
    node.openIn(page);
    node.addEntry(1, "text", "first");
    node.addEntry(2, "emergency", true, "text", MARKUP);
    page.waitForText("#emergencies", MARKUP);

    page.evaluate("probe.advanceClock(15000)");
    page.waitForText("#emergencies", "Unanswered for");
    page.waitForText("#escalation[data-state=escalated]", "Emergency in zone-1 not acknowledged");
    page.waitForCondition("probe.toneFrequenciesHz.length > 0");
    page.click("#escalation");
    page.click("#acknowledge");
    page.waitForCount("#escalation", 0);
    page.waitForText("#emergencies", "Acknowledged by screen-1");
    page.click("#resolve");
    page.waitForText("#incident-summary", "1 open");
    assertThat(
            node.getRequests("submit_alert").stream()
                .map(request -> request.get("request_id"))
                .distinct())
        .hasSize(2);
  }

  @Test
  void shouldOpenANewIncidentsFeedWithoutDisplacingAPinnedOne() {
    MatchNight.CAMERAS.forEach(node::startCamera);
    node.openIn(page);
    int pinnedSource = MatchNight.CAMERAS.get(0);
    node.addEntry(pinnedSource, "emergency", true);
    page.click(".feed [data-slot=pin]");
    page.waitForCount(".feed.pinned", 1);
    MatchNight.CAMERAS.stream().skip(1).forEach(source -> node.addEntry(source));
    page.waitForCount(".feed", 12);

    int newSource = 2400;
    node.startCamera(newSource);
    node.addEntry(newSource, "type", "fight");
    page.waitForText(".feed[data-state=live]", "guard-2400");
    assertThat(page.getTexts(".feed")).hasSize(12);
    assertThat(page.getTexts(".feed.pinned"))
        .singleElement()
        .asString()
        .contains("guard-" + pinnedSource);
    waitForRequest("unwatch", 1);
  }

  @Test
  void shouldAccountForEveryEmergencyOfACrush() {
    node.shedEnhancementLayers();
    node.openIn(page);
    for (int guard = 1; guard <= 300; guard++) {
      node.startCamera(guard);
      node.addEntry(guard, "emergency", true);
    }
    node.startCamera(2400);
    node.addEntry(2400, "type", "crowd");
    page.waitForText("#cameras", "guard-2400");
    page.waitForText("#incident-summary", "301 open");
    page.waitForText("#unheard-emergencies", "of 300");
    page.waitForCondition(
        "[...document.querySelectorAll('#emergencies [data-slot=acknowledge]')]"
            + ".reduce((sum, button) => sum + Number(button.innerText.split(' ')[1] ?? 1), 0) === 300");
    page.waitForCondition(
        "[...document.querySelectorAll('#markers button')]"
            + ".reduce((sum, button) => sum + Number(button.innerText || 1), 0) === 300");
    page.waitForCount(".feed.emergency", 12);
  }

  @Test
  void shouldGroupAWholeVenuesRecipientsByZoneAndSearchThem() {
    node.addEntry(StubNode.SCREEN_ID, "kind", "order", "subject", "all", "text", "Evacuate");
    node.openIn(page);
    page.click("#orders [data-action=select]");
    page.waitForCount("#recipient-zones li", 40);
    assertThat(page.getTexts("#recipient-zones li").get(0))
        .isEqualTo("zone-1: 79 of 79 not confirmed");
    page.type("#recipient-search", "guard-1310");
    page.waitForTexts("#recipient-zones p", "Not confirmed: guard-1310");
  }

  @Test
  void shouldSendAnOrderAndListWhoHasNotConfirmed() {
    node.openIn(page);
    page.type("#order-text", "Close the gates.");
    page.type("#order-target", "zone-1");
    page.press("#send-order");
    assertThat(waitForRequest("submit_alert", 1))
        .containsAllEntriesOf(Map.of("kind", "order", "subject", "zone-1"));
    page.release();
    page.waitForText("#orders", "79 of 79 not confirmed");

    node.addConfirmations(StubNode.formatId(StubNode.SCREEN_ID, 0), IntStream.of(1, 3));
    page.waitForText("#orders", "77 of 79 not confirmed");
    page.click("#orders [data-action=select]");
    page.click("#recipient-zones button");
    page.waitForText("#recipients", "guard-2, guard-4,");
  }

  @Test
  void shouldSearchAWholeNightAndTakeTheRollCall() {
    node.addEntry(77, "text", "Lost child in a yellow coat", "created_at_ms", 0);
    MatchNight night = new MatchNight(node);
    night.addHistory();
    MatchNight.CAMERAS.forEach(source -> node.stopCamera(source, "not_publishing"));
    node.openIn(page);
    page.waitForText("#incident-summary", "13 open");
    page.type("#search", "YELLOW child");
    page.waitForCount("#incidents li", 1);
    page.waitForText("#incidents", "guard-77");

    page.waitForText("#roll-summary", "2379 of 2400 in contact");
    page.waitForCount("#roll-call [data-state=missing]", 17);
    page.waitForText("#lost-guards", "and 14 more");
    page.type("#guard-search", "out of contact");
    page.waitForCount("#roll-call li", 17);
    page.replaceText("#guard-search", "guard-4");
    page.waitForText("#roll-call", "gps position");
    page.type("#guard-search", "1");
    page.waitForText("#roll-call", "no position");
  }

  @Test
  void shouldIgnoreATapOnTheTalkgroupThatIsTalkedTo() {
    node.openIn(page);
    page.waitForText("#talkgroups li:nth-child(2) [aria-pressed=true]", "zone-1");
    page.click("#talkgroups li:nth-child(2) button");
    page.type("#talkgroup", "zone-3");
    page.waitForTexts("#talkgroups [aria-pressed=true]", "all", "zone-1", "zone-3");
  }

  @Test
  void shouldNotOverprintTheMapLabelsOfNeighbors() {
    IntStream.of(1, 2, 3).forEach(guard -> node.addEntry(guard, "emergency", true));
    node.openIn(page);
    page.waitForCount("#markers span", 3);
    page.waitForCondition(
        """
        [...document.querySelectorAll('#markers span')].map(label => label.getBoundingClientRect())
          .sort((a, b) => a.top - b.top)
          .every((box, index, boxes) => index === 0 || box.top > boxes[index - 1].bottom - 1)""");
  }

  @Test
  void shouldShowWholeTalkgroupNames() {
    node.getDevice(StubNode.SCREEN_ID).put("talkgroups", List.of("north-concourse-upper"));
    node.openIn(page);
    page.waitForText("#talkgroups", "north-concourse-upper");
    page.waitForCondition(
        """
        (select => {
          const width = select.offsetWidth;
          select.style.width = 'max-content';
          const contentWidth = select.offsetWidth;
          select.style.width = '';
          return width >= contentWidth;
        })(document.querySelector('#talkgroup'))""");
  }

  @Test
  void shouldListenToChosenTalkgroupsAndToAnEmergencysChannel() {
    node.openIn(page);
    page.waitForTexts("#talkgroups button", "all", "zone-1");
    page.selectOption("#add-talkgroup", "zone-3");
    node.addEntry(1310, "emergency", true);
    Polling.waitUntil(
        () ->
            assertThat(node.getRequests("set_talkgroups"))
                .last()
                .extracting(request -> request.get("talkgroups"))
                .isEqualTo(List.of("all", "emergency-1310", "zone-1", "zone-3")));

    page.press("#emergency-call");
    assertThat(waitForRequest("talk", 1))
        .containsAllEntriesOf(Map.of("talkgroup", "all", "emergency", true));
    page.release();
  }
}
