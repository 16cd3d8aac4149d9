package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;

import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A page captures nothing while the indicator and the control of that capture are hidden. */
class HiddenCaptureTest extends SharedVenueTestBase {
  private static final String LIVE_TRACK_COUNT =
      "probe.tracks.filter(track => track.readyState === 'live').length";

  @AfterEach
  void reinstateDevice() throws Exception {
    setSuspended(false);
  }

  @Test
  @Gate
  void shouldStopEmergencyMediaOnSuspensionAndNotResumeItOnReinstatement() throws Exception {
    Browser handheld = openConsole(ANA);
    handheld.hold("#emergency");
    handheld.waitForText("#live", "LIVE");
    handheld.waitForCondition(LIVE_TRACK_COUNT + " === 2");

    setSuspended(true);
    handheld.waitForCount("#suspended", 1);
    assertThat(handheld.evaluateLong(LIVE_TRACK_COUNT)).isZero();

    setSuspended(false);
    handheld.waitForTexts("#toggle-camera", "Go live");
    assertThat(handheld.evaluateLong(LIVE_TRACK_COUNT)).isZero();
    handheld.click("#toggle-camera");
    handheld.waitForText("#live", "LIVE");
  }

  @Test
  void shouldNotResumeTheCameraIfAReloadRevealsASuspension() throws Exception {
    Browser handheld = openConsole(ANA);
    handheld.click("#toggle-camera");
    handheld.waitForText("#live", "LIVE");
    // The page never receives the changed roster.
    handheld.evaluate("void (window.fetch = () => new Promise(() => {}))");
    setSuspended(true);

    handheld.evaluate("location.reload()");
    handheld.waitForCount("#suspended", 1);
    handheld.waitForHold();

    assertThat(handheld.evaluateLong("probe.tracks.length")).isZero();
    setSuspended(false);
    handheld.waitForTexts("#toggle-camera", "Go live");
  }

  @Test
  void shouldReleaseAHeldTalkButtonOnSuspension() throws Exception {
    Browser handheld = openConsole(ANA);
    handheld.press("#talk");
    handheld.waitForText("#talk", "Speak now");

    setSuspended(true);

    handheld.waitForCondition(LIVE_TRACK_COUNT + " === 0");
  }

  @Test
  void shouldReleaseAHeldTalkButtonThatAResolutionHides() throws Exception {
    Browser wall = openConsole(CONTROL);
    String alertId = venue.raiseEmergency(ANA, "fight");
    wall.click("#emergencies [data-action=select]");
    wall.press("#talk-back");
    wall.waitForCondition(LIVE_TRACK_COUNT + " === 1");

    venue.resolve(CONTROL, alertId);

    wall.waitForCount("#talk-back", 0);
    wall.waitForCondition(LIVE_TRACK_COUNT + " === 0");
  }

  /** Suspends or reinstates Ana's device, and waits until its node knows. */
  private void setSuspended(boolean isSuspended) throws Exception {
    venue.call(CONTROL, "set_suspended", "device", ANA, "suspended", isSuspended);
    Waits.waitUntil(
        "suspended is " + isSuspended,
        () ->
            venue.call(ANA, "get_roster").findValuesAsText("suspended").contains("true")
                == isSuspended);
  }
}
