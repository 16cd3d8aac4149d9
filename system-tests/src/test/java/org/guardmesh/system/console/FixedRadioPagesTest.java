package org.guardmesh.system.console;

import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.testing.LocalNodes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A guard, a repeater, a wired radio and a screen in a line, each in range of the next alone. */
final class FixedRadioPagesTest {
  private static final int REPEATER = 2;
  private static final int WIRED_RADIO = 3;
  private static final int SCREEN = 4;
  private static final List<Member> MEMBERS =
      List.of(
          new Member(1, "Ana", Role.GUARD, new Position(0, 0), List.of("all")),
          new Member(REPEATER, "<b>Stairs", Role.REPEATER, new Position(40, 0), List.of()),
          new Member(WIRED_RADIO, "Gate", Role.WIRED_RADIO, new Position(80, 0), List.of()),
          new Member(SCREEN, "control", Role.SCREEN, new Position(120, 0), List.of("all")));

  @Test
  void wallReportsFaultyRadiosAndTheirOwnPageHasNoControls(@TempDir Path directory)
      throws Exception {
    try (LocalNodes nodes =
            new LocalNodes(
                directory,
                MEMBERS,
                id ->
                    "radio_interface = radio\n"
                        + (id >= WIRED_RADIO ? "lan_interface = lan" : ""));
        Browser browser = new Browser(Browser.LAPTOP, List.of())) {
      browser.openConsole(nodes.getPort(REPEATER), LocalNodes.TOKEN);
      browser.waitForText("#unattended", "This repeater only forwards");
      browser.waitForText("#unattended", "Neighbors: 2");
      browser.waitForText("#link-status", "Command connected");
      browser.waitForCount("#emergency", 0);

      browser.openConsole(nodes.getPort(SCREEN), LocalNodes.TOKEN);
      browser.waitForText("#fixed-radio-summary", "2 of 2 fixed radios working");
      browser.waitForCount("#fixed-radios li", 0);

      nodes.getNetwork().unplugLan(WIRED_RADIO);
      browser.waitForText("#fixed-radios", "Gate · wired radio not on this LAN");
      browser.type("#guard-search", "repeater");
      browser.waitForText("#fixed-radios", "<b>Stairs · repeater in contact");
    }
  }
}
