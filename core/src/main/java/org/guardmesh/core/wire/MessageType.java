package org.guardmesh.core.wire;

/**
 * A message's wire code and decoder. Codes are assigned by package: 1-15 link, 16-31 routing, 32-47
 * alert, 48-71 media, 72-79 uplink, 80-87 security, 88-103 presence and roster, 104-111 evidence,
 * 112-119 media.
 */
public record MessageType<M extends Message>(int code, Decoder<M> decoder) {
  public static final int CODE_COUNT = 128;

  /** Parses a body. It reads no node state, and throws only {@link MalformedException}. */
  public interface Decoder<M> {
    M decode(WireReader reader);
  }
}
