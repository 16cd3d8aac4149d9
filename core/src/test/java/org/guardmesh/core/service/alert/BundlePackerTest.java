package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.BundlePacker;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

/** The position of a chain's merge, for queues that are not in log order, and compression. */
final class BundlePackerTest implements AlertApi.Listener {
  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices = network.addGuards(2);
  private String firstId;
  private String mergeId;
  private String otherId;
  private AlertLog recordLog;
  private Map<String, byte[]> filesBeforeMerge;

  @Test
  void putsTheMergeDirectlyBeforeTheFirstRecordInEveryQueueOrder() {
    AlertLog log = loadLog(true);

    assertThat(packIds(log, mergeId, otherId, firstId)).containsExactly(otherId, mergeId, firstId);
    assertThat(packIds(log, mergeId, firstId, otherId)).containsExactly(mergeId, firstId, otherId);
    assertThat(packIds(log, firstId, otherId, mergeId)).containsExactly(mergeId, firstId, otherId);
    assertThat(packIds(log, firstId, otherId, firstId)).containsExactly(mergeId, firstId, otherId);
  }

  @Test
  void putsTheMergeAfterTheFirstRecordIfTheLogLacksTheEarlierChain() {
    assertThat(packIds(loadLog(false), mergeId, firstId)).containsExactly(firstId, mergeId);
  }

  @Test
  void putsAMergeThatIsNotInTheLogYetBeforeTheFirstRecord() {
    AlertRecord merge = loadLog(true).readRecord(RecordId.parse(mergeId));
    TestDevice device = devices.get(0);
    device.getFiles().putAll(filesBeforeMerge);
    AlertLog log = new AlertLog(device.bootLinkStack().context(), device, this);
    log.load(entry -> false);
    log.getChains().addHeads(merge);

    assertThat(packIds(log, firstId)).containsExactly(mergeId, firstId);
  }

  @Test
  void broadcastsMoreRecordsThanFitUncompressed() {
    List<AlertRecord> records =
        createRecords(30, index -> 1, index -> "Gate " + index + " is clear");

    Bundle bundle = new BundlePacker(recordLog).takeForBroadcast(new ArrayDeque<>(records), 0);

    assertThat(bundle.computeEncodedSize()).isLessThanOrEqualTo(Bundle.MAX_BYTES);
    assertThat(bundle.getSize()).isGreaterThan(Bundle.MAX_BYTES * 5 / 4);
    assertRoundTrip(bundle);
  }

  @Test
  void encodesRecordsOfAnySendersSizesAndOrderWithinTheirWholeSize() {
    Random random = new Random(1);
    List<AlertRecord> records =
        createRecords(
            40,
            index -> 1 + random.nextInt(2),
            index -> new BigInteger(1 + random.nextInt(3000), random).toString(36));

    assertRoundTrip(new Bundle(records));
    Collections.shuffle(records, random);
    assertRoundTrip(new Bundle(records));
  }

  @Override
  public void onAlertsAvailable() {}

  @Override
  public void onAlertStatus(String id, AlertApi.Status status) {}

  private static void assertRoundTrip(Bundle bundle) {
    WireWriter writer = new WireWriter();
    bundle.encode(writer);

    assertThat(writer.getSize()).isLessThanOrEqualTo(bundle.getSize());
    assertThat(Bundle.decode(new WireReader(writer.toByteArray())))
        .usingRecursiveComparison()
        .isEqualTo(bundle);
  }

  private List<AlertRecord> createRecords(
      int count, IntUnaryOperator senderByIndex, IntFunction<String> textByIndex) {
    AlertClient.bootAll(devices).forEach(client -> client.getDevice().crash());
    LogBuilder builder = new LogBuilder(network);
    List<RecordId> ids = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Draft draft = Draft.ofText(textByIndex.apply(index), false);
      ids.add(RecordId.parse(builder.addRecord(senderByIndex.applyAsInt(index), draft)));
    }
    recordLog = loadLog(builder);
    return new ArrayList<>(recordLog.readPublishedRecords(ids));
  }

  /** Loads a log in which only a merge orders the chains of device 1. */
  private AlertLog loadLog(boolean hasEarlierChain) {
    AlertClient.bootAll(devices).forEach(client -> client.getDevice().crash());
    LogBuilder builder = new LogBuilder(network);
    LogBuilder earlierBuilder = hasEarlierChain ? builder : new LogBuilder(network);
    String earlierId = earlierBuilder.addRecord(1, Draft.ofText("earlier", false));
    builder.restartSendersWithEmptyDisks();
    firstId = builder.addRecord(1, Draft.ofText("first", false));
    filesBeforeMerge = builder.createFiles();
    mergeId = builder.addRecord(1, new RecordBody.Merge(List.of(RecordId.parse(earlierId))));
    otherId = builder.addRecord(2, Draft.ofText("other", false));
    return loadLog(builder);
  }

  private AlertLog loadLog(LogBuilder builder) {
    TestDevice device = devices.get(1);
    device.getFiles().putAll(builder.createFiles());
    AlertLog log = new AlertLog(device.bootLinkStack().context(), device, this);
    log.load(entry -> false);
    return log;
  }

  private static List<String> packIds(AlertLog log, String... queuedIds) {
    ArrayDeque<AlertRecord> queue = new ArrayDeque<>();
    for (String id : queuedIds) {
      queue.add(log.readRecord(RecordId.parse(id)));
    }
    return new BundlePacker(log)
        .takeForRepair(queue).records().stream().map(record -> record.getId().toString()).toList();
  }
}
