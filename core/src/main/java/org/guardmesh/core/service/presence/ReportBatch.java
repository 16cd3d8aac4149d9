package org.guardmesh.core.service.presence;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.routing.aggregation.Batch;
import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** Reports on one hop towards command, in ascending order of device ID. */
record ReportBatch(int receiverId, int sequence, List<Report> items) implements Batch<Report> {
  static final MessageType<ReportBatch> TYPE = new MessageType<>(88, ReportBatch::decode);

  /** Creates a batch of {@code reports}, which are in any order. */
  static ReportBatch create(int receiverId, int sequence, List<Report> reports) {
    List<Report> sorted = new ArrayList<>(reports);
    sorted.sort(Comparator.comparingInt(Report::deviceId));
    return new ReportBatch(receiverId, sequence, sorted);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(receiverId);
    writer.writeU8(sequence);
    IdList.write(writer, items.stream().mapToInt(Report::deviceId).toArray());
    items.forEach(report -> report.encode(writer));
  }

  private static ReportBatch decode(WireReader reader) {
    int receiverId = reader.readU16();
    int sequence = reader.readU8();
    List<Report> reports = new ArrayList<>();
    for (int deviceId : IdList.read(reader, MAX_ITEM_BYTES)) {
      reports.add(Report.decode(deviceId, reader));
    }
    return new ReportBatch(receiverId, sequence, reports);
  }
}
