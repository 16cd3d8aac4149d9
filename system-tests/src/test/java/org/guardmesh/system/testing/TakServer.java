package org.guardmesh.system.testing;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLServerSocket;
import org.guardmesh.node.testing.SocketClient;

/**
 * A TLS server on loopback that requires a client certificate, and has node-cot parse each event.
 * Its directory has {@code server.pem}, {@code client.p12} and the untrusted {@code other.p12}.
 */
public final class TakServer implements AutoCloseable {
  public static final String KEYSTORE_PASSWORD = "atakatak";

  private static final Path PARSER_DIRECTORY = Path.of("../tools/cot");

  private final SSLServerSocket listener;
  private final Process parser;
  private final BufferedWriter parserInput;
  private final BufferedReader parserOutput;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final List<String> lines = new CopyOnWriteArrayList<>();
  private final List<JsonNode> features = new ArrayList<>();

  public TakServer(Path directory) throws Exception {
    assumeTrue(
        Files.exists(PARSER_DIRECTORY.resolve("node_modules"))
            || "true".equals(System.getenv("CI")),
        "run npm ci in tools/cot");
    for (String name : List.of("server", "client", "other")) {
      String prefix = directory.resolve(name).toString();
      Programs.runProgram(
          "openssl",
          "req",
          "-x509",
          "-newkey",
          "ec",
          "-pkeyopt",
          "ec_paramgen_curve:P-256",
          "-nodes",
          "-subj",
          "/CN=tak" + name,
          "-keyout",
          prefix + ".key",
          "-out",
          prefix + ".pem");
      Programs.runProgram(
          "openssl",
          "pkcs12",
          "-export",
          "-inkey",
          prefix + ".key",
          "-in",
          prefix + ".pem",
          "-passout",
          "pass:" + KEYSTORE_PASSWORD,
          "-out",
          prefix + ".p12");
    }
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forServer(
                    directory.resolve("server.pem").toFile(),
                    directory.resolve("server.key").toFile())
                .trustManager(directory.resolve("client.pem").toFile())
                .build();
    listener =
        (SSLServerSocket)
            tls.context()
                .getServerSocketFactory()
                .createServerSocket(0, 8, InetAddress.getLoopbackAddress());
    listener.setNeedClientAuth(true);
    parser =
        new ProcessBuilder(
                Programs.findProgram("node").toString(),
                PARSER_DIRECTORY.resolve("parse-events.js").toString())
            .redirectErrorStream(true)
            .start();
    parserInput = parser.outputWriter(StandardCharsets.UTF_8);
    parserOutput = parser.inputReader(StandardCharsets.UTF_8);
    new Thread(this::serveClients).start();
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  /** Returns the events as they arrived. */
  public List<String> getLines() {
    return lines;
  }

  /** Returns every event as GeoJSON, and throws if node-cot has refused one. */
  public List<JsonNode> listFeatures() throws IOException {
    while (features.size() < lines.size()) {
      parserInput.append(lines.get(features.size())).append('\n').flush();
      features.add(SocketClient.JSON.readTree(parserOutput.readLine()));
    }
    return features;
  }

  public void closeConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void serveClients() {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        sockets.add(socket);
        BufferedReader reader =
            new BufferedReader(
                new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
          lines.add(line);
        }
      } catch (IOException exception) {
        System.out.println("a TAK connection ended: " + exception.getMessage());
      }
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    closeConnections();
    parser.destroyForcibly().onExit().join();
  }
}
