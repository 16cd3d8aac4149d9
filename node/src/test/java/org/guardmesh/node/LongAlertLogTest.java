package org.guardmesh.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node's memory does not follow the size of its alert log. */
@Gate
class LongAlertLogTest {
  private static final int ALERT_COUNT = 100_000;
  private static final String TEXT = "x".repeat(AlertApi.MAX_TEXT_BYTES);

  /** With the JVM's own 70 MB, this heap stays within the documented 128 MB. The log has 82 MB. */
  private static final String HEAP_LIMIT = "-Xmx48m";

  @Test
  void servesEveryAlertOfALogThatIsLargerThanItsHeap(@TempDir Path directory) throws Exception {
    VenueAuthority authority = VenueAuthority.create(new byte[32]);
    authority.enroll(List.of(new Member(1, "Wall", Role.SCREEN, new Position(0, 0), List.of())));
    Files.write(directory.resolve("credentials.bin"), authority.issueCredentials(1).encode());
    Path config =
        Files.writeString(
            directory.resolve("node.conf"),
            "lan_interface = absent0\napi_port = 0\napi_token = " + LocalNodes.TOKEN);
    writeLog(
        Files.createDirectories(directory.resolve("data/store")).resolve("alerts-v1-00000001.log"));

    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                HEAP_LIMIT,
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                NodeMain.class.getName(),
                config.toString())
            .redirectError(directory.resolve("node.log").toFile())
            .start();
    try {
      String readyLine = node.inputReader().readLine();
      assertThat(readyLine).startsWith("ready api_port=");
      try (SocketClient client =
          new SocketClient(Integer.parseInt(readyLine.replaceAll("\\D", "")), LocalNodes.TOKEN)) {
        String cursor = "";
        for (int readCount = 0; readCount < ALERT_COUNT; ) {
          JsonNode page = client.call("read_alerts", "cursor", cursor).get("result");
          assertThat(page.get("alerts")).isNotEmpty();
          for (JsonNode entry : page.get("alerts")) {
            assertThat(entry.get("id").asText()).isEqualTo("2-0000000000000007-" + ++readCount);
            assertThat(entry.get("text").asText()).isEqualTo(TEXT);
          }
          cursor = page.get("cursor").asText();
        }
      }
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  /**
   * Follows docs/reference/log-format.md. Hashes and signatures are zero, since loading verifies
   * neither.
   */
  private static void writeLog(Path file) throws IOException {
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
      for (int index = 1; index <= ALERT_COUNT; index++) {
        WireWriter body = new WireWriter();
        body.writeU8(1);
        body.writeVarint(index);
        body.writeLong(1);
        body.writeVarint(0);
        body.writeU8(0);
        new Signed(2, encodePayload(index), new byte[Signed.SIGNATURE_BYTES]).encode(body);
        WireWriter frame = new WireWriter();
        frame.writeU16(body.getSize());
        frame.writeBytes(body.toByteArray());
        CRC32 checksum = new CRC32();
        checksum.update(frame.toByteArray());
        frame.writeInt((int) checksum.getValue());
        output.write(frame.toByteArray());
      }
    }
  }

  private static byte[] encodePayload(int sequence) {
    WireWriter payload = new WireWriter();
    payload.writeLong(7);
    payload.writeVarint(sequence);
    payload.writeBytes(new byte[sequence == 1 ? 0 : 16]);
    // No heads, the kind alert, no flags, the creation time 0 and a post at the origin.
    payload.writeBytes(new byte[4 + 2 * Integer.BYTES]);
    List.of("", TEXT, "").forEach(payload::writeString);
    return payload.toByteArray();
  }
}
