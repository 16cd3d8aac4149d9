package org.guardmesh.node.enrollment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.client.ApiClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Publishes a revocation of several updates to a server that replies as a node does. */
final class UpdatePublisherTest {
  private final VenueAuthority authority = VenueAuthority.create(new byte[32]);
  private final Map<String, Object> status =
      new HashMap<>(Map.of("id", 1, "key_epoch", 0, "neighbor_count", 1));
  private final List<Map<String, Object>> requests = new CopyOnWriteArrayList<>();

  @BeforeEach
  void revokeDevices() {
    List<Integer> ids = IntStream.rangeClosed(1, 12).mapToObj(id -> 1000 * id).toList();
    authority.enroll(
        ids.stream()
            .map(id -> new Member(id, "Guard", Role.GUARD, new Position(0, 0), List.of()))
            .toList());
    status.put("venue", authority.getRoster().getVenueId());
    status.put("roster_version", authority.getRoster().getVersion());
    status.put("roster_digest", authority.getRoster().getDigest());
    authority.revoke(ids);
  }

  @Test
  void publishesThroughANodeOfRelease050() throws IOException {
    status.remove("roster_digest");

    publishUpdates(Map.of("roster_version", 1));

    assertThat(requests)
        .hasSizeGreaterThan(2)
        .allSatisfy(request -> assertThat(request).containsOnlyKeys("update"));
  }

  @Test
  void waitsForTheDiskOnlyAfterTheWholeKeyChange() {
    assertThatThrownBy(() -> publishUpdates(Map.of("roster_version", 1, "durable", false)))
        .hasMessageContaining("cannot write the updates to its disk");

    assertThat(requests.remove(requests.size() - 1)).containsEntry("sync", true);
    assertThat(requests)
        .hasSizeGreaterThan(1)
        .allSatisfy(request -> assertThat(request).containsEntry("sync", false));
  }

  private void publishUpdates(Map<String, ?> reply) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          boolean isPost = exchange.getRequestMethod().equals("POST");
          if (isPost) {
            requests.add(Json.decode(exchange.getRequestBody().readAllBytes()));
          }
          byte[] body = Json.encode(isPost ? reply : status);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    try {
      String origin = "http://127.0.0.1:" + server.getAddress().getPort();
      new UpdatePublisher(authority, new ApiClient(origin, "token")).publishUpdates();
    } finally {
      server.stop(0);
    }
  }
}
