package org.guardmesh.gateway.tak;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Collections;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import org.guardmesh.gateway.connector.Addresses;
import org.guardmesh.node.input.YamlMapping;
import org.jspecify.annotations.Nullable;

/**
 * The {@code tak} block; see docs/operating/sharing.md.
 *
 * @param serverName the name that the server's certificate must have
 * @param videoUrl can have a password, so it must reach no log
 */
public record TakSettings(
    InetSocketAddress server, String serverName, SslContext tls, @Nullable URI videoUrl) {
  public static TakSettings read(YamlMapping block) {
    InetSocketAddress server = Addresses.readHostAndPort(block, "server");
    return new TakSettings(
        server,
        block.getString("server_name", server.getHostString()).strip(),
        readTlsContext(block),
        block.has("video_url") ? readVideoUrl(block) : null);
  }

  String formatServer() {
    return server.getHostString() + ":" + server.getPort();
  }

  private static SslContext readTlsContext(YamlMapping block) {
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    if (block.has("ca_certificate")) {
      try {
        builder.trustManager(getReadableFile(block, "ca_certificate").toFile());
      } catch (IllegalArgumentException exception) {
        throw block.createValueError("ca_certificate", "a file of PEM certificates");
      }
    }
    try {
      return builder.keyManager(readClientKey(block)).build();
    } catch (SSLException exception) {
      throw block.createError("client_keystore", "TLS cannot use it: " + exception.getMessage());
    }
  }

  private static Path getReadableFile(YamlMapping block, String key) {
    Path file = block.getPath(key);
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw block.createError(key, "cannot read " + file);
    }
    return file;
  }

  private static KeyManagerFactory readClientKey(YamlMapping block) {
    Path file = getReadableFile(block, "client_keystore");
    char[] password = block.getString("keystore_password").toCharArray();
    try (InputStream input = Files.newInputStream(file)) {
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(input, password);
      for (String alias : Collections.list(store.aliases())) {
        if (store.isKeyEntry(alias)) {
          KeyManagerFactory factory =
              KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
          factory.init(store, password);
          return factory;
        }
      }
      throw block.createError("client_keystore", file + " has no private key");
    } catch (IOException | GeneralSecurityException exception) {
      throw block.createError(
          "client_keystore",
          "expected a PKCS #12 file that keystore_password opens: " + exception.getMessage());
    }
  }

  private static URI readVideoUrl(YamlMapping block) {
    String expected = "expected rtsp://[USER:PASSWORD@]HOST:PORT, without a path";
    try {
      URI url = new URI(block.getString("video_url").strip().replaceFirst("/$", ""));
      if (!"rtsp".equals(url.getScheme())
          || url.getPort() < 1
          || !url.toString().equals("rtsp://" + url.getRawAuthority())) {
        throw block.createError("video_url", expected);
      }
      return url;
    } catch (URISyntaxException exception) {
      throw block.createError("video_url", expected);
    }
  }
}
