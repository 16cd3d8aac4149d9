package org.guardmesh.core.transport;

import org.guardmesh.core.airtime.FlowRank;
import org.jspecify.annotations.Nullable;

/**
 * Who needs one stream from its tree at this node: a local consumer, and neighbors with a lease.
 */
final class Audience {
  private final Leases leases;
  private final Grant grant;
  private final CommandSites sites;
  private final int maxLayer;
  private Stream.@Nullable Consumer consumer;

  Audience(Leases leases, Grant grant, CommandSites sites, int maxLayer) {
    this.leases = leases;
    this.grant = grant;
    this.sites = sites;
    this.maxLayer = maxLayer;
  }

  void setConsumer(Stream.@Nullable Consumer consumer) {
    this.consumer = consumer;
  }

  boolean hasChildren(long nowUs) {
    return leases.getLayer(nowUs) >= 0;
  }

  boolean isPresent(long nowUs) {
    return consumer != null || hasChildren(nowUs);
  }

  /** Returns the highest layer that this node must get from the tree and has airtime for, or -1. */
  int getRequiredLayer(long nowUs) {
    int layer = consumer != null && !sites.isServedByPush() ? maxLayer : leases.getLayer(nowUs);
    return layer <= 0 ? layer : Math.max(0, Math.min(layer, FlowRank.getLayer(grant.getLevel())));
  }

  boolean canUseChunks(long nowUs) {
    return hasChildren(nowUs) || (consumer != null && consumer.canUseChunks());
  }

  boolean isStarting() {
    return consumer != null && consumer.isStarting();
  }

  void onChunk(Chunk chunk) {
    if (consumer != null) {
      consumer.onChunk(chunk);
    }
  }

  void onStarved() {
    if (consumer != null) {
      consumer.onStarved();
    }
  }
}
