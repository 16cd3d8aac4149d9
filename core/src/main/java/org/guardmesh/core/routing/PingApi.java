package org.guardmesh.core.routing;

import org.guardmesh.core.platform.RefusedException;

/** One-way unicast pings over the node's routes. */
public interface PingApi {
  /** Ping events. */
  interface Listener {
    /** Delivers a ping that is addressed to this device, once. */
    void onPing(int source, long sequence, byte[] payload);

    /** Delivers the answer to a ping that asked for one. */
    void onPingReply(int target, long sequence, int hopCount);
  }

  /** Sends a ping of at most 256 bytes. With {@code isReplyRequested}, the target answers. */
  void sendPing(int target, long sequence, byte[] payload, boolean isReplyRequested)
      throws RefusedException;
}
