package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.node.evidence.export.AlertSelector.DatedAlert;
import org.guardmesh.node.evidence.export.EventSummary.PhotoOrder;
import org.guardmesh.node.evidence.export.EventSummary.Sighting;

/** Summarizes the orders that carried a photo, with who saw them and who replied. */
record PhotoOrderAnalysis(RecordingIndex index, long wallOffsetMs) {
  private static final String SIGHTING_TYPE = "seen_here";

  /** Returns those of {@code records} that were open at some time in {@code period}. */
  List<PhotoOrder> listOrders(List<DatedAlert> records, ExportSelection period) {
    Map<String, List<DatedAlert>> repliesBySubject =
        records.stream()
            .sorted(Comparator.comparingLong(DatedAlert::latestMs))
            .collect(Collectors.groupingBy(dated -> dated.alert().subject()));
    List<PhotoOrder> orders = new ArrayList<>();
    for (DatedAlert order : records) {
      PhotoId photo = order.alert().orderPhoto();
      if (photo != null) {
        List<DatedAlert> replies = repliesBySubject.getOrDefault(order.alert().id(), List.of());
        long endMs =
            replies.stream()
                .filter(reply -> reply.alert().kind().equals("resolve"))
                .mapToLong(DatedAlert::latestMs)
                .reduce(Long.MAX_VALUE, Math::min);
        if (period.overlaps(order.earliestMs(), Math.max(order.latestMs(), endMs))) {
          orders.add(createOrder(order, photo, replies, endMs));
        }
      }
    }
    orders.sort(Comparator.comparingLong(PhotoOrder::sentMs));
    return orders;
  }

  private PhotoOrder createOrder(
      DatedAlert order, PhotoId photo, List<DatedAlert> replies, long endMs) {
    return new PhotoOrder(
        order.alert().id(),
        photo.hex(),
        IncidentAnalysis.getAuthor(index, order),
        order.alert().subject(),
        order.alert().text(),
        order.latestMs() + wallOffsetMs,
        endMs == Long.MAX_VALUE ? null : endMs + wallOffsetMs,
        replies.stream()
            .flatMap(reply -> reply.alert().confirmerKeys().stream())
            .distinct()
            .count(),
        replies.stream()
            .filter(reply -> reply.alert().kind().equals("alert"))
            .filter(reply -> reply.alert().type().equals(SIGHTING_TYPE))
            .map(
                reply ->
                    new Sighting(
                        reply.latestMs() + wallOffsetMs,
                        IncidentAnalysis.getAuthor(index, reply),
                        reply.alert().position()))
            .toList());
  }
}
