package org.guardmesh.core.platform;

import org.jspecify.annotations.Nullable;

/**
 * A received UDP payload. A simulator passes one instance to every receiver of a transmission, so
 * that it is decrypted and parsed once.
 */
public final class Datagram {
  private final byte[] bytes;
  private final @Nullable Datagram original;
  private volatile @Nullable Object decoded;

  /** Wraps {@code bytes}, which the caller does not modify afterwards. */
  public Datagram(byte[] bytes) {
    this(bytes, null);
  }

  private Datagram(byte[] bytes, @Nullable Datagram original) {
    this.bytes = bytes;
    this.original = original;
  }

  /** Returns an instance for the receivers on one of a simulator's threads. */
  public Datagram createThreadCopy() {
    return new Datagram(bytes, this);
  }

  /** Returns what a receiver on another thread cached, of which only final fields are readable. */
  public @Nullable Object getDecodedByOtherThread() {
    return original == null ? null : original.decoded;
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
    if (original != null) {
      original.decoded = decoded;
    }
  }
}
