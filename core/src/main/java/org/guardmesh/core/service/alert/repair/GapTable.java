package org.guardmesh.core.service.alert.repair;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.Chain;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * The records that neighbors on one medium hold and this node lacks, and the order in which to
 * fetch them: open emergencies and orders, then the rest of their senders' logs, then all others. A
 * chain that waits for another one is skipped, since the {@link Inbox} holds few such records.
 */
final class GapTable {
  private static final int MAX_GAP_COUNT = 16_384;
  private static final int MAX_URGENT_COUNT = 1024;

  /** The missing suffix of a chain. */
  static final class Gap {
    final ChainId chain;
    int lastSequence;
    Neighbor source;
    long dueUs;
    int timeoutCount;

    Gap(ChainId chain, Neighbor source, long dueUs) {
      this.chain = chain;
      this.source = source;
      this.dueUs = dueUs;
    }
  }

  /** The contents of one fetch. It has no source if nothing is due before {@link #nextDueUs}. */
  static final class Selection {
    final List<Fetch.Range> ranges = new ArrayList<>();

    /** The requested chains that {@link #source} itself advertised. */
    final List<ChainId> advertisedChains = new ArrayList<>();

    @Nullable Neighbor source;
    int recordCount;
    long nextDueUs = Long.MAX_VALUE;

    private final boolean needsTwoWaySource;
    private boolean hasUnblockedGap;

    private Selection(boolean needsTwoWaySource) {
      this.needsTwoWaySource = needsTwoWaySource;
    }

    /** Returns whether {@code range} was selected. */
    private boolean offerRange(Gap gap, Fetch.Range range, long nowUs) {
      if (source == null && needsTwoWaySource && gap.source.getCost() == Neighbor.UNUSABLE_COST) {
        return false;
      }
      if (source == null && gap.dueUs > nowUs) {
        nextDueUs = Math.min(nextDueUs, gap.dueUs);
      } else if (source == null || source.equals(gap.source) || gap.dueUs <= nowUs) {
        // A source often has the records that others advertised, which saves a round.
        source = source == null ? gap.source : source;
        ranges.add(range);
        recordCount += range.length();
        if (source.equals(gap.source)) {
          advertisedChains.add(gap.chain);
        }
        return true;
      }
      return false;
    }

    private boolean hasCapacity(int maxRecordCount) {
      return recordCount < maxRecordCount && ranges.size() < RecordId.MAX_LIST_SIZE;
    }
  }

  private final AlertLog log;
  private final Inbox inbox;
  private final UrgentAlerts urgentAlerts;
  private final Map<ChainId, Gap> gaps = new LinkedHashMap<>();
  private final Set<RecordId> urgentIds = new LinkedHashSet<>();
  private final Set<Integer> prioritySenders = new HashSet<>();

  GapTable(AlertLog log, Inbox inbox, UrgentAlerts urgentAlerts) {
    this.log = log;
    this.inbox = inbox;
    this.urgentAlerts = urgentAlerts;
  }

  /** Returns a view of the gaps, through which callers may remove some. */
  Collection<Gap> getGaps() {
    return gaps.values();
  }

  @Nullable Gap findGap(ChainId chain) {
    return gaps.get(chain);
  }

  /** Returns false if the table is full. */
  boolean tryAdd(Gap gap) {
    if (gaps.size() == MAX_GAP_COUNT) {
      return false;
    }
    gaps.put(gap.chain, gap);
    return true;
  }

  /** Moves the gap of {@code chain} behind the others, so that a growing chain starves none. */
  void moveToEnd(ChainId chain) {
    Gap gap = gaps.remove(chain);
    if (gap != null) {
      gaps.put(chain, gap);
    }
  }

  void remove(ChainId chain) {
    gaps.remove(chain);
  }

  /** Selects {@code id}, which a gap covers, ahead of its predecessors. */
  void addUrgentId(RecordId id) {
    if (urgentIds.size() == MAX_URGENT_COUNT) {
      urgentIds.remove(urgentIds.iterator().next());
    }
    urgentIds.add(id);
    prioritizeSender(id.getSender());
  }

  /** Selects the gaps of {@code sender} first, until none remains. */
  void prioritizeSender(int sender) {
    prioritySenders.add(sender);
  }

