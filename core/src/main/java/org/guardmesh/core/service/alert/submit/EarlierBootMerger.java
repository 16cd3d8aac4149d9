package org.guardmesh.core.service.alert.submit;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.ChainTable;
import org.guardmesh.core.service.alert.log.LogFrame;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;

/**
 * Signs the merges of boots that ended before they had learned of the device's older records.
 *
 * <p>No record orders such chains, since each was written without the other. The device's own wall
 * clock is the only evidence, and a merge never contradicts an order that records do state.
 */
public final class EarlierBootMerger implements AlertLog.Observer {
  private record FetchedHead(RecordId id, long createdAtMs) {}

  private final NodeContext context;
  private final ChainTable chains;
  private final Outbox outbox;
  private final Timer timer;

  /** The chains that earlier boots wrote on this disk, oldest first. */
  private final Map<ChainId, Long> startMsByChain = new LinkedHashMap<>();

  private final Map<ChainId, FetchedHead> fetchedHeads = new LinkedHashMap<>();

  public EarlierBootMerger(NodeContext context, AlertLog log, Outbox outbox) {
    this.context = context;
    this.chains = log.getChains();
    this.outbox = outbox;
    this.timer = context.createTimer(this::writeMerges);
  }

  @Override
  public void onRestored(LogFrame frame) {
    if (frame instanceof LogFrame.Entry entry
        && entry
            .record()
            .getId()
            .chain()
            .equals(new ChainId(context.getDeviceId(), entry.writerId()))) {
      startMsByChain.putIfAbsent(entry.record().getId().chain(), entry.receivedAtMs());
    }
  }

  @Override
  public void onAppended(AlertRecord record) {
    RecordId id = record.getId();
    if (id.getSender() == context.getDeviceId()
        && record.getKind() != null
        && !id.chain().equals(outbox.getChain())) {
      fetchedHeads.put(id.chain(), new FetchedHead(id, record.decodeContent().createdAtMs()));
      timer.scheduleNoLaterThan(context.getNowUs() + ChainMerger.MERGE_DELAY_US);
    }
  }

  private void writeMerges() {
    startMsByChain.forEach(
        (id, startMs) -> {
          List<RecordId> namedHeads =
              Objects.requireNonNull(chains.findChain(id)).getEarlierHeads();
          List<RecordId> newHeads =
              fetchedHeads.values().stream()
                  .filter(
                      head -> head.createdAtMs() < startMs && needsMerge(id, namedHeads, head.id()))
                  .map(FetchedHead::id)
                  .collect(Collectors.toList());
          if (!newHeads.isEmpty()) {
            List<RecordId> heads = RecordId.mergeHeads(newHeads, namedHeads);
            outbox.add(
                new RecordBody.Merge(
                    id.bootId(),
                    heads.subList(0, Math.min(heads.size(), AlertRecord.MAX_HEAD_COUNT))));
            // The later chains of this disk follow this one.
            newHeads.forEach(head -> fetchedHeads.remove(head.chain()));
          }
        });
    fetchedHeads.clear();
  }

  private boolean needsMerge(ChainId chain, List<RecordId> namedHeads, RecordId head) {
    if (chain.equals(head.chain()) || chains.isEarlier(chain, head.chain())) {
      return false;
    }
    return !chains.isEarlier(head.chain(), chain)
        || namedHeads.stream()
            .anyMatch(
                named -> named.chain().equals(head.chain()) && named.sequence() < head.sequence());
  }
}
