package org.guardmesh.core.transport;

import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.link.LoadMonitor;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.keyframe.KeyframeForwarder;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.site.CommandSites;
import org.guardmesh.core.transport.tree.ChunkConsumer;
import org.guardmesh.core.transport.tree.Tree;

/**
 * One camera feed or one talk spurt at this node, as source, forwarder or overhearer. It is what
 * the services see of the transport.
 */
public final class Stream {

  private final NodeContext context;
  private final CommandSites sites;
  private final LoadMonitor load;
  private final StreamState state;
  private final ChunkStore store;
  private final Grant grant;
  private final StreamDispatcher dispatcher;
  private final Tree tree;

  Stream(long id, boolean isSource, StreamServices services) {
    context = services.context();
    sites = services.sites();
    load = services.link().getLoadMonitor();
    store = new ChunkStore(context, StreamId.getProfile(id));
    state = new StreamState(id, isSource, store, context.getNowUs());
    grant = new Grant(context, id, services.airtime(), services.routing());
    dispatcher = new StreamDispatcher(services, state, store, grant);
    tree = dispatcher.getTree();
  }

  /** Records another node's flooded report, which stands for this node's own. */
  void onLimitReported(int level) {
    grant.onLimitReported(level, context.getNowUs());
  }

  public long getId() {
    return state.getId();
  }

  public int getSource() {
    return StreamId.getSource(getId());
  }

  public StreamState getState() {
    return state;
  }

  public ChunkStore getChunks() {
    return store;
  }

  public FlowClass getFlowClass() {
    return FlowRank.getFlowClass(grant.getBaseRank());
  }

  /** Returns whether the stream has no airtime at this node or upstream of it. */
  public boolean isRefused() {
    return (sites.isServedByPush(state) && !state.isSource())
        ? grant.getAnnouncedRefusal() != Announcement.Refusal.NONE
            && !store.getArrivals().isReceiving(context.getNowUs())
        : grant.wasRefusedRecently(context.getNowUs()) || grant.isRefusedByReceiver();
  }

  /** Returns whether the source has announced a refusal that applies to this node. */
  public boolean isRefusedAtSource() {
    return grant.getAnnouncedRefusal() == Announcement.Refusal.ALL
        || (grant.getAnnouncedRefusal() == Announcement.Refusal.COMMAND
            && sites.isServedByPush(state));
  }

  /** See {@link Grant#wasPausedRecently}. */
  public boolean wasPausedRecently() {
    return grant.wasPausedRecently();
  }

  /** See {@link LoadMonitor#isJammed}. */
  public boolean isChannelJammed() {
    return load.isJammed();
  }

  /** Returns whether this node itself has no airtime for the stream now. */
  public boolean isRefusedLocally() {
    return grant.getLevel() == FlowRank.REFUSED_LEVEL;
  }

  /** Returns whether any neighbor subscribes to this node. */
  public boolean hasChildren() {
    return tree.hasChildren(context.getNowUs());
  }

  /** Returns whether this node has transmitted data of the stream in the last second. */
  public boolean isForwarding() {
    return context.getNowUs() - dispatcher.getSentUs() < 1_000_000;
  }

  /** Subscribes the local consumer, replacing any other. */
  public void subscribe(ChunkConsumer consumer) {
    tree.setConsumer(consumer);
  }

  public void unsubscribe() {
    tree.setConsumer(null);
  }

  /**
   * Tells a neighbor that does not know the stream about the cached keyframe, unless another node
   * does.
   */
  public void advertiseKeyframe(Neighbor neighbor) {
    dispatcher.advertiseKeyframe(neighbor);
  }

  StreamDispatcher getDispatcher() {
    return dispatcher;
  }

  void close() {
    unsubscribe();
  }

  /** Adds a chunk at the source, without sending it. */
  Chunk addChunk(ChunkHeader header, byte[] data, boolean startsKeyframe) {
    grant.setBaseRank(header.baseRank());
    return store.create(header, data, startsKeyframe, context.getNowUs());
  }

  /** Pushes base chunks from the source to command again, starting at {@code sequence}. */
  void resend(int sequence) {
    dispatcher.resend(sequence);
  }

  /** Adopts {@code announcement} and returns true if it is newer than the current one. */
  boolean onAnnouncement(Announcement announcement) {
    boolean isNew = state.merge(announcement, context.getNowUs());
    if (isNew) {
      grant.onAnnouncement(announcement, context.getNowUs());
    }
    return isNew;
  }

  /** Joins the tree, if this node is a screen of a command that has split since it subscribed. */
  public void refreshSubscription() {
    tree.refresh();
  }

  /** See {@link KeyframeForwarder#expectViewers}. */
  public void expectViewers(boolean isFlooded) {
    dispatcher.getKeyframes().expectViewers(isFlooded, context.getNowUs());
  }

  /** See {@link KeyframeForwarder#onRequest}. */
  public void onKeyframeRequest(Neighbor previousHop, int keySequence) {
    dispatcher.getKeyframes().onRequest(previousHop, keySequence, context.getNowUs());
  }
}
