package org.guardmesh.gateway;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.guardmesh.gateway.camera.CameraConnector;
import org.guardmesh.gateway.camera.CameraSettings;
import org.guardmesh.gateway.connector.Connector;
import org.guardmesh.gateway.headset.HeadsetConnector;
import org.guardmesh.gateway.headset.HeadsetSettings;
import org.guardmesh.gateway.patch.PatchConnector;
import org.guardmesh.gateway.rtsp.RtspConnector;
import org.guardmesh.gateway.rtsp.RtspSettings;
import org.guardmesh.gateway.tak.TakConnector;
import org.guardmesh.gateway.tak.TakSettings;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.doctor.Doctor;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.input.YamlMapping;
import org.guardmesh.node.loop.Log;
import org.jspecify.annotations.Nullable;

/** The connectors of one node, each on its own event loop. */
public final class Gateway implements AutoCloseable {
  private static final long SHUTDOWN_TIMEOUT_S = 5;

  private final NodeSettings node;
  private final Map<String, Connector> connectors;
  private final Map<Connector, EventLoop> runningLoops = new LinkedHashMap<>();
  private @Nullable EventLoopGroup loops;

  /** {@code connectors} has each connector by its name in the log. */
  public Gateway(NodeSettings node, Map<String, Connector> connectors) {
    this.node = node;
    this.connectors = connectors;
  }

  /** Returns the parser of each configuration block, by its key. */
  private static Map<String, Function<YamlMapping, Connector>> createParsers() {
    Map<String, Function<YamlMapping, Connector>> parsers = new TreeMap<>();
    parsers.put("cameras", block -> new CameraConnector(CameraSettings.read(block)));
    parsers.put("rtsp", block -> new RtspConnector(RtspSettings.read(block)));
    parsers.put("radio", PatchConnector::new);
    parsers.put("tak", block -> new TakConnector(TakSettings.read(block)));
    return parsers;
  }

  /** Reads the configuration that docs/operating/gateway.md describes. */
  public static Gateway read(Path file) {
    Gateway gateway = YamlMapping.readSecretFile(file, root -> parse(file, root));
    if (gateway.connectors.isEmpty()) {
      throw new InputException(
          file + ": expected at least one of " + String.join(", ", createParsers().keySet()));
    }
    return gateway;
  }

  private static Gateway parse(Path file, YamlMapping root) {
    Map<String, Connector> connectors = new LinkedHashMap<>();
    createParsers()
        .forEach(
            (key, parser) -> {
              if (root.has(key)) {
                connectors.put(key, root.getMapping(key, parser));
              }
            });
    if (connectors.get("tak") instanceof TakConnector tak
        && connectors.get("rtsp") instanceof RtspConnector rtsp) {
      String login = tak.findVideoLogin();
      if (login != null && !rtsp.isSharedLogin(login)) {
        throw root.createError(
            "tak",
            "every TAK user reads video_url, so it must have the name and password of an rtsp user with 'access: shared'");
      }
    }
    return new Gateway(readNodeSettings(file, root), connectors);
  }

  /** Reads the configuration that docs/operating/headset.md describes. */
  public static Gateway readHeadset(Path file) {
    return YamlMapping.readFile(
        file,
        root -> {
          Connector headset = new HeadsetConnector(HeadsetSettings.read(file, root));
          return new Gateway(readNodeSettings(file, root), Map.of("headset", headset));
        });
  }

  private static NodeSettings readNodeSettings(Path file, YamlMapping root) {
    return NodeSettings.read(
        root.has("node") ? root.getPath("node") : file.resolveSibling("node.conf"));
  }

  public NodeSettings getNodeSettings() {
    return node;
  }

  /** Returns the findings of every connector's checks. */
  public List<Doctor.Finding> examine() {
    List<Doctor.Finding> findings = new ArrayList<>();
    connectors.values().forEach(connector -> findings.addAll(connector.examine(node)));
    return findings;
  }

  /** Starts every connector. The node need not run yet. */
  public synchronized void start() throws IOException {
    loops = new MultiThreadIoEventLoopGroup(connectors.size(), NioIoHandler.newFactory());
    for (Map.Entry<String, Connector> entry : connectors.entrySet()) {
      EventLoop loop = loops.next();
      runningLoops.put(entry.getValue(), loop);
      Future<?> start =
          loop.submit(
                  () -> {
                    entry.getValue().start(loop, node);
                    return true;
                  })
              .awaitUninterruptibly();
      if (start.cause() instanceof IOException cause) {
        throw new IOException(entry.getKey() + ": " + cause.getMessage(), cause);
      }
      var unused = start.syncUninterruptibly();
      Log.info(entry.getKey() + ": started");
    }
  }

  /** Starts every connector, and returns when the process is terminated. */
  public void run() throws IOException {
    try (this) {
      start();
      // Without the halt, the JVM would report the signal as a failure.
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    close();
                    Runtime.getRuntime().halt(0);
                  }));
      System.out.println("ready");
      if (loops != null) {
        var unused = loops.terminationFuture().awaitUninterruptibly();
      }
    }
  }

  @Override
  public synchronized void close() {
    runningLoops.forEach((connector, loop) -> loop.execute(connector::stop));
    runningLoops.clear();
    if (loops != null) {
      loops
          .shutdownGracefully(0, SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS)
          .awaitUninterruptibly(SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS);
    }
  }
}
