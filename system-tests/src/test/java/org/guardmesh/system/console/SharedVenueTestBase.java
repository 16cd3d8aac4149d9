package org.guardmesh.system.console;

import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BACKUP;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/**
 * One {@link ZoneVenue} and its browsers for a whole class. Each test starts with nothing open, and
 * with new pages.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedVenueTestBase {
  static final Browser.Viewport SMALL_PHONE = new Browser.Viewport(360, 560);
  static final Browser.Viewport SMALL_LAPTOP = new Browser.Viewport(1366, 650);

  private final List<Browser> browsers = new ArrayList<>();
  private int openCount;

  Path directory;
  ZoneVenue venue;

  @BeforeAll
  void startVenue(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    venue = new ZoneVenue(directory, "");
  }

  @AfterEach
  void resetVenue() throws Exception {
    List<Browser> openBrowsers = browsers.subList(0, openCount);
    openCount = 0;
    for (Browser browser : openBrowsers) {
      browser.release();
      browser.evaluate("localStorage.clear(), sessionStorage.clear()");
      browser.closePage();
    }
    venue.nodes.closeClients();
    for (int deviceId = ANA; deviceId <= BACKUP; deviceId++) {
      venue.nodes.getNetwork().setDisconnected(deviceId, false);
    }
    venue.resolveAll();
  }

  @AfterAll
  void closeBrowsersAndVenue() {
    Assertions.assertAll(
        Stream.<Executable>concat(
            browsers.stream().map(browser -> browser::close), Stream.of(venue::close)));
  }

  Browser openConsole(int deviceId) throws IOException {
    Browser.Viewport viewport = deviceId >= CONTROL ? SMALL_LAPTOP : Browser.PHONE;
    if (openCount == browsers.size()) {
      browsers.add(new Browser(viewport, VenueTestBase.DEVICE_ARGUMENTS));
    }
    Browser browser = browsers.get(openCount++);
    browser.setViewport(viewport);
    venue.openConsole(browser, deviceId);
    browser.waitForCount("#header[data-state=ok]", 1);
    return browser;
  }
}
