package org.guardmesh.system.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import org.guardmesh.system.testing.Polling;
import org.guardmesh.system.testing.Programs;
import org.openqa.selenium.By;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;

/** Chromium in a network namespace, with certificate checks on and one user-installed root. */
final class PhoneBrowser implements AutoCloseable {
  private final ChromeDriver driver;

  PhoneBrowser(Namespaces namespaces, String namespace, Path homeDirectory, Path rootCertificate)
      throws Exception {
    String database = "sql:" + Files.createDirectories(homeDirectory.resolve(".pki/nssdb"));
    Programs.runProgram("certutil", "-d", database, "-N", "--empty-password");
    Programs.runProgram(
        "certutil",
        "-d",
        database,
        "-A",
        "-t",
        "C,,",
        "-n",
        "venue",
        "-i",
        rootCertificate.toString());
    Path launcher =
        Files.writeString(
            homeDirectory.resolve("chromium"),
            "#!/bin/sh\nHOME='%s' exec ip netns exec %s '%s' \"$@\"\n"
                .formatted(
                    homeDirectory,
                    namespaces.runScript(namespace, "ip netns identify").strip(),
                    Programs.findProgram("chromium")));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    ChromeOptions options = new ChromeOptions().setBinary(launcher.toFile());
    // A pipe crosses namespaces, where a debugging port does not. Namespaces need root, and
    // Chromium refuses to start as root with its sandbox.
    options.addArguments(
        "--remote-debugging-pipe",
        "--no-sandbox",
        "--headless",
        "--disable-gpu",
        "--disable-dev-shm-usage",
        "--window-size=500,900",
        "--use-fake-device-for-media-stream",
        "--use-fake-ui-for-media-stream");
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Programs.findProgram("chromedriver").toFile())
                .withTimeout(Polling.TIMEOUT)
                .build(),
            options);
  }

  void openPage(String url) {
    driver.get(url);
  }

  void waitForText(String expected) {
    Polling.waitUntil(() -> assertThat(readText()).contains(expected));
  }

  /**
   * Holds a button until the page shows {@code expected}. A page ignores a press while it moves.
   */
  void holdUntilText(String selector, String expected) {
    Polling.waitUntil(
        () -> {
          new Actions(driver)
              .clickAndHold(driver.findElement(By.cssSelector(selector)))
              .pause(Duration.ofSeconds(2))
              .release()
              .perform();
          assertThat(readText()).contains(expected);
        });
  }

  private String readText() {
    try {
      return String.valueOf(driver.executeScript("return document.body?.innerText"));
    } catch (WebDriverException duringNavigation) {
      throw new AssertionError(duringNavigation);
    }
  }

  @Override
  public void close() {
    driver.quit();
  }
}
