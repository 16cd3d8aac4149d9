package org.guardmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Gate
class LargeAndPipelinedRepliesTest {
  @TempDir Path directory;

  @Test
  void replyThatWaitsForTheDiskKeepsItsPositionInAPipeline() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory);
        Socket socket =
            new Socket(InetAddress.getLoopbackAddress(), nodes.getPort(LocalNodes.SCREEN_ID))) {
      socket.setSoTimeout((int) Waits.TIMEOUT.toMillis());
      String pin = formatRequest("keep-alive", "{\"source\": 1, \"pinned\": true}");
      String requests = pin + pin + formatRequest("close", "{}");

      socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 200", "HTTP/1.1 400");
    }
  }

  @Test
  void pageOfAlertsEndsBeforeItOutgrowsTheConnectionsBuffer() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory)) {
      SocketClient screen = nodes.connect(LocalNodes.SCREEN_ID);
      String lastId = "";
      for (int index = 0; index < 1000; index++) {
        lastId =
            screen
                .call("submit_alert", "text", "Door" + "\0".repeat(696))
                .at("/result/id")
                .asText();
      }
      String id = lastId;
      Waits.waitUntil(
          "the alerts are stored",
          () ->
              screen
                  .call("get_alert_status", "id", id)
                  .at("/result/status")
                  .asText()
                  .matches("saved|delivered"));

      JsonNode first = screen.call("read_alerts", "limit", 1000).get("result");
      JsonNode second =
          screen
              .call("read_alerts", "limit", 1000, "cursor", first.get("cursor").asText())
              .get("result");

      assertThat(first.get("current").asBoolean()).isFalse();
      assertThat(first.get("alerts").size() + second.get("alerts").size()).isEqualTo(1000);
    }
  }

  private static String formatRequest(String connectionHeader, String body) {
    return "POST /api/v1/pin HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nConnection: %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(LocalNodes.TOKEN, connectionHeader, body.length(), body);
  }
}
