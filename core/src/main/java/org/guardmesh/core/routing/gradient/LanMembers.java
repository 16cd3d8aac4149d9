package org.guardmesh.core.routing.gradient;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.jspecify.annotations.Nullable;

/** Compares the devices that this node hears on its LAN with the roster. */
public final class LanMembers {
  /** More than two LAN beacon intervals. */
  static final long TIMEOUT_US = 1_200_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final long bootUs;
  private final Map<Role, List<Integer>> enrolledIdsByRole = new EnumMap<>(Role.class);
  private @Nullable Roster cachedRoster;

  LanMembers(NodeContext context, LinkLayer link) {
    this.context = context;
    this.link = link;
    bootUs = context.getNowUs();
  }

  /** Returns whether {@code deviceId} is this node, or was recently heard on the LAN. */
  public boolean contains(int deviceId) {
    Neighbor neighbor = link.findNeighbor(Medium.LAN, deviceId);
    return deviceId == context.getDeviceId()
        || (neighbor != null && context.getNowUs() - neighbor.getLastHeardUs() < TIMEOUT_US);
  }

  /** Returns whether another device is on the LAN, and hears this node there. */
  public boolean hasTwoWayLink(int deviceId) {
    Neighbor neighbor = link.findNeighbor(Medium.LAN, deviceId);
    return neighbor != null
        && contains(deviceId)
        && neighbor.getStableCost() != Neighbor.UNUSABLE_COST;
  }

  /** Returns how many screens with a lower ID than this node's have a two-way LAN link to it. */
  public long countLowerScreens() {
    return countLowerScreens(id -> true);
  }

  /** Returns how many of those meet {@code condition}. */
  public long countLowerScreens(IntPredicate condition) {
    return listEnrolledIds(Role.SCREEN).stream()
        .filter(id -> id < context.getDeviceId() && hasTwoWayLink(id) && condition.test(id))
        .count();
  }

  /** Returns the {@link Site#id} of this node's LAN. */
  public int getSiteId() {
    List<Integer> screenIds = listScreenIds();
    return screenIds.isEmpty() || screenIds.equals(listEnrolledIds(Role.SCREEN))
        ? 0
        : screenIds.get(0);
  }

  /** Returns the IDs of the screens on the LAN, ascending. */
  public List<Integer> listScreenIds() {
    return listEnrolledIds(Role.SCREEN).stream()
        .filter(this::contains)
        .collect(Collectors.toList());
  }

  /** Returns the IDs of the unrevoked devices of {@code role}, ascending. */
  public List<Integer> listEnrolledIds(Role role) {
    Roster roster = link.getRoster();
    if (!roster.equals(cachedRoster)) {
      cachedRoster = roster;
      enrolledIdsByRole.clear();
    }
    return enrolledIdsByRole.computeIfAbsent(
        role,
        unused ->
            roster.listMembers().stream()
                .filter(member -> member.role() == role && !roster.isRevoked(member.id()))
                .map(Member::id)
                .sorted()
                .collect(Collectors.toList()));
  }

  /** Returns the {@link Site#missingRelayIds} of this node's LAN. */
  public List<Integer> listMissingRelayIds() {
    return describeSite().missingRelayIds();
  }

  /** Describes this node's LAN. No device counts as missing until it has had time to be heard. */
  Site describeSite() {
    if (context.getNowUs() - bootUs < TIMEOUT_US) {
      return Site.COMPLETE;
    }
    return new Site(
        getSiteId(),
        listEnrolledIds(Role.RELAY).stream()
            .filter(id -> id != context.getDeviceId() && !hasTwoWayLink(id))
            .limit(Site.MAX_RELAY_COUNT)
            .collect(Collectors.toList()));
  }
}
