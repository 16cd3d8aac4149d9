package org.guardmesh.core.service.alert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.log.LogFrame;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.wire.WireWriter;

/**
 * Writes a log file directly, which is faster than submitting its records and has no rate limit.
 */
final class LogBuilder {
  private final TestNetwork network;
  private final List<LogFrame> frames = new ArrayList<>();
  private final Map<Integer, AlertRecord> lastRecordBySender = new HashMap<>();
  private final Map<Integer, Keyring> keyringBySender = new HashMap<>();
  private int bootCount;
  private long writerId = 1;

  /** Each sender must be enrolled in {@code network}, which happens when its first device boots. */
  LogBuilder(TestNetwork network) {
    this.network = network;
  }

  static byte[] encodeFrames(List<LogFrame> frames) {
    WireWriter file = new WireWriter();
    frames.forEach(frame -> frame.encode(file));
    return file.toByteArray();
  }

  /** Makes each sender's next record start a chain that follows its previous one. */
  void restartSenders() {
    bootCount++;
  }

  /** Makes each sender's next record start a chain that names no earlier one. */
  void restartSendersWithEmptyDisks() {
    restartSenders();
    lastRecordBySender.clear();
  }

  /** Stores the next records in another boot of the log's device. */
  void restartWriter() {
    writerId++;
  }

  /** Signs the next records of {@code sender} with its key in the venue of {@code authority}. */
  void setAuthority(int sender, VenueAuthority authority) {
    keyringBySender.put(sender, new Keyring(authority.issueCredentials(sender)));
  }

  /** Appends a record of {@code sender}, and returns its ID. */
  String addRecord(int sender, AlertApi.Draft draft) {
    return addRecord(sender, new RecordBody.Content(0, new Position(0, 0), draft, null, Map.of()));
  }

  String addRecord(int sender, RecordBody body) {
    Keyring keyring =
        keyringBySender.computeIfAbsent(
            sender, id -> new Keyring(network.getAuthority().issueCredentials(id)));
    ChainId chain = new ChainId(sender, sender + ((long) bootCount << Integer.SIZE));
    AlertRecord last = lastRecordBySender.get(sender);
    AlertRecord previous = last != null && last.getId().chain().equals(chain) ? last : null;
    List<RecordId> heads = last != null && previous == null ? List.of(last.getId()) : List.of();
    RecordId id = new RecordId(chain, previous == null ? 1 : previous.getId().sequence() + 1);

    AlertRecord record = AlertRecord.sign(keyring, id, previous, heads, body);
    lastRecordBySender.put(sender, record);
    frames.add(new LogFrame.Entry(frames.size() + 1, writerId, 0, false, record, 0));
    return id.toString();
  }

  /** Returns the contents of a disk that holds the records. */
  Map<String, byte[]> createFiles() {
    byte[] bytes = encodeFrames(frames);
    return Map.of("alerts-v1-00000001.log", bytes, "alerts-v1-00000001.mirror", bytes.clone());
  }
}
