package org.guardmesh.gateway.headset;

import static org.guardmesh.gateway.connector.Checks.runCheck;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.doctor.Doctor;
import org.guardmesh.node.input.CredentialsFile;
import org.jspecify.annotations.Nullable;

/** The checks of {@code guardmesh doctor --headset}. */
final class HeadsetChecks {
  private HeadsetChecks() {}

  static List<Doctor.Finding> examine(HeadsetSettings settings, NodeSettings node) {
    AudioDevice device = new AudioDevice(settings.audioDevice());
    boolean isPlaying = "playing".equals(findHeadsetState(node));
    return List.of(
        runCheck(
            "headset", () -> checkRole(node) + (isPlaying ? "; it plays" : "; it does not play")),
        runCheck("talk_key", () -> checkKey(settings.talkKey())),
        runCheck("emergency_key", () -> checkKey(settings.emergencyKey())),
        runCheck(
            "speaker",
            () -> {
              // A sound card admits one process, which is the running headset.
              if (!isPlaying) {
                device.openOutput().close();
              }
              return "the audio device plays";
            }),
        runCheck(
            "microphone",
            () -> {
              device.openInput().close();
              return "the audio device records";
            }),
        runCheck("state_directory", () -> checkDirectory(settings.stateDirectory())));
  }

  private static @Nullable Object findHeadsetState(NodeSettings node) {
    try {
      return ApiClient.forNode(node).get("/status", Map.of()).get("headset");
    } catch (IOException notRunning) {
      return null;
    }
  }

  private static String checkRole(NodeSettings node) throws IOException {
    Role role = CredentialsFile.read(node.credentialsFile()).getMember().role();
    if (role != Role.GUARD) {
      throw new IOException(
          "the device's role is " + role.name().toLowerCase(Locale.ROOT) + "; expected guard");
    }
    return "the device is a guard's";
  }

  private static String checkKey(HeadsetSettings.Key key) throws IOException {
    KeyReader.openDevice(key.device()).close();
    return key.device() + " opens";
  }

  private static String checkDirectory(Path directory) throws IOException {
    Path existing = Files.exists(directory) ? directory : directory.toAbsolutePath().getParent();
    Files.delete(Files.createTempFile(existing, "doctor", null));
    return directory + " is writable";
  }
}
