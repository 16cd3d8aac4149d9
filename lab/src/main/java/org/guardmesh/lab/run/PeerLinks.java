package org.guardmesh.lab.run;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections between this host's {@link Arbiter} and every other host's. Only the arbiter's
 * thread writes and flushes.
 */
final class PeerLinks implements AutoCloseable {
  /** The longest wait of a message that is not urgent. Packets cost more than bytes do. */
  private static final long BATCH_US = 50_000;

  private static final long HEARTBEAT_PERIOD_US = 1_000_000;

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
  private final AtomicBoolean isConnecting = new AtomicBoolean();
  private final CompletableFuture<Void> connected = new CompletableFuture<>();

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

  /** Queues a message for the next {@link #flush} if it is urgent, and otherwise for a batch. */
  void write(int hostIndex, MessageKind kind, Consumer<ByteBuf> bodyWriter, boolean isUrgent) {
    Link link = linksByHost.get(hostIndex);
    if (link != null) {
      link.write(kind, bodyWriter, isUrgent);
    }
  }

  void writeToAll(MessageKind kind, Consumer<ByteBuf> bodyWriter) {
    links.forEach(link -> link.write(kind, bodyWriter, true));
  }

  void flush() {
    long timeUs = SharedClock.getLocalTimeUs();
    for (Link link : links) {
      if (timeUs >= link.flushDueUs) {
        link.flushDueUs = timeUs + HEARTBEAT_PERIOD_US;
        link.connection.send(MessageKind.HEARTBEAT, body -> {});
      }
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
    long flushDueUs = Long.MIN_VALUE;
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

    void write(MessageKind kind, Consumer<ByteBuf> bodyWriter, boolean isUrgent) {
      connection.write(kind, bodyWriter);
      flushDueUs =
          isUrgent ? Long.MIN_VALUE : Math.min(flushDueUs, SharedClock.getLocalTimeUs() + BATCH_US);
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
