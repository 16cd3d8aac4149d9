package org.guardmesh.node.net;

import java.util.LinkedHashMap;
import java.util.Map;
import org.guardmesh.core.link.NeighborTable;

/**
 * State for unauthenticated senders, of which the least recently used is dropped at the capacity.
 */
final class PeerTable<K, V> extends LinkedHashMap<K, V> {
  private static final long serialVersionUID = 1;

  /** As many as a relay's neighbor table holds. */
  private static final int CAPACITY = NeighborTable.MAX_UPLINK_PEERS;

  PeerTable() {
    super(16, 0.75f, true);
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return size() > CAPACITY;
  }
}
