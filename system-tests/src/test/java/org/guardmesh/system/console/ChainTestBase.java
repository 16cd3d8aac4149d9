package org.guardmesh.system.console;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A new {@link ChainVenue} for each test, with the sender's handheld and the wall open. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ChainTestBase {
  TestMedia media;
  Browser handheld;
  Browser wall;
  ChainVenue venue;

  @BeforeAll
  void startBrowsers(@TempDir Path directory) throws IOException, InterruptedException {
    media = TestMedia.create(directory);
    handheld = new Browser(Browser.PHONE, media.getBrowserArguments());
    wall = new Browser(new Browser.Viewport(1280, 720), media.getBrowserArguments());
  }

  @BeforeEach
  void startVenue(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    venue = new ChainVenue(directory);
    venue.openConsole(handheld, ChainVenue.SENDER);
    venue.openConsole(wall, ChainVenue.SCREEN);
    venue.waitForRoute();
    handheld.waitForText("#link-status", "Command connected");
  }

  @AfterEach
  void stopVenue() {
    venue.close();
    handheld.closePage();
    wall.closePage();
  }

  @AfterAll
  @SuppressWarnings("try") // The statement only closes the browsers that started.
  void stopBrowsers() {
    try (Browser first = handheld;
        Browser second = wall) {
      handheld = wall = null;
    }
  }

  /** Sends a routine alert, and turns the camera on. */
  void reportFightOnCamera() {
    handheld.click("#toggle-camera");
    handheld.waitForText("#live", "LIVE");
    handheld.click("#toggle-report");
    handheld.click("#report [value=fight]");
  }
}
