package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.link.Neighbor;

/**
 * The rule that prunes multipoint relays to a connected set, as a function of two-hop knowledge.
 *
 * <p>A node is redundant when one connected group of the members that it hears reaches the node
 * itself and every neighbor that it could serve: any path through the node then has a detour
 * through that group. Where the rule holds at every non-member, the members are connected and
 * dominate the network.
 */
final class BackboneElection {
  /** What the rule reads of one neighbor. */
  interface Link {
    int getId();

    int getCost();

    int getCostTo(int deviceId);

    boolean isBackbone();
  }

  /** The highest cost of a link that floods rely on wherever such links suffice. */
  static final int GOOD_COST = Neighbor.UNIT_COST;

  /** The highest cost of a detour that keeps a node out of the set; the gap is the hysteresis. */
  static final int FAIR_COST = 12 * Neighbor.UNIT_COST;

  /** The same for a link that only joins two groups of members. */
  private static final int WEAK_COST = 48 * Neighbor.UNIT_COST;

  private BackboneElection() {}

  /**
   * Returns the neighbors that this node must serve unless members do: those over good links, and
   * those over a weak link that no common neighbor bypasses with two cheaper links.
   */
  static <L extends Link> List<L> findEssentialLinks(List<L> links) {
    List<L> essentialLinks = new ArrayList<>(links.size());
    for (L link : links) {
      if (link.getCost() <= GOOD_COST || !isBypassed(link, links)) {
        essentialLinks.add(link);
      }
    }
    return essentialLinks;
  }

  private static boolean isBypassed(Link weakLink, List<? extends Link> links) {
    for (Link other : links) {
      if (other.getCost() < weakLink.getCost()
          && other.getCostTo(weakLink.getId()) < weakLink.getCost()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether no connected group of members serves both this node and all of {@code
   * essentialLinks}.
   *
   * @param isBackbone whether this node is a member now, which it stays until good links replace it
   */
  static boolean isNeeded(
      List<? extends Link> links, List<? extends Link> essentialLinks, boolean isBackbone) {
    if (!areMembersConnected(links, essentialLinks, isBackbone)) {
      return true;
    }
    int bestCost = Neighbor.UNUSABLE_COST;
    List<Link> ungrouped = new ArrayList<>();
    for (Link link : links) {
      bestCost = Math.min(bestCost, link.getCost());
      if (link.isBackbone()) {
        ungrouped.add(link);
      }
    }
    // Where interference degrades every link, the best that there is counts as good.
    int maxCost = isBackbone ? Math.min(FAIR_COST, Math.max(GOOD_COST, bestCost)) : FAIR_COST;
    for (Link link : links) {
      if (link.isBackbone()
          && link.getCost() <= Math.max(maxCost, bestCost)
          && ungrouped.remove(link)
          && isServingAll(extractGroup(link, ungrouped, maxCost), essentialLinks, maxCost)) {
        return false;
      }
    }
    return !essentialLinks.isEmpty();
  }

  /**
   * Returns whether the members that neighbors may count on to reach this node are connected.
   * Otherwise two adjacent nodes could each rely on a group that has no link to the other's.
   */
  private static boolean areMembersConnected(
      List<? extends Link> links, List<? extends Link> essentialLinks, boolean isBackbone) {
    int reliedCost = essentialLinks.stream().mapToInt(Link::getCost).reduce(FAIR_COST, Math::max);
    List<Link> ungrouped = new ArrayList<>(links);
    ungrouped.removeIf(link -> !link.isBackbone());
    if (!ungrouped.isEmpty()) {
      Link nearest = Collections.min(ungrouped, Comparator.comparingInt(Link::getCost));
      ungrouped.remove(nearest);
      extractGroup(nearest, ungrouped, isBackbone ? reliedCost : Math.max(reliedCost, WEAK_COST));
    }
    return ungrouped.stream().allMatch(link -> link.getCost() > reliedCost);
  }

  /** Moves the members that are connected to {@code first} out of {@code ungrouped}. */
  private static List<Link> extractGroup(Link first, List<Link> ungrouped, int maxCost) {
    List<Link> group = new ArrayList<>();
    group.add(first);
    for (int index = 0; index < group.size(); index++) {
      for (int other = ungrouped.size() - 1; other >= 0; other--) {
        if (group.get(index).getCostTo(ungrouped.get(other).getId()) <= maxCost) {
          group.add(ungrouped.remove(other));
        }
      }
    }
    return group;
  }

  private static boolean isServingAll(
      List<Link> group, List<? extends Link> essentialLinks, int maxCost) {
    for (Link link : essentialLinks) {
      if (!isServed(link, group, Math.max(maxCost, link.getCost()))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isServed(Link link, List<Link> group, int maxCost) {
    for (int index = 0; index < group.size(); index++) {
      Link member = group.get(index);
      if (member.getId() == link.getId() || member.getCostTo(link.getId()) <= maxCost) {
        return true;
      }
    }
    return false;
  }
}
