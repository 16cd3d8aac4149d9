package org.guardmesh.node;

import java.io.IOException;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.service.footage.FootageService;
import org.guardmesh.core.service.footage.RecorderStatus;
import org.guardmesh.node.api.EvidenceOperations;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.evidence.Recorder;
import org.guardmesh.node.evidence.export.ExportJobs;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.storage.FootageFiles;
import org.jspecify.annotations.Nullable;

/** A node's footage store and, if it records, its recorder and exports. */
final class NodeEvidence implements AutoCloseable {
  private static final String FOOTAGE_DIRECTORY_NAME = "footage";

  private final FootageFiles files;
  private final FootageService footage;
  private final @Nullable Recorder recorder;
  private final @Nullable ExportJobs exports;

  NodeEvidence(NodeSettings settings, MeshNode mesh, Sessions sessions, EventLoop loop)
      throws IOException {
    files = new FootageFiles(settings.dataDirectory().resolve(FOOTAGE_DIRECTORY_NAME), loop);
    footage = mesh.openFootage(files, settings.footageCapacityBytes());
    sessions.addCaptureListener(footage);
    RecorderSettings recording = settings.recorder();
    recorder =
        recording == null
            ? null
            : new Recorder(
                recording, mesh.getKeyring(), mesh.getPresence(), sessions, footage, loop);
    exports =
        recording == null || recorder == null
            ? null
            : new ExportJobs(recording, recorder::runAfterSync, loop);
  }

  EvidenceOperations createOperations() {
    return new EvidenceOperations(footage, exports);
  }

  FootageService.Status getFootageStatus() {
    return footage.getStatus();
  }

  RecorderStatus.@Nullable State findRecorderState() {
    return recorder == null ? null : recorder.getStatus().state();
  }

  @Override
  public void close() throws IOException {
    try (files;
        recorder;
        exports) {
      footage.close();
    }
  }
}
