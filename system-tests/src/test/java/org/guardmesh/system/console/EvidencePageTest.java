package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.evidence.export.ExportManifest;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.MediaSource;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Guards 1 to 3 are three, two and one radio hops from screens 4 and 5. */
class EvidencePageTest {
  private static final int RECORDER = 4;
  private static final int OTHER_SCREEN = 5;

  /** Chooses a PNG of red noise, which is too large until the page scales it down. */
  private static final String CHOOSE_PHOTO =
      """
      (async () => {
        const image = new ImageData(1200, 900);
        image.data.forEach((_, index) => (image.data[index] = index % 4 === 1 ? Math.random() * 120 : index % 4 === 2 ? 0 : 255));
        const canvas = new OffscreenCanvas(image.width, image.height);
        canvas.getContext("2d").putImageData(image, 0, 0);
        const transfer = new DataTransfer();
        transfer.items.add(new File([IS_IMAGE ? await canvas.convertToBlob() : "text"], "photo.png"));
        const input = document.getElementById("photo-file");
        input.files = transfer.files;
        return input.dispatchEvent(new Event("change"));
      })()""";

  private static final String IS_PHOTO_RED =
      """
      (() => {
        const context = new OffscreenCanvas(1, 1).getContext("2d");
        context.drawImage(document.querySelector("#photo canvas"), 0, 0, 1, 1);
        const [red, , blue] = context.getImageData(0, 0, 1, 1).data;
        return red > 180 && blue < 80;
      })()""";

  @TempDir Path directory;
  private final List<Executable> cleanups = new ArrayList<>();
  private LocalNodes nodes;

  private void startNodes(String recorderSettings) throws IOException {
    List<Member> members =
        IntStream.rangeClosed(1, OTHER_SCREEN)
            .mapToObj(
                id ->
                    new Member(
                        id,
                        "Device " + id,
                        id < RECORDER ? Role.GUARD : Role.SCREEN,
                        new Position(40 * Math.min(id, RECORDER), 0),
                        List.of("north")))
            .toList();
    nodes =
        new LocalNodes(
            directory,
            members,
            id ->
                "radio_interface = radio\n"
                    + (id < RECORDER ? "" : "lan_interface = lan\n")
                    + (id == RECORDER ? recorderSettings : ""));
    cleanups.add(nodes::close);
  }

  private Browser openConsole(int deviceId) throws IOException {
    Browser browser = new Browser(deviceId < RECORDER ? Browser.PHONE : Browser.LAPTOP, List.of());
    cleanups.add(0, browser::close);
    browser.openConsole(nodes.getPort(deviceId), LocalNodes.TOKEN);
    return browser;
  }

  @AfterEach
  void closeBrowsersAndNodes() {
    Assertions.assertAll(cleanups);
  }

  @Test
  void wallWarnsUnlessSomebodyRecords() throws Exception {
    startNodes("");
    Browser wall = openConsole(OTHER_SCREEN);
    wall.waitForText("#recorder-status", "NO KNOWN RECORDING: no recorder heard");

    nodes.restartNode(RECORDER, "record = true");
    wall.waitForText("#recorder-status", "Recording: Device 4");

    nodes.restartNode(RECORDER, "record_reserve_mib = 2000000000");
    wall.waitForText("#recorder-status", "NOT RECORDING: Device 4 (disk full)");
    nodes.stopNode(RECORDER);
    wall.waitForText("#recorder-status", "NO KNOWN RECORDING: Device 4 (not heard)");
  }

  @Test
  @Gate
  void photoReachesGuardsAndWallsAndIsInTheWallsExport() throws Exception {
    startNodes("record = true\nrecord_reserve_mib = 0");
    Browser sender = openConsole(1);
    sender.click("#toggle-report");
    sender.evaluate(CHOOSE_PHOTO.replace("IS_IMAGE", "false"));
    sender.waitForText("#photo-notice", "No photo attached");
    sender.evaluate(CHOOSE_PHOTO.replace("IS_IMAGE", "true"));
    sender.waitForText("#photo-notice", "Photo attached");
    sender.type("#report-text", "Lost child");
    sender.click("#report [value=medical]");

    Browser guard = openConsole(3);
    guard.click("#alerts [data-action=photo]");
    guard.waitForText("#photo", "Photo by Device 1");
    guard.waitForCondition(IS_PHOTO_RED);
    SocketClient source = nodes.connect(1);
    Waits.waitUntil(
        "the recorder has signed for the photo",
        () -> source.call("get_evidence").at("/result/footage/clip_count").asInt() == 0);

    Browser wall = openConsole(OTHER_SCREEN);
    wall.click("#incidents [data-action=select]");
    wall.waitForCondition(IS_PHOTO_RED);
    wall.waitForText("#export:disabled", "Export on Device 4");

    wall.openConsole(nodes.getPort(RECORDER), LocalNodes.TOKEN);
    wall.setDownloadDirectory(directory);
    wall.click("#incidents [data-action=select]");
    wall.waitForCondition(IS_PHOTO_RED);
    wall.click("#export");
    wall.waitForText("#export-outcome", "Photos: 1. Gaps: 0.");
    Path zip =
        directory.resolve(
            "incident-" + source.call("read_alerts").at("/result/alerts/0/id").asText() + ".zip");
    Waits.waitUntil("the download is complete", () -> zip.toFile().length() > 0);
    ExportManifest.Verification verification = ExportManifest.verifyExport(zip);
    assertThat(verification.problems()).isEmpty();
    assertThat(verification.fileCount()).isEqualTo(3);
    assertThat(wall.getTexts("#export-outcome").get(0)).doesNotContain("may hold");

    nodes.stopNode(1);
    wall.click("#export");
    wall.waitForText("#export-outcome", "A guard may hold footage");
  }

  @Test
  void handheldShowsItsFootageUntilItIsUploaded() throws Exception {
    startNodes("");
    Browser handheld = openConsole(3);
    try (SocketClient client = nodes.connect(3);
        MediaSource unusedCamera = MediaSource.startCamera(client, 8000)) {
      handheld.waitForText("#footage-status", "MB of footage on this device awaits upload");
    }

    nodes.restartNode(RECORDER, "record = true\nrecord_reserve_mib = 0");

    handheld.waitForCount("#footage-status", 0);
  }
}
