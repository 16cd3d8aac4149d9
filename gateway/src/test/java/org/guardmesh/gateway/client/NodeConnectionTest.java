package org.guardmesh.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("real-time")
@Tag("gate")
class NodeConnectionTest implements NodeConnection.Listener {
  private final List<String> states = new CopyOnWriteArrayList<>();

  @Override
  public void onConnected() {
    states.add("connected");
  }

  @Override
  public void onDisconnected() {
    states.add("disconnected");
  }

  @Test
  void followsANodeToItsNewPortAndClock(@TempDir Path directory) throws Exception {
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (LocalNodes nodes = new LocalNodes(directory)) {
      EventLoop loop = loops.next();
      NodeConnection connection =
          new NodeConnection(loop, NodeSettings.read(nodes.getConfigFile(1)), "test", this);
      loop.execute(connection::open);
      Waits.waitUntil("it connects", () -> states.size() == 1);

      nodes.restartNode(1, "");
      Waits.waitUntil("it reconnects", () -> states.size() == 3);

      assertThat(states).containsExactly("connected", "disconnected", "connected");
      DeviceClock clock = connection.getClock();
      long lowerUs = loop.submit(() -> clock.getLowerBoundUs(DeviceClock.getLocalTimeUs())).get();
      CompletableFuture<JsonNode> reply = new CompletableFuture<>();
      loop.execute(() -> connection.call("get_clock", Map.of(), reply::complete));
      long timeUs = reply.get(60, TimeUnit.SECONDS).at("/result/time_us").asLong();
      long upperUs = loop.submit(() -> clock.getUpperBoundUs(DeviceClock.getLocalTimeUs())).get();
      assertThat(timeUs).isBetween(lowerUs, upperUs);
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
