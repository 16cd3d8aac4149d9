package org.guardmesh.core.service.alert.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.ToIntFunction;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.service.alert.record.RecordBody;

/**
 * Packs records into datagrams. It puts before a record the later records that the receiver needs
 * to show it correctly, its <em>companions</em>:
 *
 * <ul>
 *   <li>the resolution of an emergency or order, so that a catch-up raises no false alarm
 *   <li>the {@link RecordBody.Merge} of a chain's first record, so that earlier boots come first
 * </ul>
 *
 * <p>If these exceed a datagram, each goes alone, and the receiver refuses the record without them.
 */
public final class BundlePacker {
  /**
   * The suspension watermark must share the records' datagram, or it could be lost without them.
   */
  private static final int PREAMBLE_BYTES = 56;

  private final AlertLog log;
  private final ChainTable chains;

  /** The remaining datagrams of the record at the front of the queue, whose own is the last. */
  private final ArrayDeque<Bundle> splitBundles = new ArrayDeque<>(0);

  public BundlePacker(AlertLog log) {
    this.log = log;
    this.chains = log.getChains();
  }

  /** Removes from the front of {@code queue} as many records as fit in one repair message. */
  public Bundle takeForRepair(Queue<AlertRecord> queue) {
    return takeBundle(queue, false, Bundle::getSize);
  }

  /**
   * Does the same by the records' compressed sizes, and leaves {@code reservedBytes} for another
   * message if it can.
   */
  public Bundle takeForBroadcast(Queue<AlertRecord> queue, int reservedBytes) {
    return takeBundle(queue, false, bundle -> bundle.computeEncodedSize() + reservedBytes);
  }

  /** Removes from the front of {@code queue} as many of this boot's records as fit in one flood. */
  public Bundle takeForFlood(Queue<AlertRecord> queue) {
    return takeBundle(queue, true, Bundle::getSize);
  }

  /** Returns whether the last bundle was a companion of a record that is still in the queue. */
  public boolean isSplitting() {
    return !splitBundles.isEmpty();
  }

  private Bundle takeSplitBundle(Queue<AlertRecord> queue) {
    if (splitBundles.size() == 1) {
      queue.remove();
    }
    return splitBundles.remove();
  }

  private void splitGroup(List<AlertRecord> group, AlertRecord record) {
    boolean isResolved =
        record.isUrgent()
            && group.stream().anyMatch(member -> member.getKind() == AlertApi.Kind.RESOLVE);
    for (int index = 0; index < group.size(); index++) {
      AlertRecord member = group.get(index);
      boolean isCompanion = !member.equals(record);
      boolean needsMerge = index > 0 && group.get(index - 1).isMergeOf(member);
      Bundle bundle = new Bundle(List.of(member), isResolved && !isCompanion, needsMerge);
      if (isCompanion && member.isMerge()) {
        splitBundles.addFirst(bundle);
      } else {
        splitBundles.addLast(bundle);
      }
    }
  }

  private Bundle takeBundle(
      Queue<AlertRecord> queue, boolean isFlood, ToIntFunction<Bundle> sizeFunction) {
    List<AlertRecord> records = new ArrayList<>();
    if (isSplitting()
        && !queue.isEmpty()
        && containsRecord(splitBundles.getLast().records(), queue.element())) {
      return takeSplitBundle(queue);
    }
    splitBundles.clear();
    while (!queue.isEmpty()) {
      AlertRecord record = queue.element();
      List<AlertRecord> group = listWithCompanions(record, isFlood);
      if (records.isEmpty() && new Bundle(group).getSize() > Bundle.MAX_BYTES) {
        splitGroup(group, record);
        return takeSplitBundle(queue);
      }
      List<AlertRecord> extended = new ArrayList<>(records);
      for (AlertRecord member : listAbsent(group, records)) {
        // A receiver waits for earlier chains only if the merge directly precedes the first record.
        extended.removeIf(packed -> packed.isMergeOf(member) && containsRecord(group, packed));
      }
      extended.addAll(listAbsent(group, extended));
      if (!records.isEmpty()
          && sizeFunction.applyAsInt(new Bundle(extended)) > Bundle.MAX_BYTES - PREAMBLE_BYTES) {
        break;
      }
      queue.remove();
      records = extended;
    }
    return new Bundle(records);
  }

  /** Returns the members of {@code group} that {@code records} lacks. */
  private static List<AlertRecord> listAbsent(List<AlertRecord> group, List<AlertRecord> records) {
    List<AlertRecord> absent = new ArrayList<>(group);
    absent.removeIf(member -> containsRecord(records, member));
    return absent;
  }

  private static boolean containsRecord(List<AlertRecord> records, AlertRecord record) {
    return records.stream().anyMatch(held -> held.getId().equals(record.getId()));
  }

  private List<AlertRecord> listWithCompanions(AlertRecord record, boolean isFlood) {
    List<AlertRecord> group = new ArrayList<>(1);
    LogEntry entry = record.isUrgent() ? chains.findEntry(record.getId()) : null;
    if (entry != null && entry.pendingResolution != null) {
      addWithMerge(entry.pendingResolution, group, false);
    } else if (entry != null && entry.resolutionId != null) {
      log.readPublishedRecords(List.of(entry.resolutionId))
          .forEach(resolution -> addWithMerge(resolution, group, isFlood));
    }
    addWithMerge(record, group, isFlood);
    return group;
  }

  private void addWithMerge(AlertRecord record, List<AlertRecord> group, boolean isFlood) {
    group.add(record);
    Chain chain = record.getId().sequence() == 1 ? chains.findChain(record.getId().chain()) : null;
    if (chain != null
        && chain.lastMerge != null
        && !chain.lastMerge.getId().equals(record.getId())) {
      // Another boot's merge is valid even while it waits for its predecessors.
      boolean isSendable =
          chains.isPublished(chain.lastMerge.getId())
              || chain.lastMerge.getId().chain().bootId() != log.getWriterId();
      if (isSendable && (isFlood || canSupplyEarlierChains(chain))) {
        group.add(group.size() - 1, chain.lastMerge);
      } else if (isSendable) {
        // Behind the record, a merge delays nothing, and still keeps it from being marked late.
        group.add(chain.lastMerge);
      }
    }
  }

  /**
   * A merge ahead of the first record makes the receiver refuse the chain until it has the earlier
   * ones. This condition ensures that repair from this node alone always completes, since an
   * expected head arrives or expires.
   */
  private boolean canSupplyEarlierChains(Chain chain) {
    return chain.earlierHeads.stream().allMatch(chains::isPublishedOrExpected)
        && !chains.isEarlier(chain.id, chain.id);
  }
}
