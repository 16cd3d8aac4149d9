package org.guardmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Gate
class ConnectionLimitsTest {
  private final List<Socket> sockets = new ArrayList<>();
  private LocalNodes nodes;
  private SocketClient page;
  private int port;

  @BeforeEach
  void startNodes(@TempDir Path directory) throws Exception {
    nodes = new LocalNodes(directory);
    port = nodes.getPort(LocalNodes.SCREEN_ID);
    page = nodes.connect(LocalNodes.SCREEN_ID);
    page.call("listen");
  }

  @AfterEach
  void stopNodes() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    nodes.close();
  }

  @Test
  void idleConnectionsBlockNeitherEmergencyNorHealthNorOpenPage() throws Exception {
    for (int count = 0; count < ConnectionTable.MAX_COUNT_PER_KIND + 10; count++) {
      openWebSocket();
      openSocket();
    }

    SocketClient button = nodes.connect(LocalNodes.SCREEN_ID);
    assertThat(button.call("submit_alert", "emergency", true).has("result")).isTrue();
    URI health = URI.create("http://127.0.0.1:" + port + "/health");
    assertThat(((HttpURLConnection) health.toURL().openConnection()).getContentType())
        .isEqualTo("application/json");
    assertThat(getCounter("api_connections_dropped")).isGreaterThanOrEqualTo(20);
  }

  @Test
  void stalledReadersShareOneMemoryLimit() throws Exception {
    int replyBytes = page.call("get_counters").toString().length();
    byte[] request = "{\"op\": \"get_counters\", \"call\": 1}".getBytes(StandardCharsets.UTF_8);
    int requestCount = 3_000_000 / replyBytes;
    ByteBuffer requests = ByteBuffer.allocate(requestCount * (6 + request.length));
    while (requests.hasRemaining()) {
      requests.put((byte) 0x81).put((byte) (0x80 | request.length)).putInt(0).put(request);
    }

    for (int count = 0; count < 120; count++) {
      openWebSocket().getOutputStream().write(requests.array());
    }

    Waits.waitUntil(
        "stalled clients are evicted", () -> getCounter("api_connections_dropped") > 30);
    assertThat(page.call("read_alerts").has("result")).isTrue();
  }

  @Test
  void partialMessagesCountAgainstTheMemoryLimit() throws Exception {
    int partBytes = 200_000;
    byte[] part =
        ByteBuffer.allocate(partBytes).put((byte) 0x82).put((byte) 0xff).putLong(partBytes).array();

    for (int count = 0; count < 100; count++) {
      openWebSocket().getOutputStream().write(part);
    }

    long expectedCount = 100 - ConnectionTable.MAX_TOTAL_BYTES / partBytes;
    Waits.waitUntil(
        "the excess is evicted", () -> getCounter("api_connections_dropped") >= expectedCount);
  }

  @Test
  void emergencyOvertakesUnreadRepliesWhichAllArriveLater() throws Exception {
    SocketClient stalled = nodes.connect(LocalNodes.SCREEN_ID);
    stalled.setReading(false);
    for (int call = 0; call < 1_000; call++) {
      stalled.sendText("{\"op\": \"get_counters\", \"call\": " + call + "}");
    }
    stalled.sendText("{\"op\": \"submit_alert\", \"emergency\": true}");

    Waits.waitUntil(
        "the emergency is stored", () -> !page.call("read_alerts").at("/result/alerts").isEmpty());
    stalled.setReading(true);
    for (int call = 0; call < 1_000; call++) {
      assertThat(stalled.takeMessage(message -> message.has("call")).get("call").asInt())
          .isEqualTo(call);
    }
  }

  @Test
  void largeKeyframesDoNotMakeViewerSlow() throws Exception {
    SocketClient camera = nodes.connect(LocalNodes.SCREEN_ID);
    camera.call("publish", "codec", "vp8");
    page.call("watch", "source", LocalNodes.SCREEN_ID);

    for (int number = 0; number < 60; number++) {
      boolean isKeyframe = number % 3 == 0;
      camera.sendBinary(
          MediaFrames.encodeVideo(
              0,
              new VideoFrame(
                  number,
                  0,
                  isKeyframe ? VideoFrame.NO_REFERENCE : number - 1,
                  camera.getDeviceTimeUs(),
                  new byte[isKeyframe ? 250_000 : 2_000])));
      if (number % 3 == 2) {
        int expectedCount = number + 1;
        Waits.waitUntil("every frame arrives", () -> page.getVideoFrames().size() == expectedCount);
      }
    }

    assertThat(getCounter("client_video_dropped_slow_reader")).isZero();
  }

  @Test
  void oversizedKeyframeIsExplainedToPublisherAndViewer() throws Exception {
    page.call("publish", "codec", "vp8");

    page.sendBinary(
        MediaFrames.encodeVideo(
            0,
            new VideoFrame(
                0,
                0,
                VideoFrame.NO_REFERENCE,
                page.getDeviceTimeUs(),
                new byte[VideoFrame.MAX_PAYLOAD_BYTES + 1_000])));

    assertThat(page.takeMessage(message -> message.has("error")).at("/error/reason").asText())
        .isEqualTo("too_large");
    assertThat(page.call("get_status").at("/result/publishing").asBoolean()).isTrue();
    SocketClient viewer = nodes.connect(1);
    viewer.call("watch", "source", LocalNodes.SCREEN_ID);
    assertThat(viewer.takeEvent("video_refused").get("reason").asText())
        .isEqualTo("frame_too_large");
  }

  private long getCounter(String name) throws Exception {
    return page.call("get_counters").at("/result/counters/" + name).asLong();
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(NetUtil.LOCALHOST4, port));
    return socket;
  }

  /** Opens a WebSocket that reads nothing after the handshake's status line. */
  private Socket openWebSocket() throws IOException {
    Socket socket = openSocket();
    String request =
        String.join(
            "\r\n",
            "GET /api/v1/socket?token=" + LocalNodes.TOKEN + " HTTP/1.1",
            "Host: localhost",
            "Connection: Upgrade",
            "Upgrade: websocket",
            "Sec-WebSocket-Version: 13",
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
            "\r\n");
    socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
    assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 101");
    return socket;
  }
}
