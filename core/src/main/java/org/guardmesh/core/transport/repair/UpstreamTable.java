package org.guardmesh.core.transport.repair;

import java.util.ArrayList;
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

  /** The device ID of each of {@link #entries}, so that a search reads only those that match. */
  private final char[] deviceIds = new char[CAPACITY];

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
    for (int index = 0; index < entries.size(); index++) {
      if (deviceIds[index] == deviceId) {
        Neighbor neighbor = entries.get(index).getNeighbor();
        if (neighbor.getMedium() == medium && !neighbor.isRemoved()) {
          return entries.get(index);
        }
      }
    }
    return null;
  }

  /** Returns the neighbor's entry. A full table evicts its least useful one. */
  public Upstream findOrAdd(Neighbor neighbor, long nowUs) {
    for (int index = 0; index < entries.size(); index++) {
      if (deviceIds[index] == neighbor.getId()
          && entries.get(index).getNeighbor().equals(neighbor)) {
        return entries.get(index);
      }
    }
    if (entries.size() == CAPACITY) {
      int index = findLeastUsefulIndex(nowUs);
      entries.remove(index);
      System.arraycopy(deviceIds, index + 1, deviceIds, index, entries.size() - index);
    }
    Upstream entry = new Upstream(neighbor);
    deviceIds[entries.size()] = (char) neighbor.getId();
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

  private int findLeastUsefulIndex(long nowUs) {
    int leastIndex = 0;
    double leastUtility = Double.POSITIVE_INFINITY;
    for (int index = 0; index < entries.size() && leastUtility > 0; index++) {
      double utility = getUtility(entries.get(index), nowUs);
      if (utility < leastUtility) {
        leastIndex = index;
        leastUtility = utility;
      }
    }
    return leastIndex;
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