  /**
   * Selects about {@code maxRecordCount} records that are due, and removes closed gaps. A source
   * that may not hear this node is chosen only if no other is due.
   */
  Selection selectRecords(int maxRecordCount, long nowUs) {
    Selection selection = fillSelection(new Selection(true), maxRecordCount, nowUs);
    return selection.source != null
        ? selection
        : fillSelection(new Selection(false), maxRecordCount, nowUs);
  }

  private Selection fillSelection(Selection selection, int maxRecordCount, long nowUs) {
    urgentIds.removeIf(
        id -> urgentAlerts.hasArrived(id) || inbox.isKnown(id) || !gaps.containsKey(id.chain()));
    for (RecordId id : urgentIds) {
      Gap gap = Objects.requireNonNull(gaps.get(id.chain()));
      if (selection.hasCapacity(maxRecordCount) && !gap.source.isRemoved()) {
        selection.offerRange(gap, new Fetch.Range(id, 1), nowUs);
      }
    }
    if (selection.source != null || log.isFull()) {
      return selection;
    }
    if (!prioritySenders.isEmpty() && !selectGaps(selection, true, maxRecordCount, nowUs)) {
      prioritySenders.clear();
    }
    selectGaps(selection, false, maxRecordCount, nowUs);
    if (!selection.hasUnblockedGap) {
      // No source of their predecessors is known. The next summary names one, and these gaps again.
      gaps.clear();
    }
    return selection;
  }

  /**
   * Offers the gaps of the senders with priority, or of the others, and returns whether any exist.
   */
  private boolean selectGaps(
      Selection selection, boolean hasPriority, int maxRecordCount, long nowUs) {
    boolean hasGap = false;
    Iterator<Gap> iterator = gaps.values().iterator();
    while (iterator.hasNext() && selection.hasCapacity(maxRecordCount)) {
      Gap gap = iterator.next();
      if (prioritySenders.contains(gap.chain.sender()) != hasPriority) {
        continue;
      }
      Fetch.Range range =
          findMissingRange(gap, log.getChains().getCount(gap.chain) + 1, maxRecordCount);
      if (range == null || gap.source.isRemoved()) {
        iterator.remove();
      } else {
        hasGap = true;
        if (!isBlocked(gap.chain)) {
          selection.hasUnblockedGap = true;
          offerRanges(selection, gap, range, maxRecordCount, nowUs);
        }
      }
    }
    return hasGap;
  }

  /** Offers {@code first} and the later ranges, since a lossy flood leaves many short ones. */
  private void offerRanges(
      Selection selection, Gap gap, Fetch.Range first, int maxRecordCount, long nowUs) {
    Fetch.Range range = first;
    while (range != null
        && selection.offerRange(gap, range, nowUs)
        && selection.hasCapacity(maxRecordCount)) {
      range =
          findMissingRange(
              gap,
              range.first().sequence() + range.length(),
              maxRecordCount - selection.recordCount);
    }
  }

  private boolean isBlocked(ChainId id) {
    return inbox.isBlocked(id) || awaitsEarlierChain(id);
  }

  /** Returns whether a merge has put a chain that is being fetched before the empty {@code id}. */
  private boolean awaitsEarlierChain(ChainId id) {
    ChainTable chains = log.getChains();
    Chain chain = chains.findChain(id);
    return chain != null
        && chain.getCount() == 0
        && chain.getEarlierHeads().stream()
            .anyMatch(head -> !chains.contains(head) && gaps.containsKey(head.chain()))
        && !chains.isEarlier(id, id);
  }

  private Fetch.@Nullable Range findMissingRange(Gap gap, int minSequence, int maxLength) {
    int first = minSequence;
    while (first <= gap.lastSequence && inbox.isKnown(new RecordId(gap.chain, first))) {
      first++;
    }
    int length = 0;
    while (first + length <= gap.lastSequence
        && length < Math.min(maxLength, Fetch.MAX_RANGE_LENGTH)
        && !inbox.isKnown(new RecordId(gap.chain, first + length))) {
      length++;
    }
    return length == 0 ? null : new Fetch.Range(new RecordId(gap.chain, first), length);
  }
}
