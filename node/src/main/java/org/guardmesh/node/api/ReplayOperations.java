package org.guardmesh.node.api;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.api.session.HeardTransmission;
import org.guardmesh.core.api.session.SpeechHistory;
import org.guardmesh.core.platform.NodeContext;
import org.jspecify.annotations.Nullable;

/** The operations that read {@link SpeechHistory}. No replayed frame has the form of a live one. */
final class ReplayOperations {
  private final SpeechHistory history;
  private final NodeContext context;

  ReplayOperations(SpeechHistory history, NodeContext context) {
    this.history = history;
    this.context = context;
  }

  void register(Operations operations) {
    operations.addReport("transmissions", this::listTransmissions);
    operations.addImmediate(
        "get_transmission", "GET /transmission", List.of("id"), this::readTransmission);
  }

  private Map<String, ?> listTransmissions() {
    return Json.createObject(
        "transmissions", history.listTransmissions().stream().map(this::formatSummary).toList());
  }

  private Map<String, ?> readTransmission(Request request) throws ApiException {
    long id = request.getLong("id", 1, Request.MAX_SAFE_INTEGER);
    for (HeardTransmission transmission : history.listTransmissions()) {
      if (transmission.getId() == id) {
        Map<String, @Nullable Object> result = formatSummary(transmission);
        result.put(
            "frames",
            transmission.readFrames().stream().map(ReplayOperations::formatFrame).toList());
        return result;
      }
    }
    throw new ApiException(
        404, "not_found", "id", "id " + id + " is not a transmission that this device still keeps");
  }

  private Map<String, @Nullable Object> formatSummary(HeardTransmission transmission) {
    return Json.createObject(
        "id", transmission.getId(),
        "source", transmission.getSource(),
        "source_name", transmission.getTalker().name(),
        "source_staff_id", transmission.getTalker().staffId(),
        "talkgroup", transmission.getTalkgroup(),
        "age_ms", (context.getNowUs() - transmission.getStartUs()) / 1000,
        "duration_ms", transmission.getLastOffsetMs());
  }

  private static Map<String, ?> formatFrame(HeardTransmission.Frame frame) {
    return Json.createObject(
        "offset_ms", frame.offsetMs(),
        "payload", Base64.getEncoder().encodeToString(frame.payload()));
  }
}
