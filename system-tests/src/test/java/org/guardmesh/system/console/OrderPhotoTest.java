package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BACKUP;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.EVE;

import com.fasterxml.jackson.databind.JsonNode;
import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import javax.imageio.ImageIO;
import org.guardmesh.lab.report.EventReport;
import org.guardmesh.node.evidence.export.EventAnalysis;
import org.guardmesh.node.evidence.export.EventSummary;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.Test;

/** An order's photo, from the wall to the handhelds and into the evidence. */
class OrderPhotoTest extends VenueTestBase {
  /** An Exif segment whose only tag says to turn the picture a quarter turn clockwise. */
  private static final byte[] ROTATION_SEGMENT =
      HexFormat.of()
          .parseHex(
              "ffe10022457869660000"
                  + "4d4d002a00000008"
                  + "0001011200030000000100060000"
                  + "00000000");

  /** Whether the photo in `SELECTOR` is taller than wide, red at the top and blue below. */
  private static final String IS_UPRIGHT =
      """
      (() => {
        const photo = document.querySelector("SELECTOR canvas");
        if (!photo?.width || !photo.checkVisibility()) return false;
        const context = new OffscreenCanvas(1, 8).getContext("2d");
        context.drawImage(photo, 0, 0, 1, 8);
        const { data } = context.getImageData(0, 0, 1, 8);
        return photo.height > photo.width && data[0] > 150 && data[30] > 150 && data[28] < 100;
      })()""";

  /** Returns a noisy landscape JPEG, red on the left, that a viewer must turn to a portrait. */
  private static byte[] createRotatedJpeg(int widthPx, int heightPx) throws IOException {
    BufferedImage image = new BufferedImage(widthPx, heightPx, BufferedImage.TYPE_INT_RGB);
    int[] pixels = new int[widthPx * heightPx];
    SplittableRandom random = new SplittableRandom(1);
    Arrays.setAll(
        pixels,
        index -> (index % widthPx < widthPx / 2 ? 0xc00000 : 0xc0) | (random.nextInt() & 0x3f3f3f));
    image.setRGB(0, 0, widthPx, heightPx, pixels, 0, widthPx);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ImageIO.write(image, "jpeg", output);
    byte[] jpeg = output.toByteArray();
    return ByteBuffer.allocate(jpeg.length + ROTATION_SEGMENT.length)
        .put(jpeg, 0, 2)
        .put(ROTATION_SEGMENT)
        .put(jpeg, 2, jpeg.length - 2)
        .array();
  }

  private static String encodeSmallPhoto() throws IOException {
    return Base64.getEncoder().encodeToString(createRotatedJpeg(160, 120));
  }

  private static void waitForUprightPhoto(Browser page, String selector) {
    page.waitForCondition(IS_UPRIGHT.replace("SELECTOR", selector));
  }

  private void chooseFile(Browser wall, String name, byte[] contents) throws IOException {
    wall.chooseFile("#order-photo-file", Files.write(directory.resolve(name), contents));
  }

  private List<Path> listPhotoFiles(int deviceId) throws IOException {
    try (Stream<Path> files = Files.walk(venue.nodes.getConfigFile(deviceId).getParent())) {
      return files.filter(file -> file.getFileName().toString().contains("photo")).toList();
    }
  }

