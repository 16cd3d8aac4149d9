package org.guardmesh.lab.baseline;

import org.guardmesh.core.platform.Medium;

/** Classical flooding: no control traffic, and every node rebroadcasts every message once. */
final class FloodRouting implements Routing {
  @Override
  public void onControl(int sender, Medium medium, long address, Packet.Part part) {
    throw new IllegalStateException("flooding sends no control messages, but got " + part);
  }

  @Override
  public boolean isRelayFor(int sender) {
    return true;
  }
}
