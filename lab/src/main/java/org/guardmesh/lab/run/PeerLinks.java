package org.guardmesh.lab.run;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.guardmesh.core.platform.TokenBucket;
import org.jspecify.annotations.Nullable;

/**
 * The connections between this host's {@link Arbiter} and every other host's. Only the arbiter's
 * thread writes and flushes.
 */
final class PeerLinks implements AutoCloseable {
  private static final long HEARTBEAT_PERIOD_S = 1;

  /**
   * The limit on this host's writes. Above it, a link's messages share a write, where they would
   * otherwise queue as packets in the hosts' network. See journal/design/crisis-on-processes.md.
   */
  private static final int MAX_WRITES_PER_SECOND =
      Integer.getInteger("guardmesh.max_writes_per_second", 4_000);

  private static final int MAX_WRITE_BURST = 64;

  /** Receives the other hosts' input on one event loop. */
  interface Listener {
    void onMessage(MessageKind kind, ByteBuf body) throws IOException;

    void onPeerLost(int hostIndex);
  }

  private final RunPlan plan;
  private final Listener listener;
  private final EventLoop loop = Threads.createRealTimeEventLoop("peers");
  private final Map<Integer, Link> linksByHost = new ConcurrentHashMap<>();
  private final List<Link> links = new CopyOnWriteArrayList<>();
  private final TokenBucket writeTokens = new TokenBucket(MAX_WRITES_PER_SECOND, MAX_WRITE_BURST);
  private final long startUs = SharedClock.getLocalTimeUs();

  /** The links that wait for a token, the oldest first. */
  private final Set<Link> dueLinks = new LinkedHashSet<>();

  private final AtomicBoolean isConnecting = new AtomicBoolean();
  private final CompletableFuture<Void> connected = new CompletableFuture<>();
  private long lastFlushUs = startUs;

  /** Listens for the hosts that follow this one in the list of hosts. */
  PeerLinks(RunPlan plan, Listener listener) throws IOException {
    this.plan = plan;
    this.listener = listener;
    int localIndex = plan.hosts().localIndex();
    if (localIndex < plan.hosts().names().size() - 1) {
      try {
        Sockets.listen(
            loop, plan.hosts().resolveArbiter(localIndex), channel -> new Link(channel).connection);
      } catch (IOException failure) {
        close();
        throw failure;
      }
    }
    // On the event loop, so that a host whose model is overloaded does not count as lost.
    var unused =
        loop.scheduleAtFixedRate(
            () -> links.forEach(link -> link.connection.send(MessageKind.HEARTBEAT, body -> {})),
            HEARTBEAT_PERIOD_S,
            HEARTBEAT_PERIOD_S,
            TimeUnit.SECONDS);
    completeIfConnected();
  }

  /**
   * Connects to the hosts that precede this one, which must be listening. The result completes when
   * the links to all hosts are up. A repeated call returns the same result.
   */
  CompletableFuture<Void> connect() {
    if (!isConnecting.getAndSet(true)) {
      try {
        for (int hostIndex = 0; hostIndex < plan.hosts().localIndex(); hostIndex++) {
          connectHost(hostIndex);
        }
      } catch (IOException failure) {
        connected.completeExceptionally(failure);
      }
    }
    return connected;
  }

  /**
   * Queues a message for a {@link #flush} within {@code maxWaitUs}. Packets cost more than bytes.
   */
  void write(int hostIndex, MessageKind kind, Consumer<ByteBuf> bodyWriter, long maxWaitUs) {
    Link link = linksByHost.get(hostIndex);
    if (link != null) {
      link.write(kind, bodyWriter, maxWaitUs);
    }
  }

  void writeToAll(MessageKind kind, Consumer<ByteBuf> bodyWriter) {
    links.forEach(link -> link.write(kind, bodyWriter, 0));
  }

  void flush() {
    lastFlushUs = SharedClock.getLocalTimeUs();
    for (Link link : links) {
      if (lastFlushUs >= link.flushDueUs) {
        dueLinks.add(link);
      }
    }
    Iterator<Link> oldestFirst = dueLinks.iterator();
    while (oldestFirst.hasNext() && writeTokens.tryTake(1, lastFlushUs - startUs)) {
      Link link = oldestFirst.next();
      oldestFirst.remove();
      link.flushDueUs = Long.MAX_VALUE;
      link.connection.flush();
    }
  }

  @Override
  public void close() {
    Threads.stopEventLoop(loop);
  }

  private void connectHost(int hostIndex) throws IOException {
    ChannelFuture attempt = Sockets.connect(loop, plan.hosts().resolveArbiter(hostIndex));
    attempt.addListener(
        unused -> {
          if (!attempt.isSuccess()) {
            connected.completeExceptionally(
                new IOException(
                    "cannot reach host "
                        + plan.hosts().names().get(hostIndex)
                        + ": "
                        + attempt.cause().getMessage()));
            return;
          }
          Link link = new Link(attempt.channel());
          attempt.channel().pipeline().addLast(link.connection);
          link.connection.send(
              MessageKind.JOIN,
              body -> body.writeInt(plan.hosts().localIndex()).writeInt(plan.fingerprint()));
          link.register(hostIndex);
        });
  }

  private void completeIfConnected() {
    if (links.size() == plan.hosts().names().size() - 1) {
      connected.complete(null);
    }
  }

  /** The connection to one host. */
  private final class Link implements Connection.Listener {
    final Connection connection;
    long flushDueUs = Long.MAX_VALUE;
    private @Nullable Integer hostIndex;

    Link(Channel channel) {
      connection = new Connection(channel, this);
    }

    void register(int index) {
      if (linksByHost.putIfAbsent(index, this) == null) {
        hostIndex = index;
        links.add(this);
        connection.enableTimeout();
        completeIfConnected();
      }
    }

    void write(MessageKind kind, Consumer<ByteBuf> bodyWriter, long maxWaitUs) {
      connection.write(kind, bodyWriter);
      flushDueUs = Math.min(flushDueUs, lastFlushUs + maxWaitUs);
    }

    @Override
    public void onMessage(MessageKind kind, ByteBuf body) throws IOException {
      if (hostIndex == null) {
        if (kind != MessageKind.JOIN || body.getInt(Integer.BYTES) != plan.fingerprint()) {
          throw new IOException("the peer belongs to another run");
        }
        register(body.readInt());
      } else if (kind != MessageKind.HEARTBEAT) {
        listener.onMessage(kind, body);
      }
    }

    @Override
    public void onClose(@Nullable Throwable cause) {
      if (hostIndex != null) {
        listener.onPeerLost(hostIndex);
      }
    }
  }
}
