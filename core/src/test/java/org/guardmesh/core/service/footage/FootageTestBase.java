package org.guardmesh.core.service.footage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;

/**
 * A camera (1) reaches a recorder (4) over guards 2 and 3. A second recorder (5) is off by default.
 */
abstract class FootageTestBase {
  final TestNetwork network = new TestNetwork(1);
  final List<FootageDevice> guards = network.addGuards(3).stream().map(FootageDevice::new).toList();
  final FootageDevice camera = guards.get(0);
  final FootageDevice recorder =
      new FootageDevice(network.addDevice(4, Role.SCREEN, Medium.RADIO, Medium.LAN));
  final FootageDevice secondRecorder =
      new FootageDevice(network.addDevice(5, Role.SCREEN, Medium.LAN));

  @BeforeEach
  void bootChain() {
    setCameraLink(TestNetwork.Link.CLEAN);
    network.connect(guards.get(1).device, guards.get(2).device);
    network.connect(guards.get(2).device, recorder.device);
    guards.forEach(FootageDevice::boot);
    recorder.boot();
    network.runForMs(5000);
  }

  void setCameraLink(TestNetwork.Link link) {
    network.connect(Medium.RADIO, camera.device, guards.get(1).device, link);
  }

  /** Captures 20 frames a second, and returns their hashes. */
  List<Long> captureForS(int durationS) {
    List<Long> hashes = new ArrayList<>();
    while (hashes.size() < 20 * durationS) {
      hashes.add(camera.captureFrame());
      network.runForMs(50);
    }
    return hashes;
  }

  void runUntil(BooleanSupplier condition) {
    for (int count = 0; count < 30_000 && !condition.getAsBoolean(); count++) {
      network.runForMs(10);
    }
    assertThat(condition.getAsBoolean()).isTrue();
  }

  void uploadEverything() {
    setCameraLink(TestNetwork.Link.CLEAN);
    runUntil(() -> camera.measureClipBytes() == 0);
  }

  void assertComplete(FootageDevice archive) {
    assertThat(archive.archivedPayloads)
        .hasSameSizeAs(camera.capturedPayloads)
        .containsAllEntriesOf(camera.capturedPayloads);
  }

  String raiseEmergency() throws RefusedException {
    return camera.node.getAlerts().submitAlert(AlertApi.Draft.ofText("help", true));
  }

  void resolveAlert(String id) throws RefusedException {
    camera
        .node
        .getAlerts()
        .submitAlert(new AlertApi.Draft(AlertApi.Kind.RESOLVE, "", false, "", id, null, 0));
  }

  static byte[] createPhoto() {
    byte[] photo = new byte[FootageService.MAX_PHOTO_BYTES];
    new SplittableRandom(2).nextBytes(photo);
    ByteBuffer.wrap(photo).putInt(0xffd8ffe0);
    return photo;
  }
}
