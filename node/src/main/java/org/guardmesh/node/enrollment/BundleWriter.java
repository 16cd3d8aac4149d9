package org.guardmesh.node.enrollment;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.config.GeoReference;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.storage.SecretFiles;
import org.jspecify.annotations.Nullable;

/**
 * Writes a device's bundle: a directory with its credentials and its node configuration.
 *
 * @param relays the relays' public addresses, each as {@code IPV4:PORT}
 */
public record BundleWriter(
    String radioInterface,
    String lanInterface,
    List<String> relays,
    int uplinkPort,
    @Nullable String mapOrigin,
    @Nullable String phoneInterface) {
  private static final String CONFIG_FILE = "node.conf";
  private static final String CREDENTIALS_FILE = "credentials.bin";

  /** Rejects values that a node would reject in its configuration. */
  public BundleWriter {
    if (mapOrigin != null && GeoReference.parse(mapOrigin) == null) {
      throw new InputException(
          "--map-origin: expected " + GeoReference.SYNTAX + ", found '" + mapOrigin + "'");
    }
    checkInterfaceName("--radio-interface", radioInterface);
    checkInterfaceName("--lan-interface", lanInterface);
    if (radioInterface.equals(lanInterface)) {
      throw new InputException("--lan-interface: must differ from --radio-interface");
    }
    if (phoneInterface != null) {
      checkInterfaceName("--phone-interface", phoneInterface);
      if (phoneInterface.equals(radioInterface)) {
        throw new InputException("--phone-interface: must differ from --radio-interface");
      }
    }
    for (String relay : relays) {
      String[] parts = relay.split(":", -1);
      if (parts.length != 2
          || !NetUtil.isValidIpV4Address(parts[0])
          || !parts[1].matches("[0-9]{1,5}")
          || !isPort(Integer.parseInt(parts[1]))) {
        throw new InputException(
            "--relay: expected an IPv4 address and port such as 192.0.2.1:8702, found '"
                + relay
                + "'");
      }
    }
    if (!isPort(uplinkPort)) {
      throw new InputException("--uplink-port: expected 1 to 65535, found " + uplinkPort);
    }
  }

  /** Returns whether the device of {@code row} would have a network interface. */
  public boolean hasInterface(RosterFile.Row row) {
    return row.hasRadio() || row.member().role() != Role.GUARD || !relays.isEmpty();
  }

  /**
   * Writes the credentials, and the configuration unless there is one, which may have been edited.
   *
   * @return whether an existing configuration that differs was kept
   */
  public boolean write(Path directory, RosterFile.Row row, Credentials credentials)
      throws IOException {
    SecretFiles.createDirectories(directory);
    SecretFiles.replace(directory.resolve(CREDENTIALS_FILE), credentials.encode(), false);
    Path configFile = directory.resolve(CONFIG_FILE);
    byte[] config = formatConfig(row).getBytes(StandardCharsets.UTF_8);
    // A power loss can leave an empty file.
    if (Files.exists(configFile) && Files.size(configFile) > 0) {
      return !Arrays.equals(config, Files.readAllBytes(configFile));
    }
    SecretFiles.replace(configFile, config, false);
    return false;
  }

  private String formatConfig(RosterFile.Row row) {
    Role role = row.member().role();
    List<String> lines = new ArrayList<>();
    lines.add(
        "# Device " + row.member().id() + ". Start it with: guardmesh node --config node.conf");
    lines.add("credentials = " + CREDENTIALS_FILE);
    if (row.hasRadio()) {
      lines.add("radio_interface = " + radioInterface);
    }
    if (role.isWired()) {
      lines.add("lan_interface = " + lanInterface);
    } else if (role == Role.GUARD && !relays.isEmpty()) {
      lines.add("relays = " + String.join(" ", relays));
    }
    if (role == Role.RELAY) {
      lines.add("uplink_port = " + uplinkPort);
    }
    if (role == Role.GUARD && phoneInterface != null) {
      lines.add("phone_interface = " + phoneInterface);
    }
    GeoReference reference = mapOrigin == null ? null : GeoReference.parse(mapOrigin);
    if (role == Role.GUARD && reference != null) {
      lines.add(reference.formatSetting());
    }
    return String.join("\n", lines) + "\n";
  }

  private static void checkInterfaceName(String option, String name) {
    if (!name.matches("[\\w.:-]{1,32}")) {
      throw new InputException(option + ": expected a name such as wlan0, found '" + name + "'");
    }
  }

  private static boolean isPort(int port) {
    return port >= 1 && port <= 65_535;
  }
}
