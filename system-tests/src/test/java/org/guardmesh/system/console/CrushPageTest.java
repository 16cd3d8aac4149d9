package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import org.guardmesh.system.testing.Polling;
import org.junit.jupiter.api.Test;

/** 50 presses at four gates, among 2,400 guards, on a laptop. */
class CrushPageTest extends PageTestBase {
  CrushPageTest() {
    super(StubNode.SCREEN_ID, Browser.LAPTOP);
  }

  @Test
  void shouldNotHideASecondIncidentBehindResolvedAlerts() {
    node.addEntry(StubNode.SCREEN_ID, "kind", "resolve", "subject", node.addEntry(5, "text", "a"));
    for (int guard : List.of(10, 1300)) {
      String id = node.addEntry(guard, "emergency", true, "text", "Fight");
      node.addEntry(StubNode.SCREEN_ID, "kind", "incident", "type", "own", "subject", id);
    }
    node.openIn(page);
    page.waitForCount("#emergencies li", 2);
    page.waitForText("#emergencies li:last-child", "Owner");

    page.click("#emergencies [data-action=select]");

    page.waitForText("#detail", "Fight");
    page.waitUntilUncovered("#emergencies li:first-child");
    page.waitUntilUncovered("#emergencies li:last-child");
  }

  @Test
  void shouldListAClosedTileWhoseIncidentHasAnother() {
    List<Integer> guards = List.of(10, 11);
    for (int guard : guards) {
      node.addEntry(guard, "emergency", true);
      node.startCamera(guard);
    }
    node.openIn(page);
    page.waitForText("#emergencies", "2 emergencies");

    page.click(VenueTestBase.selectTile(11) + "[data-state=live] [data-slot=close]");

    page.waitForText("#cameras", "Watch guard-11");
  }

  @Test
  void shouldKeepADirectionOverrideOutOfADispatch() {
    new MatchNight(node).addContacts();
    node.addEntry(10, "emergency", true, "text", "Fight \u202Eetag");
    node.openIn(page);
    page.type("#operator", "Okafor");
    page.click("#emergencies [data-action=select]");
    page.waitForText("#nearest", "guard-");

    page.click("#dispatch-nearest");

    assertThat(page.evaluate("document.querySelector('#order-text').value").toString())
        .endsWith("Fight etag (Okafor)");
  }

  @Test
  void shouldShowFourIncidentsWithoutScrollingAndHearWhatItShows() {
    node.openIn(page);
    List<List<Integer>> gates = new MatchNight(node).addCrush();
    page.waitForText("#incident-summary", "50 open");
    page.waitForCount("#emergencies li", 4);
    for (List<Integer> guards : gates) {
      String tiles =
          guards.stream().map(VenueTestBase::selectTile).collect(Collectors.joining(","));
      page.waitForText(":is(" + tiles + ")[data-state=live]", "guard-");
    }
    page.waitForCount(".feed", 12);
    page.waitForCount("#markers .group", 4);
    // The 17 silent guards are spread over the venue.
    assertThat(page.getTexts("#incident-notice")).isEmpty();
    Polling.waitUntil(
        () -> {
          List<?> expected =
              (List<?>)
                  page.evaluate(
                      "[...document.querySelectorAll('.feed')]"
                          + ".map(tile => 'emergency-' + tile.dataset.source).sort()");
          List<?> heard =
              (List<?>)
                  waitForRequest("set_talkgroups", node.getRequests("set_talkgroups").size())
                      .get("talkgroups");
          assertThat(
                  heard.stream()
                      .map(String::valueOf)
                      .filter(name -> name.startsWith("emergency-"))
                      .sorted()
                      .toList())
              .isEqualTo(expected);
        });

    page.click("#emergencies li:last-child [data-action=select]");

    assertThat(page.getTexts("#members li")).hasSize(12);
    page.waitUntilUncovered("#emergencies li:first-child");
    page.waitUntilUncovered("#emergencies li:last-child");
    page.click("#emergencies [data-action=acknowledge]");
    page.waitForText("#incident-summary", "37 not acknowledged");
  }
}
