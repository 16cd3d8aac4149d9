package org.guardmesh.core.service.presence;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Reports on one hop towards command.
 *
 * @param receiverId the next hop, or {@link #ALL_SCREENS} on the LAN, in a flood or in a routed
 *     packet
 * @param sequence 8 bits that the acknowledgement repeats
 * @param reports in ascending order of device ID
 */
record ReportBatch(int receiverId, int sequence, List<Report> reports) implements Message {
  static final MessageType<ReportBatch> TYPE = new MessageType<>(88, ReportBatch::decode);
  static final int ALL_SCREENS = 0;

  /** The sequence of a batch for {@link #ALL_SCREENS} that a node has repeated on the LAN. */
  static final int REPEATED = 1;

  /** Leaves room for the header in a datagram. */
  static final int MAX_REPORT_BYTES = 1400;

  /** Removes the first reports of {@code queued} that fit in one batch, and sorts them by ID. */
  static List<Report> takeReports(Collection<Report> queued) {
    List<Report> reports = new ArrayList<>();
    int byteCount = 0;
    for (Iterator<Report> iterator = queued.iterator(); iterator.hasNext(); ) {
      Report report = iterator.next();
      byteCount += report.getMaxEncodedBytes();
      if (byteCount > MAX_REPORT_BYTES) {
        break;
      }
      reports.add(report);
      iterator.remove();
    }
    reports.sort(Comparator.comparingInt(Report::deviceId));
    return reports;
  }

  /** Creates a batch whose times are relative to {@code nowUs}. */
  static ReportBatch create(int receiverId, int sequence, List<Report> reports, long nowUs) {
    List<Report> relativeReports = new ArrayList<>(reports);
    relativeReports.replaceAll(report -> report.shiftClock(-nowUs));
    return new ReportBatch(receiverId, sequence, relativeReports);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(receiverId);
    writer.writeU8(sequence);
    IdList.write(writer, reports.stream().mapToInt(Report::deviceId).toArray());
    reports.forEach(report -> report.encode(writer));
  }

  private static ReportBatch decode(WireReader reader) {
    int receiverId = reader.readU16();
    int sequence = reader.readU8();
    List<Report> reports = new ArrayList<>();
    for (int deviceId : IdList.read(reader, MAX_REPORT_BYTES)) {
      reports.add(Report.decode(deviceId, reader));
    }
    return new ReportBatch(receiverId, sequence, reports);
  }
}
