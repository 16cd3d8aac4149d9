package org.guardmesh.core.platform;

import org.jspecify.annotations.Nullable;

/**
 * A received UDP payload. A simulator passes one instance to every receiver of a transmission, so
 * that it is decrypted and parsed once.
 */
public final class Datagram {
  private final byte[] bytes;
  private @Nullable Object decoded;

  /** Wraps {@code bytes}, which the caller does not modify afterwards. */
  public Datagram(byte[] bytes) {
    this.bytes = bytes;
  }

  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the immutable result that an earlier receiver cached, if any. */
  public @Nullable Object getDecoded() {
    return decoded;
  }

  public void setDecoded(Object decoded) {
    this.decoded = decoded;
  }
}
