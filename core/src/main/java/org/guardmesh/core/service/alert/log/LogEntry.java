package org.guardmesh.core.service.alert.log;

import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;
import org.jspecify.annotations.Nullable;

/** What a node keeps in memory for each unexpired record. The record itself may be only on disk. */
public final class LogEntry {
  final long index;
  final long writerId;
  final long storedAtS;
  final long receivedAtMs;
  final AlertApi.@Nullable Kind kind;
  final boolean isExpiry;
  final boolean isBookkeeping;

  final boolean isLate;

  /** The frame, while it is recent or not yet synced. */
  LogFrame.@Nullable Entry cachedFrame;

  /** A file that has the frame at {@link #fileOffset}, once it is synced. */
  @Nullable SegmentFile file;

  long fileOffset;

  /** Whether start-up found two intact copies of the frame, one of them in a mirror. */
  boolean hasSecondCopy;

  /** Whether the record is one of the {@link ForeignRecords}. */
  boolean isForeign;

  /** The record that resolves this one, if there is one. */
  @Nullable RecordId resolutionId;

  /** That record, while it waits for its predecessors. */
  @Nullable AlertRecord pendingResolution;

  private final ChainId chain;
  private final int sequence;

  /**
   * Creates the entry of {@code frame}. All entries of a chain share the instance {@code chain}.
   */
  LogEntry(LogFrame.Entry frame, ChainId chain) {
    this.index = frame.index();
    this.writerId = frame.writerId();
    this.storedAtS = frame.storedAtS();
    this.receivedAtMs = frame.receivedAtMs();
    this.kind = frame.record().getKind();
    this.isExpiry = frame.record().isExpiry();
    this.isBookkeeping = frame.record().isBookkeeping();

    this.isLate = frame.isLate();
    this.chain = chain;
    this.sequence = frame.record().getId().sequence();
  }

  public long getStoredAtS() {
    return storedAtS;
  }

  public AlertApi.@Nullable Kind getKind() {
    return kind;
  }

  public @Nullable RecordId getResolutionId() {
    return resolutionId;
  }

  public boolean isExpiry() {
    return isExpiry;
  }

  public RecordId getId() {
    return new RecordId(chain, sequence);
  }
}
