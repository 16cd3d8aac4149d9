package org.guardmesh.node.loop;

import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.nio.NioSelectableChannelIoHandle;
import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.util.function.UnaryOperator;

/** Reads a channel's datagrams on the event loop. It owns the channel. */
public final class ChannelReader {
  /** Reads and handles one datagram, or returns false if none is waiting. */
  public interface DatagramSource {
    boolean readDatagram() throws IOException;
  }

  /** Bounds one batch, so that a flooded socket cannot starve timers and the other sockets. */
  private static final int MAX_DATAGRAMS_PER_BATCH = 64;

  private final SelectableChannel channel;
  private final EventLoop loop;
  private final Runnable readTask = this::readBatch;
  private DatagramSource source;
  private final IoRegistration registration;

  public ChannelReader(EventLoop loop, SelectableChannel channel, DatagramSource source)
      throws IOException {
    this.channel = channel.configureBlocking(false);
    this.source = source;
    this.loop = loop;
    NioSelectableChannelIoHandle<SelectableChannel> handle =
        new NioSelectableChannelIoHandle<>(channel) {
          @Override
          protected void handle(SelectableChannel readyChannel, SelectionKey key) {
            loop.runBatchedReads();
            loop.runFailFast(readTask);
          }
        };
    registration = loop.getNettyLoop().register(handle).syncUninterruptibly().getNow();
    registration.submit(NioIoOps.READ);
  }

  /**
   * Stops this channel from waking the loop. It is then read whenever the loop runs, before any
   * other channel, through the source that {@code decorator} returns.
   */
  public void startBatching(UnaryOperator<DatagramSource> decorator) {
    source = decorator.apply(source);
    registration.submit(NioIoOps.NONE);
    loop.batchedReads.add(readTask);
  }

  private void readBatch() {
    try {
      for (int count = 0; count < MAX_DATAGRAMS_PER_BATCH && channel.isOpen(); count++) {
        if (!source.readDatagram()) {
          return;
        }
      }
    } catch (IOException exception) {
      Log.warn("cannot read a socket: " + exception.getMessage());
    }
  }

  public void close() {
    loop.batchedReads.remove(readTask);
    registration.cancel();
    try {
      channel.close();
    } catch (IOException exception) {
      Log.warn("cannot close a socket: " + exception.getMessage());
    }
  }
}
