package org.guardmesh.node.api;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import java.util.ArrayDeque;

/** One client's connection, and the memory that it holds in the node. */
final class Connection {
  /**
   * A connection with more unsent bytes than this gets no reply to a read, and no alert backlog.
   */
  static final int HIGH_WATER_BYTES = 64 * 1024;

  final Channel channel;

  /** The requests that {@link ReadScheduler} has deferred. */
  final ArrayDeque<Runnable> deferredRequests = new ArrayDeque<>();

  long deferredBytes;
  boolean isWebSocket;

  /** Whether the client has subscribed, watched, published or talked. */
  boolean hasSessionState;

  /** Whether an HTTP request is unanswered, so that pipelined ones must wait. */
  boolean isResponsePending;

  long lastInputUs;

  /** When the connection's buffers last grew past {@link #HIGH_WATER_BYTES}, if they still are. */
  long backlogStartUs = Long.MAX_VALUE;

  /** Its own allocator measures a connection's partly received messages. */
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);

  Connection(Channel channel, long nowUs) {
    this.channel = channel;
    lastInputUs = nowUs;
    channel
        .config()
        .setAllocator(allocator)
        .setWriteBufferWaterMark(new WriteBufferWaterMark(HIGH_WATER_BYTES / 2, HIGH_WATER_BYTES));
  }

  long getUnsentBytes() {
    if (!channel.isActive()) {
      return 0;
    }
    return channel.isWritable()
        ? HIGH_WATER_BYTES - channel.bytesBeforeUnwritable()
        : HIGH_WATER_BYTES / 2 + channel.bytesBeforeWritable();
  }

  long getBufferedBytes() {
    return getUnsentBytes()
        + deferredBytes
        + allocator.metric().usedDirectMemory()
        + allocator.metric().usedHeapMemory();
  }
}
