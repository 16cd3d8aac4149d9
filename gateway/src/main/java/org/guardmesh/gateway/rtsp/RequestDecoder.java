package org.guardmesh.gateway.rtsp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.rtsp.RtspDecoder;
import java.util.List;

/** Decodes requests, and skips the RTCP packets between them (RFC 2326, section 10.12). */
final class RequestDecoder extends RtspDecoder {
  static final int INTERLEAVED_MARKER = '$';
  static final int INTERLEAVED_HEADER_BYTES = 4;

  private boolean isInRequest;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    int start = input.readerIndex();
    if (isInRequest || (input.isReadable() && Character.isLetter(input.getByte(start)))) {
      super.decode(context, input, output);
      isInRequest = output.isEmpty() || !(output.get(output.size() - 1) instanceof LastHttpContent);
    } else if (input.isReadable() && input.getByte(start) != INTERLEAVED_MARKER) {
      input.skipBytes(1);
    } else if (input.readableBytes() >= INTERLEAVED_HEADER_BYTES) {
      int length = INTERLEAVED_HEADER_BYTES + input.getUnsignedShort(start + 2);
      input.skipBytes(input.readableBytes() >= length ? length : 0);
    }
  }
}
