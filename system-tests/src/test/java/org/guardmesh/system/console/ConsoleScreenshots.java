package org.guardmesh.system.console;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes screenshots to {@code system-tests/target/screenshots}. It runs only when it is named. */
class ConsoleScreenshots {
  private static final Path OUTPUT_DIRECTORY = Path.of("target/screenshots");

  @Test
  void captureWall() throws Exception {
    Files.createDirectories(OUTPUT_DIRECTORY);
    try (StubNode node = new StubNode(StubNode.SCREEN_ID);
        Browser wall = new Browser(Browser.WALL, List.of())) {
      node.shedEnhancementLayers();
      new MatchNight(node).addHistory();
      node.openIn(wall);
      wall.waitForCount(".feed[data-state=live]", MatchNight.CAMERAS.size());
      wall.type("#operator", "Okafor");
      wall.click(".feed[data-source='1310'] [data-slot=pin]");
      wall.click("#emergencies [data-action=select]");
      wall.waitForCount("#nearest li", 10);
      wall.waitForCount(".feed.pinned", 1);
      wall.waitForText("#escalation", "not acknowledged");
      wall.waitForCount(".feed[data-state=live]", MatchNight.CAMERAS.size());
      wall.saveScreenshot(OUTPUT_DIRECTORY.resolve("wall.png"));
      wall.setViewport(Browser.LAPTOP);
      wall.saveScreenshot(OUTPUT_DIRECTORY.resolve("wall-laptop.png"));
      for (String panel : List.of("map", "roll-call", "orders")) {
        wall.click("#enlarge-" + panel);
        wall.waitForHold();
        wall.saveScreenshot(OUTPUT_DIRECTORY.resolve("wall-" + panel + ".png"));
      }
      wall.click("#enlarge-orders");
      wall.setViewport(Browser.PHONE);
      wall.saveScreenshot(OUTPUT_DIRECTORY.resolve("wall-phone.png"));
    }
  }

  /** Also prints the time from a click to the next frame, which no test asserts. */
  @Test
  void captureCrush() throws Exception {
    Files.createDirectories(OUTPUT_DIRECTORY);
    try (StubNode node = new StubNode(StubNode.SCREEN_ID);
        Browser wall = new Browser(Browser.LAPTOP, List.of())) {
      new MatchNight(node).addCrush();
      node.openIn(wall);
      wall.waitForCount("#emergencies li", 4);
      wall.waitForCount(".feed[data-state=live]", 12);
      wall.evaluate(
          """
          void (window.clickTimesMs = [], addEventListener('click', event =>
            requestAnimationFrame(() => setTimeout(() =>
              clickTimesMs.push(Math.round(performance.now() - event.timeStamp))))))""");
      printClickTimes(wall);
      wall.type("#operator", "Okafor");
      wall.click("#own-incident");
      wall.click("#dispatch-nearest");
      wall.hold("#send-order");
      wall.click("#emergencies li:last-child [data-action=acknowledge]");
      wall.type("#incident-text", "Barrier is down, medics called\n");
      wall.waitForCount("#notes li", 1);
      wall.evaluate("document.querySelector('#detail-body').scrollTop = 0");
      wall.waitForCount(".feed[data-state=live]", 12);
      wall.saveScreenshot(OUTPUT_DIRECTORY.resolve("wall-incident.png"));
      wall.setViewport(new Browser.Viewport(1280, 720));
      wall.click("#enlarge-detail");
      wall.saveScreenshot(OUTPUT_DIRECTORY.resolve("wall-incident-enlarged.png"));
      wall.click("#enlarge-detail");
      wall.click("#roll-call [data-action=manage]");
      wall.saveScreenshot(OUTPUT_DIRECTORY.resolve("wall-guard.png"));
    }
  }

