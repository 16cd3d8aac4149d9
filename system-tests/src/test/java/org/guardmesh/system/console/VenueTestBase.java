package org.guardmesh.system.console;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** A new {@link ZoneVenue} for each test, and a new browser for each page that the test opens. */
abstract class VenueTestBase {
  /** Chromium's own synthetic camera and microphone. */
  static final List<String> DEVICE_ARGUMENTS =
      List.of("--use-fake-device-for-media-stream=fps=10", "--use-fake-ui-for-media-stream");

  private final List<Executable> cleanups = new ArrayList<>();
  @TempDir Path directory;
  ZoneVenue venue;

  @BeforeEach
  void startVenue() throws Exception {
    venue = new ZoneVenue(directory, createSettings());
    cleanups.add(venue::close);
  }

  @AfterEach
  void closeBrowsersAndVenue() {
    Assertions.assertAll(cleanups);
  }

  /** Returns the lines to add to each node's configuration. */
  String createSettings() throws IOException {
    return "";
  }

  Browser openConsole(int deviceId, String... startupScripts) throws IOException {
    Browser browser =
        new Browser(
            deviceId >= ZoneVenue.CONTROL ? Browser.LAPTOP : Browser.PHONE, DEVICE_ARGUMENTS);
    cleanups.add(0, browser::close);
    List.of(startupScripts).forEach(browser::addStartupScript);
    venue.openConsole(browser, deviceId);
    return browser;
  }

  /** Stops a node, and waits until its {@code page} has noticed. */
  void stopNode(int deviceId, Browser page) throws InterruptedException {
    venue.nodes.stopNode(deviceId);
    page.waitForText("#link-status", "Node not running");
  }

  /** Returns the selector of the wall's row for an open emergency of {@code sender}. */
  static String selectEmergency(int sender) {
    return "#emergencies [data-sender='" + sender + "']";
  }

  static String selectTile(int source) {
    return ".feed[data-source='" + source + "']";
  }

  static void sendOrder(Browser wall, String audience, String text) {
    wall.type("#order-text", text);
    wall.type("#order-target", audience);
    wall.hold("#send-order");
  }

  static void sendReport(Browser handheld, String text) {
    handheld.click("#toggle-report");
    handheld.type("#report-text", text);
    handheld.click("#report [value=medical]");
  }
}
