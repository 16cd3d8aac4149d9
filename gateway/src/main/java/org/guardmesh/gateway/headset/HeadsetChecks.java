package org.guardmesh.gateway.headset;

import static org.guardmesh.gateway.connector.Checks.runCheck;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.platform.Role;
import org.guardmesh.gateway.connector.Checks;
import org.guardmesh.gateway.connector.NodeChecks;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.doctor.Doctor;
import org.jspecify.annotations.Nullable;

/** The checks of {@code guardmesh doctor --headset}. */
final class HeadsetChecks {
  private HeadsetChecks() {}

  static List<Doctor.Finding> examine(HeadsetSettings settings, NodeSettings node) {
    AudioDevice device = new AudioDevice(settings.audioDevice());
    boolean isPlaying = "playing".equals(findHeadsetState(node));
    return List.of(
        NodeChecks.examineRole("headset", node, Role.GUARD),
        runCheck("talk_key", () -> checkKey(settings.talkKey())),
        runCheck("emergency_key", () -> checkKey(settings.emergencyKey())),
        runCheck(
            "speaker",
            () -> {
              // A sound card admits one process, which is the running headset.
              device.checkName();
              if (!isPlaying) {
                device.openOutput().close();
              }
              return isPlaying ? "the running headset plays" : "the audio device plays";
            }),
        runCheck(
            "microphone",
            () -> {
              device.openInput().close();
              return "the audio device records";
            }),
        runCheck("state_directory", () -> Checks.checkWritable(settings.stateDirectory())));
  }

  private static @Nullable Object findHeadsetState(NodeSettings node) {
    try {
      return ApiClient.forNode(node).get("/status", Map.of()).get("headset");
    } catch (IOException notRunning) {
      return null;
    }
  }

  private static String checkKey(HeadsetSettings.Key key) throws IOException {
    KeyReader.openDevice(key.device()).close();
    KeyReader.checkCapability(key);
    return key.device() + " can send the code " + key.code();
  }
}
