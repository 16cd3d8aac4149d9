package org.guardmesh.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that call a running node. */
final class NodeClientOptions {
  private static final Pattern NODE_URL =
      Pattern.compile("(https?://[\\w.:\\[\\]-]+)(/[^#]*)?(#.*)?");
  private static final Pattern LOOPBACK_ORIGIN =
      Pattern.compile("(?i)http://(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");
  private static final Pattern LINK_TOKEN = Pattern.compile("[#&]token=([^&]*)");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The node's configuration, which gives its port and token (default: node.conf).")
  private Path configFile = Path.of("node.conf");

  @Option(
      names = "--url",
      paramLabel = "URL",
      description =
          "Instead of --config, a console link such as http://127.0.0.1:8700/#token=TOKEN."
              + " GUARDMESH_TOKEN in the environment can supply the token.")
  private @Nullable String url;

  @Mixin private JsonOption output = new JsonOption();

  JsonOption getOutput() {
    return output;
  }

  ApiClient connect() throws IOException {
    if (url == null) {
      if (Files.notExists(configFile)) {
        throw new InputException(
            configFile + ": no such file; name the node with --config FILE or --url URL");
      }
      return ApiClient.forNode(NodeSettings.read(configFile));
    }
    Matcher urlParts = NODE_URL.matcher(url);
    if (!urlParts.matches()) {
      throw new InputException("--url: expected a link such as http://127.0.0.1:8700/#token=TOKEN");
    }
    if (url.startsWith("http:") && !LOOPBACK_ORIGIN.matcher(urlParts.group(1)).matches()) {
      throw new InputException(
          "--url: plain http would expose the token; expected https, localhost or 127.0.0.1");
    }
    Matcher linkToken = LINK_TOKEN.matcher(url);
    String token = linkToken.find() ? linkToken.group(1) : System.getenv("GUARDMESH_TOKEN");
    if (token == null || !token.matches("[\\w.~-]+")) {
      throw new InputException("--url: append #token=TOKEN, or set GUARDMESH_TOKEN");
    }
    return new ApiClient(urlParts.group(1), token);
  }
}
