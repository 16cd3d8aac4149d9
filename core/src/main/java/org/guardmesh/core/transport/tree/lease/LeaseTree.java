package org.guardmesh.core.transport.tree.lease;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.Join;
import org.guardmesh.core.transport.message.Solicit;
import org.guardmesh.core.transport.message.Status;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.repair.Repairer;
import org.guardmesh.core.transport.repair.Responder;
import org.guardmesh.core.transport.repair.Upstream;
import org.guardmesh.core.transport.repair.UpstreamTable;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.tree.ChunkConsumer;
import org.guardmesh.core.transport.tree.StreamParts;
import org.guardmesh.core.transport.tree.Tree;
import org.jspecify.annotations.Nullable;

/**
 * The tree of a talker: each member leases a parent, because voice has no time to ask after a loss.
 */
public final class LeaseTree implements Tree {
  private final NodeContext context;
  private final StreamState state;
  private final ChunkStore store;

  private final ChannelTiming timing;
  private final ForwardingEngine.StreamQueue queue;
  private final UpstreamTable upstreams;
  private final Leases leases;
  private final Subscribers subscribers;
  private final Repairer repairer;
  private final Responder responder;
  private final Subscription subscription;
  private final TreePolicy policy;

  public LeaseTree(
      StreamParts parts,
      UpstreamTable upstreams,
      Subscribers subscribers,
      Repairer repairer,
      Responder responder,
      JoinRoute.Finder finder) {
    context = parts.context();
    state = parts.state();
    store = parts.store();

    timing = parts.timing();
    queue = parts.queue();
    this.upstreams = upstreams;
    leases = subscribers.getLeases();
    this.subscribers = subscribers;
    this.repairer = repairer;
    this.responder = responder;
    policy = new TreePolicy(parts, leases);
    subscription =
        new Subscription(parts, upstreams, subscribers, repairer, new JoinRoute(upstreams, finder));
  }

  @Override
  public void setConsumer(@Nullable ChunkConsumer consumer) {
    long nowUs = context.getNowUs();
    boolean hadSubscribers = subscribers.isPresent(nowUs);
    subscribers.setConsumer(consumer);
    if (consumer != null && !state.isSource()) {
      repairer.require(-1, hadSubscribers);
      // The neighbors react to the same announcement.
      subscription.refresh(
          nowUs == state.getAnnouncedUs() ? state.getProfile().joinSpreadUs() : 1_000);
    }
  }

  @Override
  public boolean hasChildren(long nowUs) {
    return subscribers.hasChildren(nowUs);
  }

  @Override
  public Advert createAdvert(Egress egress, long nowUs) {
    Upstream parent = upstreams.getParent();
    boolean isReceiving = store.getArrivals().isReceiving(nowUs);
    return new Advert(
            state.getId(),
            state.isSource() ? 0 : upstreams.getOwnCost(isReceiving, nowUs),
            parent == null ? 0 : parent.getNeighbor().getId(),
            leases.isServing(egress, nowUs),
            leases.isLeased(egress, nowUs),
            state.isSource() || isReceiving,
            store.getNewestSequence(),
            store.getHeldMask(),
            -1,
            0)
        .omitChunks(queue::isQueued);
  }

  @Override
  public void onFloodCopy(Neighbor sender, int version, int senderCost) {
    upstreams.onFloodCopy(sender, version, senderCost, context.getNowUs());
    subscription.refresh(state.getProfile().joinSpreadUs());
  }

  @Override
  public void onSymbol(
      Neighbor sender, Symbol symbol, Chunk chunk, boolean wasMissing, long nowUs) {
    if (sender.isVerified()) {
      Upstream entry = onAdvert(sender, symbol.getBurst().advert(), nowUs);
      if (sender.getMedium() == Medium.RADIO) {
        entry.onSymbol(symbol.getSerial());
      }
    }
  }

  @Override
  public void onComplete(Chunk chunk, boolean isNewest, long nowUs) {
    if (isNewest) {
      subscription.onProgress(nowUs);
    }
    policy.onComplete(chunk, nowUs);
    subscribers.onChunk(chunk);
  }

  @Override
  public void onStatus(Neighbor sender, Status status, long nowUs) {
    onAdvert(sender, status.advert(), nowUs);
  }

  @Override
  public void onJoin(Neighbor sender, Join join, long nowUs) {
    if (join.parent() != context.getDeviceId()) {
      // The answer may make this node's own join unnecessary.
      Upstream entry = upstreams.find(sender.getMedium(), join.parent());
      if (entry != null && !join.isLeaving()) {
        entry.onJoinOverheard(nowUs + timing.getAnswerTimeoutUs(entry.getRetryUs()), nowUs);
      }
    } else if (join.isLeaving()) {
      leases.shorten(Egress.toward(sender), nowUs);
    } else {
      boolean hadSubscribers = subscribers.isPresent(nowUs);
      leases.renew(Egress.toward(sender), nowUs, context.getRandom());
      if (!state.isSource()) {
        repairer.require(join.fromSequence(), hadSubscribers);
        upstreams.findOrAdd(sender, nowUs).markChild(nowUs);
        subscription.onChildJoin(join);
      }
      responder.onJoin(sender, nowUs);
    }
  }

  @Override
  public void onSolicit(Solicit solicit, long nowUs) {
    subscription.onSolicitOverheard(solicit, nowUs);
  }

  @Override
  public void onRepairRequest(Chunk chunk, long nowUs) {
    policy.onRepairRequest(chunk, nowUs);
  }

  private Upstream onAdvert(Neighbor sender, Advert advert, long nowUs) {
    Upstream entry = upstreams.onAdvert(sender, advert, context.getDeviceId(), nowUs);
    if (!state.isSource() && subscribers.isPresent(nowUs)) {
      repairer.scan(nowUs);
      subscription.onAdvert(entry, advert, nowUs);
    }
    return entry;
  }
}
