package org.guardmesh.system.console;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Previews cross three radio hops of real node processes, to the wall and to a handheld. */
class RefusedFeedTest extends ChainTestBase {
  private static final String STILL_LABEL = "Still picture, no video: the radio is overloaded";

  @Test
  void shouldShowLabelledStillsOfAFeedThatAnEmergencyDisplaces() throws IOException {
    try (Browser responder = new Browser(Browser.PHONE, media.getBrowserArguments());
        Browser forwarder = new Browser(Browser.PHONE, media.getBrowserArguments())) {
      venue.openConsole(responder, ChainVenue.RESPONDER);
      venue.openConsole(forwarder, ChainVenue.FORWARDER);
      List.of(handheld, forwarder).forEach(camera -> camera.evaluate("probe.padBaseLayer(300)"));
      reportFightOnCamera();
      responder.click("#alerts [data-slot=watch]");
      responder.waitForText("#feed [data-slot=quality]", "layer");

      // The remaining airtime carries the base layer of one feed, at 300 kbps.
      venue.startJamming(0.85);
      forwarder.press("#emergency");
      forwarder.waitForText("#live", "LIVE");
      forwarder.release();

      wall.waitForText(VenueTestBase.selectTile(ChainVenue.SENDER), STILL_LABEL);
      responder.waitForText("#feed", STILL_LABEL);
    }
  }
}
