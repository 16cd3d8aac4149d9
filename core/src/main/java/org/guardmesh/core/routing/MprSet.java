package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.NeighborTable;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Announces this node's multipoint relays (MPRs) in its beacons, and tracks who selected it. */
final class MprSet {
  /** OLSRv2 leaves the quality that admits a link to the deployment. */
  private static final int MAX_LINK_COST = BackboneElection.FAIR_COST;

  /** The neighbors that are to forward the sender's floods, ascending. */
  record MprList(int[] ids) implements Message {
    static final MessageType<MprList> TYPE =
        new MessageType<>(
            24, reader -> new MprList(IdList.read(reader, NeighborTable.MAX_NEIGHBORS)));

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      IdList.write(writer, ids);
    }
  }

  private final int ownId;
  private final LinkLayer link;
  private final BitSet selectorSlots = new BitSet();

  MprSet(int ownId, LinkLayer link) {
    this.ownId = ownId;
    this.link = link;
    link.register(
        MprList.TYPE,
        (sender, list) ->
            selectorSlots.set(sender.getSlot(), Arrays.binarySearch(list.ids(), ownId) >= 0));
    link.addRemovalListener(neighbor -> selectorSlots.clear(neighbor.getSlot()));
    link.addBeaconSource(
        (medium, beacon) -> {
          if (medium == Medium.RADIO) {
            beacon.add(new MprList(MprSelection.selectIds(listCandidates())));
          }
        });
  }

  boolean isSelectedBy(Neighbor neighbor) {
    return selectorSlots.get(neighbor.getSlot());
  }

  private List<MprSelection.Candidate> listCandidates() {
    List<Neighbor> neighbors = new ArrayList<>(link.getNeighbors(Medium.RADIO));
    neighbors.removeIf(neighbor -> neighbor.getStableCost() > MAX_LINK_COST);
    neighbors.sort(Comparator.comparingInt(Neighbor::getStableCost));
    Set<Integer> nearIds = new HashSet<>();
    nearIds.add(ownId);
    neighbors.forEach(neighbor -> nearIds.add(neighbor.getId()));
    List<MprSelection.Candidate> candidates = new ArrayList<>();
    for (Neighbor neighbor : neighbors) {
      List<Integer> reachedIds = new ArrayList<>();
      int[] ids = neighbor.getNeighborIds();
      for (int index = 0; index < ids.length; index++) {
        if (neighbor.getCostAt(index) <= MAX_LINK_COST && !nearIds.contains(ids[index])) {
          reachedIds.add(ids[index]);
        }
      }
      candidates.add(new MprSelection.Candidate(neighbor.getId(), reachedIds));
    }
    return candidates;
  }
}
