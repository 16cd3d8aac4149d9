package org.guardmesh.core.transport.tree;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.Join;
import org.guardmesh.core.transport.message.Prune;
import org.guardmesh.core.transport.message.Solicit;
import org.guardmesh.core.transport.message.Status;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.message.SymbolRequest;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in taking one stream to the guards that consume it. A tree ignores the messages
 * of the other kind of tree.
 */
public interface Tree {
  /** Replaces the local consumer, or removes it with null. */
  void setConsumer(@Nullable ChunkConsumer consumer);

  /** Returns whether any neighbor depends on this node for the stream. */
  boolean hasChildren(long nowUs);

  Advert createAdvert(Egress egress, long nowUs);

  /**
   * Records a copy of the announcement {@code version}, from a neighbor at {@code senderCost} from
   * the source.
   */
  void onFloodCopy(Neighbor sender, int version, int senderCost);

  /** Records a symbol; {@code wasMissing} tells whether its chunk was incomplete before it. */
  void onSymbol(Neighbor sender, Symbol symbol, Chunk chunk, boolean wasMissing, long nowUs);

  /**
   * Delivers and forwards a chunk; {@code isNewest} tells whether it is a base chunk after all
   * others.
   */
  void onComplete(Chunk chunk, boolean isNewest, long nowUs);

  void onStatus(Neighbor sender, Status status, long nowUs);

  /** Reconsiders whether this node needs the tree, because command may have split. */
  default void refresh() {}

  default void onJoin(Neighbor sender, Join join, long nowUs) {}

  default void onSolicit(Solicit solicit, long nowUs) {}

  /** Records that a neighbor has asked this node to repair {@code chunk}. */
  default void onRepairRequest(Chunk chunk, long nowUs) {}

  default void onSymbolRequest(Neighbor sender, SymbolRequest request, long nowUs) {}

  default void onPrune(Neighbor sender, Prune prune, long nowUs) {}
}
