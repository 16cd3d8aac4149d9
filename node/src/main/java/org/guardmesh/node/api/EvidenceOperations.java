package org.guardmesh.node.api;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.footage.FootageService;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.node.evidence.export.ExportJobs;
import org.guardmesh.node.evidence.export.IncidentExport;
import org.guardmesh.node.storage.IoErrors;
import org.jspecify.annotations.Nullable;

/** The API's operations on recorders, stored footage, photos and exports. */
public final class EvidenceOperations {
  private final FootageService footage;
  private final @Nullable ExportJobs exports;

  /** {@code exports} is null unless this node records. */
  public EvidenceOperations(FootageService footage, @Nullable ExportJobs exports) {
    this.footage = footage;
    this.exports = exports;
  }

  void addTo(Operations operations) {
    operations.addReport("evidence", this::describeEvidence);
    operations.add("add_photo", "POST /photos", List.of("jpeg"), this::addPhoto);
    operations.add("get_photo", "GET /photos", List.of("subject", "sender"), this::fetchPhoto);
    operations.addImmediate(
        "start_export", "POST /exports", List.of("alert_id", "whole_incident"), this::startExport);
    operations.addImmediate(
        "get_export", "GET /exports", List.of("id"), request -> formatJob(getJob(request)));
    operations.add("read_export", "GET /export-data", List.of("id", "offset"), this::readExport);
  }

  private Map<String, ?> describeEvidence() {
    FootageService.Status status = footage.getStatus();
    return Json.createObject(
        "recorders",
            footage.getRecorders().entrySet().stream()
                .map(
                    recorder ->
                        Json.createObject(
                            "id",
                            recorder.getKey(),
                            "state",
                            recorder.getValue().state(),
                            "free_mib",
                            recorder.getValue().freeMib()))
                .toList(),
        "footage",
            Json.createObject(
                "clip_count",
                status.clipCount(),
                "bytes",
                status.byteCount(),
                "capacity_bytes",
                status.capacityBytes(),
                "evicted_clip_count",
                status.evictedClipCount(),
                "error",
                status.error()));
  }

  private void addPhoto(Request request, Consumer<Map<String, ?>> reply)
      throws ApiException, RefusedException {
    byte[] photo = request.getBase64("jpeg");
    footage.addPhoto(
        photo,
        failure ->
            reply.accept(
                Json.createObject(
                    "subject",
                    failure == null ? PhotoId.compute(photo).toSubject() : null,
                    "failure",
                    failure == null ? null : IoErrors.describe(failure))));
  }

  private void fetchPhoto(Request request, Consumer<Map<String, ?>> reply)
      throws ApiException, RefusedException {
    PhotoId id = PhotoId.parseSubject(request.getString("subject"));
    if (id == null) {
      throw request.createValueError("subject", "'photo:' and 32 hexadecimal digits");
    }
    footage.fetchPhoto(
        id, request.getDeviceId("sender"), photo -> reply.accept(formatBytes("jpeg", photo)));
  }

  private Map<String, ?> startExport(Request request) throws ApiException, RefusedException {
    String alertId = request.getString("alert_id");
    if (!alertId.matches("[0-9][0-9A-Za-z-]{0,63}")) {
      throw request.createValueError("alert_id", "the ID of an alert");
    }
    return formatJob(getExports().startJob(alertId, request.getBoolean("whole_incident", false)));
  }

  private void readExport(Request request, Consumer<Map<String, ?>> reply)
      throws ApiException, RefusedException {
    ExportJobs.Job job = getJob(request);
    if (job.summary() == null) {
      throw new RefusedException("not_finished", "the export is running or has failed");
    }
    getExports()
        .readPart(
            job,
            request.getLong("offset", 0, Request.MAX_SAFE_INTEGER, 0),
            part -> reply.accept(formatBytes("data", part)));
  }

  private ExportJobs getExports() throws RefusedException {
    if (exports == null) {
      throw new RefusedException(
          "not_recording", "this node does not record; export on a recorder");
    }
    return exports;
  }

  private ExportJobs.Job getJob(Request request) throws ApiException, RefusedException {
    ExportJobs.Job job = getExports().findJob(request.getString("id"));
    if (job == null) {
      throw new ApiException(404, "not_found", "id", "id is not this node's latest export");
    }
    return job;
  }

  private static Map<String, ?> formatJob(ExportJobs.Job job) {
    IncidentExport.Summary summary = job.summary();
    return Json.createObject(
        "id", job.id(),
        "alert_id", job.alertId(),
        "state", job.isRunning() ? "running" : summary == null ? "failed" : "finished",
        "file", job.file().toString(),
        "failure", job.error(),
        "summary",
            summary == null
                ? null
                : Json.createObject(
                    "video_count",
                    summary.videoCount(),
                    "voice_count",
                    summary.voiceCount(),
                    "photo_count",
                    summary.photoCount(),
                    "gap_count",
                    summary.gapCount(),
                    "pending_count",
                    summary.pendingCount(),
                    "signed",
                    summary.isSigned()));
  }

  static Map<String, ?> formatBytes(String name, byte @Nullable [] bytes) {
    return Json.createObject(
        name, bytes == null ? null : Base64.getEncoder().encodeToString(bytes));
  }
}
