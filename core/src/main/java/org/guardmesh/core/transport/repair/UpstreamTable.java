package org.guardmesh.core.transport.repair;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.transport.message.Advert;
import org.jspecify.annotations.Nullable;

/** The neighbors from which this node can get one stream, and its own cost from the source. */
public final class UpstreamTable {
  private static final int CAPACITY = 20;

  /**
   * A branch that is cut off from the tree can live on overheard chunks for command, while its
   * costs count to infinity. This bound makes its cheapest forwarder reject the others and join
   * upstream.
   */
  private static final int MAX_TREE_DETOUR_COST = 32;

  private final List<Upstream> entries = new ArrayList<>(4);
  private @Nullable Upstream parent;
  private int floodVersion = -1;

  public List<Upstream> getEntries() {
    return entries;
  }

  /** Returns the supplier that this node depends on most. */
  public @Nullable Upstream getParent() {
    return parent;
  }

  public void setParent(@Nullable Upstream parent) {
    this.parent = parent;
  }

  public @Nullable Upstream find(Medium medium, int deviceId) {
    for (Upstream entry : entries) {
      Neighbor neighbor = entry.getNeighbor();
      if (neighbor.getId() == deviceId && neighbor.getMedium() == medium && !neighbor.isRemoved()) {
        return entry;
      }
    }
    return null;
  }

  /** Returns the neighbor's entry. A full table evicts its least useful one. */
  public Upstream findOrAdd(Neighbor neighbor, long nowUs) {
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).getNeighbor().equals(neighbor)) {
        return entries.get(index);
      }
    }
    if (entries.size() == CAPACITY) {
      entries.remove(
          Collections.min(entries, Comparator.comparingDouble(entry -> getUtility(entry, nowUs))));
    }
    Upstream entry = new Upstream(neighbor);
    entries.add(entry);
    return entry;
  }

  /** Records a copy of an announcement. Costs of different floods could form a loop together. */
  public void onFloodCopy(Neighbor sender, int version, int cost, long nowUs) {
    if (version > floodVersion) {
      floodVersion = version;
      clearGradient(nowUs);
    }
    if (version == floodVersion) {
      findOrAdd(sender, nowUs).setGradientCost(cost, nowUs);
    }
  }

  /** Records {@code advert}. A descendant's children are descendants too, whatever their cost. */
  public Upstream onAdvert(Neighbor sender, Advert advert, int ownId, long nowUs) {
    Upstream entry = findOrAdd(sender, nowUs);
    Upstream senderParent = find(sender.getMedium(), advert.parent());
    entry.onAdvert(
        advert,
        advert.parent() == ownId || (senderParent != null && senderParent.isDescendant(nowUs)),
        nowUs);
    return entry;
  }

  public boolean hasGradient(long nowUs) {
    return entries.stream().anyMatch(entry -> entry.getGradientCost(nowUs) < Upstream.NO_PATH);
  }

  /**
   * Returns this node's cost from the source: through the best forwarder while data arrives, and
   * otherwise through any neighbor that has data or a gradient, so that starved nodes do not count
   * to infinity.
   */
  public int getOwnCost(boolean isReceiving, long nowUs) {
    int treeCost = Upstream.NO_PATH;
    int anyCost = Upstream.NO_PATH;
    for (Upstream entry : entries) {
      int cost =
          isReceiving || entry.isAhead(-1, nowUs)
              ? entry.getCost(nowUs)
              : entry.getGradientCost(nowUs);
      if (cost < treeCost && !entry.isDescendant(nowUs)) {
        cost += entry.getLinkCost();
        anyCost = Math.min(anyCost, cost);
        treeCost = entry.isForwarding(nowUs) ? Math.min(treeCost, cost) : treeCost;
      }
    }
    return isReceiving && parent != null && treeCost < Upstream.NO_PATH
        ? Math.min(treeCost, anyCost + MAX_TREE_DETOUR_COST)
        : anyCost;
  }

  private void clearGradient(long nowUs) {
    entries.forEach(entry -> entry.setGradientCost(Upstream.NO_PATH, nowUs));
  }

  private double getUtility(Upstream entry, long nowUs) {
    if (entry.equals(parent)) {
      return Double.MAX_VALUE;
    }
    return entry.getCost(nowUs) == Upstream.NO_PATH && !entry.isDescendant(nowUs)
        ? 0
        : entry.getDelivery() * (entry.isForwarding(nowUs) ? 4 : 1);
  }
}
