package org.guardmesh.core.routing;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The message inside a flood or a routed packet. Forwarders copy {@code body}, so a node without a
 * handler carries the message unchanged.
 *
 * @param message the decoded body, or null if its type is not registered
 */
record Payload(int code, byte[] body, @Nullable Message message) {
  /**
   * Encodes {@code message}.
   *
   * @throws IllegalArgumentException if its body exceeds {@code maxBytes}
   */
  static Payload create(Message message, int maxBytes) {
    WireWriter writer = new WireWriter();
    message.encode(writer);
    int code = message.getType().code();
    if (writer.getSize() > maxBytes) {
      throw new IllegalArgumentException(
          "message type " + code + " has " + writer.getSize() + " bytes, over " + maxBytes);
    }
    return new Payload(code, writer.toByteArray(), message);
  }

  int getContentCode() {
    return message == null ? code : message.getContentCode();
  }

  String getPurpose() {
    return message == null ? "type " + code : message.getPurpose();
  }

  void encode(WireWriter writer) {
    writer.writeU8(code);
    writer.writeBytes(body);
  }
}
