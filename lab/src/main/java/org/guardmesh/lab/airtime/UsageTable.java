package org.guardmesh.lab.airtime;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sums radio frames by purpose. */
final class UsageTable {
  private static final class Totals {
    long frameCount;
    long messageCount;
    double byteCount;
    double airtimeUs;
  }

  private final Map<Purpose, Totals> totalsByPurpose = new HashMap<>();

  /** Counts the frame for its first message, and divides its size and time by message size. */
  void addFrame(List<DatagramLabels.Part> parts, int sizeBytes, int airtimeUs) {
    double messageBytes = 0;
    for (DatagramLabels.Part part : parts) {
      messageBytes += part.byteCount();
    }
    getTotals(parts.get(0).purpose()).frameCount++;
    for (DatagramLabels.Part part : parts) {
      Totals totals = getTotals(part.purpose());
      totals.messageCount++;
      totals.byteCount += sizeBytes * (part.byteCount() / messageBytes);
      totals.airtimeUs += airtimeUs * (part.byteCount() / messageBytes);
    }
  }

  void addTable(UsageTable other) {
    other.totalsByPurpose.forEach(
        (purpose, added) -> {
          Totals totals = getTotals(purpose);
          totals.frameCount += added.frameCount;
          totals.messageCount += added.messageCount;
          totals.byteCount += added.byteCount;
          totals.airtimeUs += added.airtimeUs;
        });
  }

  /** Returns one row for each purpose, by descending airtime. */
  List<AirtimeSplit.Usage> listRows() {
    double totalUs = totalsByPurpose.values().stream().mapToDouble(each -> each.airtimeUs).sum();
    return totalsByPurpose.entrySet().stream()
        .map(entry -> createRow(entry.getKey(), entry.getValue(), totalUs))
        .sorted(
            Comparator.comparingDouble((AirtimeSplit.Usage row) -> -row.airtimeMs())
                .thenComparing(AirtimeSplit.Usage::trafficClass)
                .thenComparing(AirtimeSplit.Usage::message))
        .toList();
  }

  private static AirtimeSplit.Usage createRow(Purpose purpose, Totals totals, double totalUs) {
    return new AirtimeSplit.Usage(
        purpose.formatTrafficClass(),
        purpose.formatMessage(),
        totals.frameCount,
        totals.messageCount,
        Math.round(totals.byteCount),
        Math.round(totals.airtimeUs) / 1e3,
        Math.round(1e4 * totals.airtimeUs / totalUs) / 1e4);
  }

  private Totals getTotals(Purpose purpose) {
    return totalsByPurpose.computeIfAbsent(purpose, unused -> new Totals());
  }
}
