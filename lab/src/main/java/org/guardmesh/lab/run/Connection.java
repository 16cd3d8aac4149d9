package org.guardmesh.lab.run;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of the TCP stream between two parts of a run. A message is a 32-bit length, a kind and a
 * body. Any thread may write; messages collect in one buffer until {@link #flush}.
 */
final class Connection extends ByteToMessageDecoder {
  private static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final MessageKind[] KINDS = MessageKind.values();

  /**
   * A peer on another host sends at least one message a second, so this much silence is its death.
   */
  private static final int READ_TIMEOUT_S = 5;

  /** Receives a connection's input on its event loop. */
  interface Listener {
    /** Handles one message. {@code body} is valid only during the call. */
    void onMessage(MessageKind kind, ByteBuf body) throws IOException;

    void onClose(@Nullable Throwable cause);
  }

  private final Channel channel;
  private final Listener listener;

  /** Reused, because the pooled allocator makes new chunks for a thread that is no event loop. */
  private final ByteBuf pending = Unpooled.buffer(1 << 12);

  private @Nullable Throwable failure;

  Connection(Channel channel, Listener listener) {
    this.channel = channel;
    this.listener = listener;
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(1 << 17));
  }

  /** Makes a silent peer count as closed. */
  void enableTimeout() {
    channel.pipeline().addFirst(new ReadTimeoutHandler(READ_TIMEOUT_S));
  }

  synchronized void write(MessageKind kind, Consumer<ByteBuf> bodyWriter) {
    if (!channel.isOpen()) {
      return;
    }
    int start = pending.writerIndex();
    pending.writeInt(0).writeByte(kind.ordinal());
    bodyWriter.accept(pending);
    pending.setInt(start, pending.writerIndex() - start - Integer.BYTES);
  }

  void send(MessageKind kind, Consumer<ByteBuf> bodyWriter) {
    write(kind, bodyWriter);
    flush();
  }

  /** Sends the collected messages. Only the event loop takes the buffer, which keeps the order. */
  void flush() {
    if (channel.eventLoop().inEventLoop()) {
      ByteBuf messages = takePending();
      if (messages != null) {
        var unused = channel.writeAndFlush(messages, channel.voidPromise());
      }
    } else if (hasPending() && channel.isOpen()) {
      channel.eventLoop().execute(this::flush);
    }
  }

  /** Sends {@link MessageKind#ABORT}, on which the peer closes the connection. */
  void abort(String reason) {
    send(MessageKind.ABORT, body -> ByteBufUtil.writeUtf8(body, reason));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws IOException {
    while (input.readableBytes() > Integer.BYTES) {
      int length = input.getInt(input.readerIndex());
      if (length < 1 || length > MAX_MESSAGE_BYTES) {
        input.skipBytes(input.readableBytes());
        throw new IOException("the peer is no guardmesh run: message length " + length);
      }
      if (input.readableBytes() < Integer.BYTES + length) {
        return;
      }
      MessageKind kind = KINDS[input.skipBytes(Integer.BYTES).readByte()];
      listener.onMessage(kind, input.readSlice(length - 1));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    listener.onClose(failure);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failure = cause;
    var unused = context.close();
  }

  private synchronized boolean hasPending() {
    return pending.isReadable();
  }

  private synchronized @Nullable ByteBuf takePending() {
    if (!pending.isReadable()) {
      return null;
    }
    ByteBuf messages = channel.alloc().ioBuffer(pending.readableBytes()).writeBytes(pending);
    pending.clear();
    return messages;
  }
}
