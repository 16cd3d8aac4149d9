package org.guardmesh.gateway.headset;

import java.nio.file.Path;
import org.guardmesh.node.input.YamlMapping;
import org.jspecify.annotations.Nullable;

/**
 * The headset's configuration.
 *
 * @param audioDevice a part of the sound card's name, or null for ALSA's default device
 */
public record HeadsetSettings(
    Key talkKey, Key emergencyKey, @Nullable String audioDevice, Path stateDirectory) {
  /** KEY_MAX of linux/input-event-codes.h. */
  private static final int MAX_KEY_CODE = 0x2ff;

  /** The key {@code code} of the evdev file {@code device}. */
  public record Key(Path device, int code) {}

  /** Reads {@code root}, which is the top-level mapping of {@code file}. */
  public static HeadsetSettings read(Path file, YamlMapping root) {
    Key talkKey = root.getMapping("talk_key", HeadsetSettings::readKey);
    Key emergencyKey = root.getMapping("emergency_key", HeadsetSettings::readKey);
    if (talkKey.equals(emergencyKey)) {
      throw root.createError("emergency_key", "must differ from talk_key");
    }
    return new HeadsetSettings(
        talkKey,
        emergencyKey,
        root.has("audio_device") ? root.getString("audio_device") : null,
        root.has("state_directory")
            ? root.getPath("state_directory")
            : file.resolveSibling("headset-state"));
  }

  private static Key readKey(YamlMapping key) {
    if (!key.getString("code").matches("\\d+")) {
      throw key.createValueError("code", "the key's decimal number, as evtest prints it");
    }
    return new Key(key.getPath("device").normalize(), key.getInt("code", 1, MAX_KEY_CODE));
  }
}
