package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.testing.LocalNodes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObserverPageTest {
  @Test
  void observersWallShowsAnEmergencyAndOffersNoAction(@TempDir Path directory) throws Exception {
    List<Member> members =
        List.of(
            ZoneVenue.createMember(1, "Ana", "north", 0),
            new Member(2, "Police", Role.SCREEN, new Position(0, 0), List.of("all"), true));
    try (LocalNodes nodes = new LocalNodes(directory, members, id -> "lan_interface = lan");
        Browser wall = new Browser(Browser.LAPTOP, VenueTestBase.DEVICE_ARGUMENTS)) {
      wall.openConsole(nodes.getPort(2), LocalNodes.TOKEN);
      String id =
          nodes
              .connect(1)
              .call("submit_alert", "emergency", true, "text", "fight")
              .at("/result/id")
              .asText();

      wall.click(VenueTestBase.selectEmergency(1) + " [data-action=select]");

      wall.waitForText("#detail", "fight");
      wall.waitForText("#observer-notice", "view only");
      wall.waitForCount("#acknowledge, #resolve, #send-order, #talk, #share-incident", 0);
      assertThat(
              nodes
                  .connect(2)
                  .call("submit_alert", "kind", "resolve", "subject", id)
                  .at("/error/reason")
                  .asText())
          .isEqualTo("forbidden");
    }
  }
}
