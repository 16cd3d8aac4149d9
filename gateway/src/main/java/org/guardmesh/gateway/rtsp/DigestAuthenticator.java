package org.guardmesh.gateway.rtsp;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.gateway.rtsp.RtspSettings.User;
import org.jspecify.annotations.Nullable;

/**
 * Digest authentication (RFC 2069, which RTSP 1.0 names). Each connection has its own nonce, so a
 * recorded response opens no other.
 */
final class DigestAuthenticator {
  static final String REALM = "guardmesh";
  private static final Pattern PARAMETER =
      Pattern.compile("\\b(\\w++)=(?:\"([^\"]*)\"|([^,\\s]*))");

  private final Map<String, User> usersByName;
  private final String nonce = UUID.randomUUID().toString().replace("-", "");

  DigestAuthenticator(Map<String, User> usersByName) {
    this.usersByName = usersByName;
  }

  String formatChallenge() {
    return "Digest realm=\"" + REALM + "\", nonce=\"" + nonce + "\"";
  }

  /** Returns the user whose password the header {@code authorization} proves, if any. */
  @Nullable User findUser(String method, String authorization) {
    Map<String, String> parameters = new HashMap<>();
    for (Matcher matcher = PARAMETER.matcher(authorization); matcher.find(); ) {
      parameters.put(
          matcher.group(1).toLowerCase(Locale.ROOT),
          matcher.group(matcher.group(2) != null ? 2 : 3));
    }
    User user = usersByName.get(parameters.getOrDefault("username", ""));
    if (user == null) {
      return null;
    }
    String expected =
        computeHash(
            computeHash(user.name(), REALM, user.password()),
            nonce,
            computeHash(method, parameters.getOrDefault("uri", "")));
    String response = parameters.getOrDefault("response", "").toLowerCase(Locale.ROOT);
    return MessageDigest.isEqual(
            expected.getBytes(StandardCharsets.UTF_8), response.getBytes(StandardCharsets.UTF_8))
        ? user
        : null;
  }

  private static String computeHash(String... fields) {
    try {
      byte[] text = String.join(":", fields).getBytes(StandardCharsets.UTF_8);
      return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(text));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java platform has MD5", exception);
    }
  }
}
