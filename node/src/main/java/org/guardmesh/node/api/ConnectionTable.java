package org.guardmesh.node.api;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.loop.RateLimitedLog;

/**
 * Bounds the number of connections and their total memory. A new connection may carry an emergency,
 * so it is never refused: the table closes the least useful one instead.
 */
final class ConnectionTable {
  /** WebSockets have their own limit, so that a client without the token cannot displace one. */
  static final int MAX_COUNT_PER_KIND = 128;

  static final long MAX_TOTAL_BYTES = 12 << 20;

  private static final long MAX_UNSENT_BYTES = 4 << 20;

  private static final Comparator<Connection> EVICTION_ORDER =
      Comparator.comparing((Connection connection) -> connection.hasSessionState)
          .thenComparingLong(connection -> connection.lastInputUs);

  private final List<Connection> connections = new ArrayList<>();
  private final RateLimitedLog log = new RateLimitedLog();
  private final LongSupplier clockUs;
  private final Counters<NodeCounter> counters;

  ConnectionTable(LongSupplier clockUs, Counters<NodeCounter> counters) {
    this.clockUs = clockUs;
    this.counters = counters;
  }

  Connection addConnection(Channel channel) {
    freeSlot(false);
    Connection connection = new Connection(channel, clockUs.getAsLong());
    connections.add(connection);
    channel
        .closeFuture()
        .addListener(
            future -> {
              connections.remove(connection);
              connection.deferredRequests.clear();
            });
    return connection;
  }

  void onUpgrade(Connection connection) {
    freeSlot(true);
    connection.isWebSocket = true;
  }

  void onInput(Connection connection) {
    connection.lastInputUs = clockUs.getAsLong();
    checkMemory(connection);
  }

  /** Enforces the memory limits after a change in the buffers of {@code changed}. */
  void checkMemory(Connection changed) {
    if (changed.getBufferedBytes() <= Connection.HIGH_WATER_BYTES) {
      changed.backlogStartUs = Long.MAX_VALUE;
      return;
    }
    changed.backlogStartUs = Math.min(changed.backlogStartUs, clockUs.getAsLong());
    if (changed.getUnsentBytes() > MAX_UNSENT_BYTES) {
      evict(changed, "it has more than " + MAX_UNSENT_BYTES + " unread bytes");
    }
    while (connections.stream().mapToLong(Connection::getBufferedBytes).sum() > MAX_TOTAL_BYTES) {
      evict(
          Collections.min(
              connections, Comparator.comparingLong(connection -> connection.backlogStartUs)),
          "clients hold more than " + MAX_TOTAL_BYTES + " bytes, and its backlog is the oldest");
    }
  }

  private void freeSlot(boolean isWebSocket) {
    List<Connection> candidates =
        connections.stream().filter(connection -> connection.isWebSocket == isWebSocket).toList();
    if (candidates.size() >= MAX_COUNT_PER_KIND) {
      evict(
          Collections.min(candidates, EVICTION_ORDER),
          "it is the least active of " + MAX_COUNT_PER_KIND);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure to close leaves nothing to do.
  private void evict(Connection connection, String cause) {
    if (connections.remove(connection)) {
      counters.increment(NodeCounter.API_CONNECTIONS_DROPPED);
      log.warn("closed an API connection because " + cause);
      connection.channel.close();
    }
  }
}
