package org.guardmesh.node.config;

import java.nio.file.Path;
import java.util.Locale;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.footage.FootageService;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;

/** A node's configuration file; docs/operating/deployment.md describes the keys. */
public record NodeSettings(
    Path credentialsFile,
    Path dataDirectory,
    Path updatesDirectory,
    int retentionHours,
    long footageCapacityBytes,
    @Nullable Path batteryFile,
    ApiSettings api,
    InterfaceSettings interfaces,
    RtpSettings rtp,
    @Nullable RecorderSettings recorder,
    @Nullable EmulatorSettings emulator) {

  public static NodeSettings read(Path path) {
    ConfigFile file = new ConfigFile(path);
    Path dataDirectory = file.getPath("data_directory", "data");
    Path credentialsFile = file.getPath("credentials", "credentials.bin");
    NodeSettings settings =
        new NodeSettings(
            credentialsFile,
            dataDirectory,
            file.getPath("updates_directory", "updates"),
            file.getInt("retention_hours", 1, 30 * 24, 24),
            (long) file.getInt("footage_max_mib", 16, 8192, FootageService.DEFAULT_CAPACITY_MIB)
                << 20,
            file.has("battery_file") ? file.getPath("battery_file", "") : null,
            ApiSettings.read(file),
            InterfaceSettings.read(file),
            RtpSettings.read(file),
            RecorderSettings.read(file, dataDirectory, credentialsFile),
            EmulatorSettings.read(file));
    file.rejectUnknownKeys();
    if (settings.emulator() == null && settings.interfaces().getMedia().isEmpty()) {
      throw file.createError(
          "radio_interface", "is required, unless lan_interface, relays or uplink_port is set");
    }
    return settings;
  }

  /** Returns the directory that replaces {@link #updatesDirectory} if that is not writable. */
  public Path getFallbackUpdatesDirectory() {
    return credentialsFile.resolveSibling("updates");
  }

  /** Rejects settings that the enrolled {@code member} may not have. */
  public void checkMember(Member member) {
    if (member.isObserver() && recorder != null) {
      throw new InputException(
          credentialsFile + " is enrolled as an observer, which may not set record");
    }
    if (member.isObserver() && interfaces.radioInterface() != null) {
      throw new InputException(
          credentialsFile + " is enrolled as an observer, which may not set radio_interface");
    }
    checkRole(member.role());
  }

  /** Rejects settings that belong to another role than the enrolled {@code role}. */
  public void checkRole(Role role) {
    String enrollment =
        credentialsFile + " is enrolled as a " + role.name().toLowerCase(Locale.ROOT);
    String prefix = enrollment + ", but only a ";
    if (role != Role.RELAY && interfaces.uplinkPort() != 0) {
      throw new InputException(prefix + "relay may set uplink_port");
    }
    if (role != Role.SCREEN && recorder != null) {
      throw new InputException(prefix + "screen may set record");
    }
    if (role != Role.GUARD && !interfaces.relays().isEmpty()) {
      throw new InputException(prefix + "guard may set relays");
    }
    if (emulator == null && role.isFixedRadio() && interfaces.radioInterface() == null) {
      throw new InputException(enrollment + ", so radio_interface is required");
    }
    if (emulator == null && role == Role.WIRED_RADIO && interfaces.lanInterface() == null) {
      throw new InputException(enrollment + ", so lan_interface is required");
    }
  }
}
