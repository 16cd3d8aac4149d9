package org.guardmesh.core.transport.tree.lease;

import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.repair.TreeDemand;
import org.guardmesh.core.transport.site.CommandSites;
import org.guardmesh.core.transport.tree.ChunkConsumer;
import org.jspecify.annotations.Nullable;

/** Who needs a talker from its tree at this node: a local consumer, and neighbors with a lease. */
public final class Subscribers implements TreeDemand {
  private final Leases leases = new Leases();
  private final CommandSites sites;
  private final StreamState state;
  private @Nullable ChunkConsumer consumer;

  public Subscribers(CommandSites sites, StreamState state) {
    this.sites = sites;
    this.state = state;
  }

  Leases getLeases() {
    return leases;
  }

  void setConsumer(@Nullable ChunkConsumer consumer) {
    this.consumer = consumer;
  }

  @Override
  public boolean hasChildren(long nowUs) {
    return leases.isAnyLeased(nowUs);
  }

  @Override
  public boolean isPresent(long nowUs) {
    return consumer != null || hasChildren(nowUs);
  }

  @Override
  public boolean needsParent(long nowUs) {
    return (consumer != null && !sites.isServedByPush(state)) || hasChildren(nowUs);
  }

  void onChunk(Chunk chunk) {
    if (consumer != null) {
      consumer.onChunk(chunk);
    }
  }
}