  @Test
  void phonePhotoReachesAGuardWhoRepliesAndThenTheEvidence() throws Exception {
    venue.nodes.restartNode(BACKUP, "record = true\nrecord_reserve_mib = 0");
    Browser wall = openConsole(CONTROL);
    byte[] photo = createRotatedJpeg(4032, 3024);
    chooseFile(wall, "cut.jpg", Arrays.copyOf(photo, photo.length / 2));
    wall.waitForText("#order-notice", "No photo attached: cut.jpg is damaged");
    chooseFile(wall, "huge.jpg", new byte[51_000_000]);
    wall.waitForText("#order-notice", "huge.jpg has 51 MB; the limit is 50 MB");
    chooseFile(wall, "child.jpg", photo);
    waitForUprightPhoto(wall, "#order-photo");
    sendOrder(wall, "everyone", "Missing child, red coat");
    wall.waitForText("#orders", "Photo seen by 0 of 5");
    wall.waitForCount("#order-photo", 0);

    Browser handheld = openConsole(EVE);
    waitForUprightPhoto(handheld, "#orders");
    handheld.click("#orders [data-action=confirm]");
    waitForUprightPhoto(handheld, "#photo-orders");
    wall.waitForText("#orders", "Photo seen by 1 of 5");
    handheld.reloadPage();
    waitForUprightPhoto(handheld, "#photo-orders");
    handheld.hold("#photo-orders [data-action=report]");
    wall.waitForText("#orders", "Seen here: Eve in car-park");
    wall.waitForCondition("document.title.includes('Seen here')");
    wall.click("#orders [data-action=sighting]");
    wall.click("#acknowledge");
    handheld.waitForText("#photo-orders", "Seen here: Acknowledged");

    assertThat(listPhotoFiles(ANA)).hasSize(1);
    venue.nodes.stopNode(ANA);
    wall.hold("#orders [data-action=end]");
    handheld.waitForText("#orders", "ORDER ENDED");
    handheld.waitForCount("#stack canvas", 0);
    venue.nodes.startNode(ANA);
    Waits.waitUntil(
        "the handhelds have erased the photo",
        () -> listPhotoFiles(ANA).isEmpty() && listPhotoFiles(EVE).isEmpty());
    assertEvidence(venue.call(CONTROL, "read_alerts").at("/alerts/0"));
  }

  private void assertEvidence(JsonNode order) throws Exception {
    Path recorderData = venue.nodes.getConfigFile(BACKUP).resolveSibling("data");
    Waits.waitUntil(
        "the recorder has the photo",
        () -> venue.call(CONTROL, "get_evidence").at("/footage/clip_count").asInt() == 0);
    EventSummary summary =
        EventAnalysis.summarizeUpdated(recorderData, Long.MIN_VALUE, Long.MAX_VALUE);
    assertThat(summary.photoOrders())
        .singleElement()
        .satisfies(
            summarized -> {
              assertThat(summarized.photo()).isEqualTo(order.get("photo").asText());
              assertThat(summarized.seenCount()).isEqualTo(1);
              assertThat(summarized.endedMs()).isNotNull();
              assertThat(summarized.sightings())
                  .extracting(sighting -> sighting.device().id())
                  .containsExactly(EVE);
            });
    EventReport.publish(summary, ZoneOffset.UTC, directory, new PrintWriter(Writer.nullWriter()));
    assertThat(directory.resolve(EventReport.HTML_FILE_NAME))
        .content()
        .contains("Orders with a photo: 1");

    String jobId =
        venue.call(BACKUP, "start_export", "alert_id", order.get("id").asText()).get("id").asText();
    Waits.waitUntil(
        "the export has finished",
        () ->
            venue.call(BACKUP, "get_export", "id", jobId).get("state").asText().equals("finished"));
    try (ZipFile zip =
        new ZipFile(venue.call(BACKUP, "get_export", "id", jobId).get("file").asText())) {
      assertThat(zip.stream().map(ZipEntry::getName))
          .anyMatch(name -> name.endsWith("-photo-6.jpg"));
      ZipEntry timeline =
          zip.stream()
              .filter(entry -> entry.getName().endsWith("timeline.csv"))
              .findFirst()
              .orElseThrow();
      assertThat(zip.getInputStream(timeline))
          .asString(StandardCharsets.UTF_8)
          .contains("seen_here", "5 Eve");
    }
  }

