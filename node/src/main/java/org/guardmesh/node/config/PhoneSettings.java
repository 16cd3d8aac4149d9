package org.guardmesh.node.config;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The HTTPS listener for the phone that is this device's display; see docs/operating/phones.md.
 *
 * @param certificateFile the listener's certificate and private key
 * @param pairingFile the hash of the paired phone's token, absent while no phone is paired
 */
public record PhoneSettings(
    String interfaceName, int port, Path certificateFile, Path pairingFile) {
  public static final String CERTIFICATE_FILE = "phone.pem";

  private static final int DEFAULT_PORT = 8743;

  /** Returns null if {@code file} has no {@code phone_interface}. */
  static @Nullable PhoneSettings read(ConfigFile file) {
    String interfaceName = file.findString("phone_interface");
    int port = file.getInt("phone_port", 1, 65_535, DEFAULT_PORT);
    Path certificateFile = file.getPath("phone_certificate", CERTIFICATE_FILE);
    if (interfaceName == null) {
      return null;
    }
    for (String key : List.of("radio_interface", "lan_interface", "uplink_interface")) {
      if (interfaceName.equals(file.findString(key))) {
        throw file.createError("phone_interface", "must differ from " + key + " " + interfaceName);
      }
    }
    return new PhoneSettings(
        interfaceName, port, certificateFile, certificateFile.resolveSibling("phone-pairing"));
  }
}
