package org.guardmesh.core.wire;

/**
 * One unit of a datagram. A decoded message is immutable, because a simulator shares it among all
 * receivers.
 */
public interface Message {
  /** The largest encoded body that fits in a datagram. */
  int MAX_BODY_BYTES = 1424;

  MessageType<?> getType();

  /** Returns the type code of the innermost message that this one carries, or else its own. */
  default int getContentCode() {
    return getType().code();
  }

  /**
   * Returns the name under which a report counts this message's airtime. A type with several uses
   * may append a colon and the use.
   */
  default String getPurpose() {
    return getClass().getName();
  }

  /** Writes the body, without type or length. */
  void encode(WireWriter writer);
}