  private static void printClickTimes(Browser wall) {
    for (int index = 0; index < 20; index++) {
      wall.tap("#emergencies li:nth-child(%d) [data-action=select]".formatted(index % 4 + 1));
    }
    Object timesMs = wall.evaluate("clickTimesMs.sort((a, b) => a - b)");
    int liveCount = wall.getTexts(".feed[data-state=live]").size();
    System.out.println("Click to frame with " + liveCount + " live feeds, ms: " + timesMs);
  }

  @Test
  void captureResponder() throws Exception {
    Files.createDirectories(OUTPUT_DIRECTORY);
    try (StubNode node = new StubNode(1309);
        Browser handheld = new Browser(Browser.PHONE, List.of())) {
      String alertId = node.addEntry(1310, "emergency", true, "text", "Two men fighting at gate B");
      node.addEntry(1311, "emergency", true);
      String text = "Go to guard-1310 in zone-22. Emergency.";
      node.addEntry(
          StubNode.SCREEN_ID, "kind", "order", "type", alertId, "subject", "@1309", "text", text);
      node.openIn(handheld);
      handheld.waitForHold();
      handheld.waitForHold();
      handheld.saveScreenshot(OUTPUT_DIRECTORY.resolve("handheld-dispatch.png"));
      handheld.click("#orders [data-action=confirm]");
      handheld.waitForCount("#responses li", 1);
      handheld.saveScreenshot(OUTPUT_DIRECTORY.resolve("handheld-responding.png"));
      IncidentTest.simulateFall(handheld);
      handheld.saveScreenshot(OUTPUT_DIRECTORY.resolve("handheld-man-down.png"));
    }
  }

  @Test
  void captureHandheld(@TempDir Path directory) throws Exception {
    Files.createDirectories(OUTPUT_DIRECTORY);
    TestMedia media = TestMedia.create(directory, "null");
    try (StubNode node = new StubNode(1309);
        Browser handheld = new Browser(Browser.PHONE, media.getBrowserArguments())) {
      node.addEntry(1312, "type", "crowd", "text", "Queue is backing up at the turnstiles");
      node.startCamera(1310);
      node.addEntry(1310, "type", "fight", "emergency", true, "text", "Two men fighting at gate B");
      node.openIn(handheld);
      handheld.click("#nearby button");
      handheld.waitForText("#feed", "All layers");
      handheld.saveScreenshot(OUTPUT_DIRECTORY.resolve("handheld-watching.png"));
      handheld.click("#close-feed");

      handheld.press("#emergency");
      handheld.waitForText("#live", "LIVE");
      handheld.release();
      node.sendEvent("talk_granted", "talkgroup", node.getRequests("talk").get(0).get("talkgroup"));
      node.addEntry(
          StubNode.SCREEN_ID,
          "kind",
          "acknowledge",
          "subject",
          StubNode.formatId(1309, 2),
          "text",
          "Okafor");
      handheld.waitForText("#alerts", "Acknowledged");
      handheld.waitForText("#live", "Mic open");
      handheld.saveScreenshot(OUTPUT_DIRECTORY.resolve("handheld-emergency.png"));

      node.setStatusField("command_reachable", false);
      String text = "Evacuate now. Use the nearest exit.";
      node.addEntry(StubNode.SCREEN_ID, "kind", "order", "subject", "all", "text", text);
      handheld.waitForText("#link-status", "not reachable");
      handheld.saveScreenshot(OUTPUT_DIRECTORY.resolve("handheld-order.png"));
      handheld.click("#orders button");

      handheld.setViewport(new Browser.Viewport(320, 568));
      handheld.click("#toggle-report");
      handheld.saveScreenshot(OUTPUT_DIRECTORY.resolve("handheld-small.png"));
      handheld.setViewport(new Browser.Viewport(780, 390));
      node.setRunning(false);
      handheld.click("#report [value=medical]");
      handheld.waitForText("#unsent", "Medical");
      handheld.saveScreenshot(OUTPUT_DIRECTORY.resolve("handheld-landscape.png"));
    }
  }
}