  @Test
  void operatorForwardsAReportsPhotoAndAStillOfATile() throws Exception {
    String subject =
        venue.call(ANA, "add_photo", "jpeg", encodeSmallPhoto()).get("subject").asText();
    venue.submit(ANA, "type", "suspicious", "subject", subject);
    Browser wall = openConsole(CONTROL);
    wall.click("#incidents [data-action=select]");
    waitForUprightPhoto(wall, "#photo");
    wall.click("#forward-photo");
    waitForUprightPhoto(wall, "#order-photo");
    sendOrder(wall, "everyone", "Stop this person");
    waitForUprightPhoto(openConsole(EVE), "#orders");

    venue.raiseEmergency(ANA, "Fight");
    wall.click(selectTile(ANA) + " [data-slot=still]");
    wall.waitForText("#order-notice", "No photo attached: the tile has no picture");
    try (SocketClient unusedCamera = venue.startCamera(ANA)) {
      wall.click(selectTile(ANA) + "[data-state=live] [data-slot=still]");
      wall.waitForCondition(
          """
          (() => {
            const still = document.querySelector("#order-photo canvas");
            if (still.width <= still.height) return false;
            const { data } = still.getContext("2d").getImageData(0, 0, still.width, still.height);
            return new Set(data).size > 100;
          })()""");
    }
  }

  @Test
  void smallPhoneShowsTheWholePhotoBesideAnEmergencyAndAForm() throws Exception {
    String isWhole =
        """
        (() => {
          const canvas = document.querySelector("SELECTOR canvas");
          const { x, top, bottom, width, height } = canvas.getBoundingClientRect();
          const hits = [top + 2, bottom - 2].map((y) => document.elementFromPoint(x + width / 2, y));
          return height > MIN_HEIGHT && hits.every((hit) => hit === canvas);
        })()""";
    Browser handheld = openConsole(ANA);
    handheld.setViewport(new Browser.Viewport(360, 640));
    handheld.evaluate("document.getElementById('content').prepend(document.createElement('form'))");
    venue.raiseEmergency(ZoneVenue.BEN, "Fight");
    handheld.waitForCount("#nearby li", 1);
    String photo =
        venue.call(CONTROL, "add_order_photo", "jpeg", encodeSmallPhoto()).get("photo").asText();
    venue.submit(CONTROL, "kind", "order", "subject", "north", "text", "Find her", "photo", photo);
    waitForUprightPhoto(handheld, "#orders");
    handheld.waitForCondition(isWhole.replace("SELECTOR", "#orders").replace("MIN_HEIGHT", "150"));

    handheld.click("#orders [data-action=confirm]");
    handheld.click("#photo-orders [data-action=enlarge]");

    handheld.waitForCondition(
        isWhole.replace("SELECTOR", "#photo-orders").replace("MIN_HEIGHT", "240"));
    handheld.waitUntilUncovered("#photo-orders [data-action=report]");
  }

  @Test
  void guardWhoAnswersBeforeThePhotoArrivesIsNotCountedUntilTheySeeIt() throws Exception {
    Browser handheld =
        openConsole(
            ANA,
            """
            const send = WebSocket.prototype.send;
            WebSocket.prototype.send = function (message) {
              if (!/get_order_photo/.test(message)) return send.call(this, message);
              window.releasePhoto = () => send.call(this, message);
            };""");
    String photo =
        venue.call(CONTROL, "add_order_photo", "jpeg", encodeSmallPhoto()).get("photo").asText();
    venue.submit(CONTROL, "kind", "order", "subject", "north", "text", "Find her", "photo", photo);
    handheld.waitForText("#orders", "The photo has not arrived yet");
    handheld.click("#orders [data-action=confirm]");
    handheld.waitForText("#photo-orders", "The photo has not arrived yet");
    handheld.waitForText("#alerts", "Not confirmed");

    handheld.evaluate("releasePhoto()");
    waitForUprightPhoto(handheld, "#orders");
    handheld.click("#orders [data-action=confirm]");

    handheld.waitForText("#alerts", "Confirmed to command");
  }
}
