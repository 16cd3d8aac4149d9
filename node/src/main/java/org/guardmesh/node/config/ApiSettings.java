package org.guardmesh.node.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The local API's settings.
 *
 * @param port the loopback TCP port, or 0 for any free one
 * @param token the configured token, or null for the one in the data directory
 * @param origins the web origins, other than the node's own, that may call the API
 * @param phone the HTTPS listener, or null if the API is on loopback only
 */
public record ApiSettings(
    int port,
    @Nullable String token,
    List<String> origins,
    MapSettings map,
    @Nullable PhoneSettings phone) {
  public static final int DEFAULT_PORT = 8700;

  static ApiSettings read(ConfigFile file) {
    String token = file.findString("api_token");
    if (token != null && !token.matches("[\\w.~-]{16,256}")) {
      throw file.createError("api_token", "must have 16 to 256 letters, digits or . _ ~ -");
    }
    List<String> origins = file.getList("api_origins");
    for (String origin : origins) {
      if (!origin.matches("https?://[a-z0-9.-]+(:\\d+)?")) {
        throw file.createError(
            "api_origins",
            "must list lower-case origins such as https://wall.example, not " + origin);
      }
    }
    return new ApiSettings(
        file.getInt("api_port", 0, 65_535, DEFAULT_PORT),
        token,
        origins,
        MapSettings.read(file),
        PhoneSettings.read(file));
  }
}
