package org.guardmesh.node.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.StringJoiner;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.storage.DataDirectory;
import org.jspecify.annotations.Nullable;

/** Calls a running node's HTTP API. */
public final class ApiClient {
  private static final int TIMEOUT_MS = 15_000;

  private final String origin;
  private final String token;

  /** {@code origin} is a scheme, host and port, such as {@code http://127.0.0.1:8700}. */
  public ApiClient(String origin, String token) {
    this.origin = origin;
    this.token = token;
  }

  /** Returns a client of the node that runs, or last ran, with {@code settings}. */
  public static ApiClient forNode(NodeSettings settings) throws IOException {
    Path directory = settings.dataDirectory();
    String token =
        settings.api().token() != null
            ? settings.api().token()
            : DataDirectory.findToken(directory);
    int port =
        settings.api().port() != 0 ? settings.api().port() : DataDirectory.findApiPort(directory);
    if (token == null || port == 0) {
      throw new IOException("no node has started in " + directory + "; run 'guardmesh node' first");
    }
    return new ApiClient("http://127.0.0.1:" + port, token);
  }

  /** Returns the link that opens the node's console. */
  public String getConsoleUrl() {
    return origin + "/#token=" + token;
  }

  /** Returns the URI of the node's WebSocket, with the token. */
  public URI getSocketUri() {
    return URI.create(origin.replaceFirst("^http", "ws") + "/api/v1/socket?token=" + token);
  }

  /** Sends a GET to {@code path} under /api/v1, with {@code parameters} as its query. */
  public Map<String, Object> get(String path, Map<String, String> parameters) throws IOException {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    parameters.forEach(
        (name, value) -> query.add(name + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8)));
    return send(path + query, null);
  }

  /** Sends a POST to {@code path} under /api/v1. */
  public Map<String, Object> post(String path, Map<String, ?> body) throws IOException {
    return send(path, Json.encode(body));
  }

  private Map<String, Object> send(String path, byte @Nullable [] body) throws IOException {
    // The token must not travel through a proxy that the environment configures.
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create(origin + "/api/v1" + path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MS);
    connection.setReadTimeout(TIMEOUT_MS);
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    Map<String, Object> response;
    try {
      if (body != null) {
        connection.setDoOutput(true);
        connection.setRequestProperty("Content-Type", "application/json");
        connection.getOutputStream().write(body);
      }
      try (InputStream input =
          connection.getResponseCode() < 400
              ? connection.getInputStream()
              : connection.getErrorStream()) {
        response = Json.decode(input == null ? new byte[0] : input.readAllBytes());
      }
    } catch (IOException exception) {
      throw new IOException(
          "no guardmesh node answers at " + origin + ": " + exception.getMessage(), exception);
    }
    if (response.get("error") instanceof Map<?, ?> error) {
      throw new IOException(error.get("reason") + ": " + error.get("message"));
    }
    return response;
  }
}
