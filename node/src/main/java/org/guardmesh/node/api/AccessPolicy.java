package org.guardmesh.node.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides which requests one listener of the API accepts. */
final class AccessPolicy {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127\\.0\\.0\\.1|\\[::1])(:\\d{1,5})?");

  private final boolean isLoopback;
  private final List<String> origins;
  private final Predicate<String> tokenCheck;

  private AccessPolicy(boolean isLoopback, List<String> origins, Predicate<String> tokenCheck) {
    this.isLoopback = isLoopback;
    this.origins = origins;
    this.tokenCheck = tokenCheck;
  }

  static AccessPolicy forLoopback(String token, List<String> origins) {
    byte[] expected = token.getBytes(StandardCharsets.UTF_8);
    return new AccessPolicy(
        true,
        origins,
        given -> MessageDigest.isEqual(expected, given.getBytes(StandardCharsets.UTF_8)));
  }

  static AccessPolicy forPhone(String origin, Predicate<String> tokenCheck) {
    return new AccessPolicy(false, List.of(origin), tokenCheck);
  }

  /**
   * Rejects another site's page, whether it sends its own origin or rebinds its name to this node.
   */
  void checkOrigin(HttpHeaders headers) throws ApiException {
    String host = headers.get(HttpHeaderNames.HOST, "").toLowerCase(Locale.ROOT);
    if (!(isLoopback && LOOPBACK_HOST.matcher(host).matches())
        && !origins.contains("http://" + host)
        && !origins.contains("https://" + host)) {
      String expected =
          isLoopback ? "localhost or a host of api_origins" : "that of " + origins.get(0);
      throw new ApiException(403, "forbidden_origin", "Host", "Host must be " + expected);
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null
        && !(isLoopback && origin.equals("http://" + host))
        && !origins.contains(origin)) {
      String expected = isLoopback ? "this node or one of api_origins" : origins.get(0);
      throw new ApiException(403, "forbidden_origin", "Origin", "Origin must be " + expected);
    }
  }

  /** Checks the bearer token, or {@code queryToken} if the request has one. */
  void checkToken(HttpHeaders headers, @Nullable String queryToken) throws ApiException {
    String given =
        queryToken != null
            ? queryToken
            : headers.get(HttpHeaderNames.AUTHORIZATION, "").replaceFirst("(?i)^Bearer +", "");
    if (!tokenCheck.test(given)) {
      throw new ApiException(
          401,
          "unauthorized",
          "Authorization",
          "expected the header 'Authorization: Bearer TOKEN', with the token "
              + (isLoopback
                  ? "in the node's api-token file"
                  : "of the last 'guardmesh phone pair'"));
    }
  }
}
