package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.DEV;
import static org.guardmesh.system.console.ZoneVenue.EVE;
import static org.guardmesh.system.console.ZoneVenue.JOSE;

import java.awt.image.BufferedImage;
import java.io.IOException;
import java.nio.file.Files;
import javax.imageio.ImageIO;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;

/** Positions, the nearest guards, orders to single guards, fleet health and the floor plan. */
class DispatchTest extends VenueTestBase {
  private static final double METRES_PER_DEGREE_ON_EQUATOR = 111_319.5;

  @Override
  String createSettings() throws IOException {
    BufferedImage plan = new BufferedImage(1, 2, BufferedImage.TYPE_INT_RGB);
    plan.setRGB(0, 0, 0xff0000);
    plan.setRGB(0, 1, 0x0000ff);
    ImageIO.write(plan, "png", directory.resolve("plan.png").toFile());
    return "map_origin = 0 10\nfloor_plan = ../plan.png\nfloor_plan_bounds = -50 -100 150 100";
  }

  @Test
  @Gate
  void shouldOrderTheNearestGuardsByPositionOrElseByHops() throws Exception {
    Browser wall = openConsole(CONTROL);
    Browser ana = openConsole(ANA);
    Browser jose = openConsole(JOSE);
    venue.nodes.connect(DEV).call("subscribe_alerts");
    ana.setGeolocation(0, 10 + 128 / METRES_PER_DEGREE_ON_EQUATOR);
    ana.reloadPage();
    venue.call(JOSE, "set_position", "x_m", 133, "y_m", 0, "age_ms", 3_600_000);
    venue.call(EVE, "set_position", "x_m", 133, "y_m", 0);
    venue.raiseEmergency(EVE, "car fire");
    wall.click("#emergencies [data-action=select]");
    wall.waitForText("#roll-call [data-guard='3']", "60 min old");
    wall.waitForTexts(
        "#nearest span", "Ana", "5 m ±5\u00a0m", "Dev", "1 radio hop", "José", "2 radio hops");

    wall.type("#dispatch-count", "2");
    wall.click("#dispatch-nearest");
    wall.hold("#send-order");
    wall.waitForText("#orders", "To Ana, Dev");
    ana.waitForText("#orders", "ORDER to you");
    assertThat(ana.getTexts("#orders").get(0)).contains("Go to Eve in car-park", "about 5\u00a0m");
    ana.click("#orders [data-action=confirm]");
    wall.waitForText("#orders", "1 of 2 not confirmed");

    wall.type("#guard-search", "jose");
    wall.waitForCount("#roll-call li", 1);
    wall.click("#roll-call [data-action=order]");
    wall.type("#order-text", "Hold gate 4");
    wall.hold("#send-order");
    jose.waitForTexts("#orders [data-slot=text]", "Hold gate 4");
    assertThat(ana.getTexts("#orders li")).isEmpty();
  }

  @Test
  void shouldShowDeviceHealthAndTheFloorPlan() throws Exception {
    venue.call(BEN, "set_battery", "percent", 9);
    Browser wall = openConsole(CONTROL);
    wall.waitForText("#roll-call [data-guard='2'] .warning", "battery 9%");
    wall.click("#enlarge-roll-call");
    assertThat(wall.getTexts("#roll-call [data-guard='2']").get(0))
        .contains("no page open", "disk ok", "version ")
        .doesNotContain("unknown");

    String readColor =
        "(map => map.getContext('2d').getImageData(map.width / 2, map.height * %s, 1, 1).data)"
            + "(document.querySelector('#map')).slice(0, 3).join() === '%s'";
    wall.waitForCondition(readColor.formatted("0.2", "255,0,0"));
    wall.waitForCondition(readColor.formatted("0.8", "0,0,255"));

    Files.delete(directory.resolve("plan.png"));
    wall.reloadPage();
    wall.waitForText("#map-notice", "plan.png is not a file");
  }
}
