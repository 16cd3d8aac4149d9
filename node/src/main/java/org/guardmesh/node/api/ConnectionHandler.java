package org.guardmesh.node.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.timeout.ReadTimeoutException;
import java.io.IOException;
import org.guardmesh.node.loop.Log;

/**
 * What the HTTP and WebSocket handlers share: the limits on memory and reads, and failure handling.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
abstract class ConnectionHandler<M> extends SimpleChannelInboundHandler<M> {
  /** Bounds the heap that a parsed request takes, for each byte of its text. */
  private static final int PARSED_SIZE_FACTOR = 24;

  final Connection connection;
  final Channel channel;
  final ApiServer.Services services;

  ConnectionHandler(Class<M> messageType, Connection connection, ApiServer.Services services) {
    super(messageType);
    this.connection = connection;
    this.channel = connection.channel;
    this.services = services;
  }

  /** Queues {@code message}, and disconnects clients that have stopped reading. */
  final void write(Object message) {
    channel.write(message);
    services.connections().checkMemory(connection);
  }

  /** Passes a request of {@code byteCount} bytes, whose reply may be large, to the scheduler. */
  final void scheduleRead(int byteCount, Runnable request) {
    services
        .reads()
        .submit(
            connection,
            (long) PARSED_SIZE_FACTOR * byteCount,
            () -> {
              try {
                request.run();
                channel.flush();
              } catch (RuntimeException defect) {
                channel.pipeline().fireExceptionCaught(defect);
              }
            });
    services.connections().checkMemory(connection);
  }

  @Override
  public final boolean acceptInboundMessage(Object message) throws Exception {
    // A decoder can still hold messages of a connection that has just been evicted.
    return channel.isActive() && super.acceptInboundMessage(message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    services.connections().onInput(connection);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      // This event fires within a flush, where another flush would be ignored.
      channel
          .eventLoop()
          .execute(
              () -> {
                services.connections().checkMemory(connection);
                services.reads().resume(connection);
              });
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    boolean isClientFault =
        cause instanceof IOException
            || cause instanceof DecoderException
            || cause instanceof ReadTimeoutException
            || cause instanceof PrematureChannelClosureException;
    if (!isClientFault) {
      Log.error("an API request failed; closing its connection", cause);
    }
    context.close();
  }
}
