package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.DEV;
import static org.guardmesh.system.console.ZoneVenue.JOSE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Input acts on the control that the user aimed at, and what matters stays in view. */
class PointerInputTest extends VenueTestBase {
  @Test
  void shouldIgnoreASecondFingerDuringAHoldAndWhileTalking() throws Exception {
    Browser handheld = openConsole(ANA);
    handheld.touch("#talk");
    handheld.waitForText("#talk", "Speak now");
    for (String target : List.of("#talk", "#toggle-report", "#content")) {
      handheld.tapWithSecondFinger("#talk", target);
      assertThat(handheld.getTexts("#talk").get(0)).contains("Speak now");
    }
    handheld.liftFingers();
    handheld.waitForText("#talk", "Hold to talk");

    handheld.touch("#emergency");
    handheld.tapWithSecondFinger("#emergency", "#emergency");
    handheld.waitForText("#own-emergencies", "Delivered to command");
  }

  @Test
  void shouldShowOneRowForTwoHoldsAndCancelOnlyDeliberately() throws Exception {
    Browser handheld = openConsole(ANA);
    Browser wall = openConsole(CONTROL);
    handheld.waitForText("#link-status", "Command connected");
    handheld.hold("#emergency");
    handheld.hold("#emergency");
    handheld.waitForText("#own-emergencies", "Delivered to command");
    handheld.tapRepeatedly("#stop", 3);
    handheld.waitForText("#own-emergencies", "no video");
    handheld.tapRepeatedly("#own-emergencies button", 3);
    wall.waitForText("#emergencies", "held 2 times");
    wall.click("#emergencies [data-action=acknowledge]");
    handheld.waitForTexts("#own-emergencies .progress", "Acknowledged by control");
    assertThat(venue.readKinds(ANA))
        .containsExactly("alert", "alert", "acknowledge", "acknowledge");

    // Command has answered the first, so another hold must sound there again.
    handheld.hold("#emergency");
    wall.waitForText("#incident-summary", "3 open, 1 not acknowledged");
    handheld.waitForCount("#own-emergencies li", 2);
    handheld.hold("#own-emergencies button");
    handheld.waitForCount("#own-emergencies li", 1);
    handheld.waitForText("#live", "LIVE");
    handheld.hold("#own-emergencies button");
    handheld.waitForCount("#live", 0);
  }

  @Test
  void shouldConfirmAndEndOneOrderAtATime() throws Exception {
    Browser handheld = openConsole(ANA);
    Browser wall = openConsole(CONTROL);
    venue.giveOrder("north", "Evacuate");
    venue.giveOrder("north", "Open gates");
    handheld.waitForCount("#orders li", 2);
    handheld.tapRepeatedly("#orders [data-action=confirm]", 2);
    wall.waitForText("#orders li:first-child", "2 of 3 not confirmed");
    assertThat(handheld.getTexts("#orders li")).singleElement().asString().contains("Evacuate");

    wall.tapRepeatedly("#orders li:last-child [data-action=end]", 2);
    wall.hold("#orders [data-action=end]");
    handheld.waitForText("#orders [data-state=ended]", "Open gates");
    assertThat(venue.readKinds(CONTROL)).containsOnlyOnce("resolve");
  }

  @Test
  void shouldNotActOnARowThatHasJustMovedOrResolveAnEmergencyByAClick() throws Exception {
    Browser wall = openConsole(CONTROL);
    venue.raiseEmergency(ANA, "fight");
    venue.raiseEmergency(DEV, "fire");
    wall.waitForCount("#emergencies li", 2);
    wall.click("#emergencies li:last-child [data-action=select]");
    wall.tapRepeatedly("#resolve", 2);
    wall.tapRepeatedly("#emergencies [data-action=acknowledge]", 5);
    wall.waitForText("#emergencies li:last-child", "Acknowledged");
    assertThat(venue.readKinds(CONTROL)).containsExactly("alert", "alert", "acknowledge");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pointermove", "pointerdown"})
  void shouldSelectARowThatMovesDuringAClick(String eventType) throws Exception {
    Browser wall = openConsole(CONTROL);
    venue.raiseEmergency(ANA, "fight");
    wall.click("#emergencies [data-action=select]");
    wall.click("#deselect");
    wall.evaluate(
        """
        addEventListener(arguments[0], () => {
          document.getElementById('emergencies').style.marginTop = '200px';
        }, { once: true })""",
        eventType);

    wall.click("#emergencies [data-action=select]");

    wall.waitForCount("#detail", 1);
  }

  /** {@link Browser#click} repeats a click that a render cancels, so no other test detects this. */
  @Test
  void shouldKeepARowsControlsWhenTheListChanges() throws Exception {
    Browser wall = openConsole(CONTROL);
    String alertId = venue.raiseEmergency(ANA, "fight");
    wall.waitForCount("#emergencies li", 1);
    wall.evaluate(
        "void (window.control = document.querySelector('#emergencies [data-action=select]'))");

    venue.submit(CONTROL, "kind", "acknowledge", "subject", alertId);
    venue.raiseEmergency(DEV, "fire");
    wall.waitForText("#emergencies", "Acknowledged by");
    wall.waitForCount("#emergencies li", 2);

    assertThat(wall.evaluate("control.isConnected")).isEqualTo(true);
  }

  @Test
  void shouldKeepEmergenciesInViewBesideOrdersAndAFeed() throws Exception {
    Browser handheld = openConsole(ANA);
    handheld.hold("#emergency");
    venue.raiseEmergency(BEN, "fight");
    handheld.click("#nearby button");
    for (int index = 0; index < 3; index++) {
      venue.giveOrder("north", "Evacuate now, and use the nearest exit. ".repeat(5));
    }
    handheld.waitForCount("#orders li", 3);
    venue.raiseEmergency(JOSE, "stabbing");
    handheld.waitForText("#nearby li:first-child", "José");
    for (String selector :
        List.of(
            "#own-emergencies li",
            "#nearby li",
            "#orders button",
            "#stop",
            "#emergency",
            "#talk")) {
      handheld.waitUntilUncovered(selector);
    }

    Browser wall = openConsole(CONTROL);
    wall.click("#emergencies [data-action=select]");
    wall.waitForCount("#detail", 1);
    assertThat(
            wall.evaluateLong(
                "Math.min(...[...document.body.querySelectorAll('*')].map(element => parseFloat(getComputedStyle(element).fontSize)))"))
        .isGreaterThanOrEqualTo(12);
  }
}
