package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.system.testing.Polling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The handheld makes previews of its camera, and shows those same bytes as another's. */
class PreviewPageTest {
  private static final int GUARD = 1;
  private static final int NEARBY_GUARD = 2;
  private static final String STILL_CANVAS = ".feed canvas + canvas:not([hidden])";

  private volatile long previewAgeMs;

  @Test
  void shouldMakeSmallStillsAndShowOnlyFreshOnesWithALabel(@TempDir Path directory)
      throws IOException, InterruptedException {
    TestMedia media = TestMedia.create(directory, "null");
    try (Browser page = new Browser(Browser.PHONE, media.getBrowserArguments());
        StubNode node = new StubNode(GUARD)) {
      node.startCamera(NEARBY_GUARD);
      node.addEntry(NEARBY_GUARD);
      node.openIn(page);
      byte[] still = capturePreviews(page, node);
      page.click("#alerts [data-slot=watch]");
      page.waitForCondition("!probe.isBlank()");
      assertThat(node.getRequests("watch").get(0)).containsEntry("previews", true);

      ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
      try {
        var unused =
            timer.scheduleAtFixedRate(
                () -> node.sendPreview(NEARBY_GUARD, still, previewAgeMs),
                0,
                200,
                TimeUnit.MILLISECONDS);
        checkStills(page, node);
      } finally {
        timer.shutdownNow();
      }
      page.closePage();
    }
  }

  private static byte[] capturePreviews(Browser page, StubNode node) {
    page.click("#toggle-camera");
    page.waitForText("#live", "LIVE");
    assertThat(node.getRequests("publish").get(0)).containsEntry("previews", true);
    assertThat(node.getPreviews()).isEmpty();
    for (int count = 1; count <= 4; count++) {
      int expectedCount = count;
      node.sendEvent("preview_request");
      Polling.waitUntil(() -> assertThat(node.getPreviews()).hasSize(expectedCount));
    }
    page.click("#toggle-camera");
    assertThat(node.getPreviews()).extracting(Preview::number).containsExactly(0L, 1L, 2L, 3L);
    assertThat(node.getPreviews())
        .allSatisfy(preview -> assertThat(preview.payload()).hasSizeBetween(1200, 2600));
    return node.getPreviews().get(3).payload();
  }

  private void checkStills(Browser page, StubNode node) {
    node.stopCamera(NEARBY_GUARD, "no_airtime");
    page.waitForText("#feed", "Still picture, no video: the radio is overloaded");
    page.waitForText("#feed [data-slot=quality]", "Still");
    assertThat(page.evaluateLong("document.querySelector('" + STILL_CANVAS + "').width"))
        .isGreaterThanOrEqualTo(128);

    previewAgeMs = 1501;
    page.waitForText("#feed", "No picture: the radio is overloaded");
    page.waitForCount(STILL_CANVAS, 0);

    previewAgeMs = 0;
    page.waitForCount(STILL_CANVAS, 1);
    node.resumeCamera(NEARBY_GUARD);
    page.waitForText("#feed [data-slot=quality]", "layer");
    page.waitForCount(STILL_CANVAS, 0);
  }
}
