package org.guardmesh.system.console;

import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;

import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.gateway.Gateway;
import org.guardmesh.system.audio.RadioPeer;
import org.guardmesh.system.audio.ToneTalker;
import org.junit.jupiter.api.Test;

/** The wall's list of radio patches, with a real gateway. */
class PatchPageTest extends VenueTestBase {
  @Test
  void shouldShowEachPatchAndSwitchIt() throws Exception {
    Browser wall = openConsole(CONTROL);
    try (RadioPeer north = new RadioPeer();
        RadioPeer other = new RadioPeer()) {
      Path file =
          Files.writeString(
              venue.nodes.getConfigFile(CONTROL).resolveSibling("gateway.yaml"),
              "radio: {patches: [%s}, %s}]}"
                  .formatted(
                      north.formatPatch("<b>DMR</b>", "north"),
                      other.formatPatch("TETRA", "sooth")));
      try (Gateway gateway = Gateway.read(file);
          ToneTalker guard = new ToneTalker(venue.nodes.connect(BEN), "north", false, 500)) {
        gateway.start();
        wall.waitForText("#toggle-patches", "failed");
        wall.click("#toggle-patches");
        wall.waitForText("#patches [data-state=fault]", "the venue has no talkgroup sooth");
        wall.waitForText("#patches [data-state=to_radio]", "<b>DMR</b>");

        wall.click("#patches [data-state=to_radio] button");
        wall.waitForText("#patches [data-state=off]", "Switch on");
        wall.click("#patches [data-state=off] button");
        wall.waitForText("#patches", "Sending to the radios");
      }
      wall.waitForText("#patches", "The gateway is not running");
      stopNode(CONTROL, wall);
      wall.waitForText("#patches", "Unknown");
    }
  }
}
