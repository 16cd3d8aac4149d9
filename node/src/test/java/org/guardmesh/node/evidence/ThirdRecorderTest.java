package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.evidence.export.EventAnalysis;
import org.guardmesh.node.evidence.export.EventSummary;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.guardmesh.node.evidence.export.IncidentExport;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Devices upload to two recorders, so a third must say that it may lack footage. */
@Gate
class ThirdRecorderTest {
  private static final String GAP_TEXT = "uploads went to two recorders with lower IDs";

  @TempDir Path directory;

  @Test
  void onlyTheThirdRecordersExportAndReportHaveAGap() throws Exception {
    List<Member> screens =
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new Member(id, "S" + id, Role.SCREEN, new Position(id, 0), List.of()))
            .toList();
    try (LocalNodes nodes =
        new LocalNodes(directory, screens, id -> "lan_interface = lo\nrecord = true")) {
      for (int id : List.of(2, 3)) {
        SocketClient client = nodes.connect(id);
        Waits.waitUntil(
            "screen " + id + " has heard every recorder",
            () -> client.call("get_evidence").at("/result/recorders").size() == 3);
        client.call("submit_alert", "text", "Theft");
        Waits.waitUntil(
            "screen " + id + " has recorded an alert",
            () -> !new IncidentExport(getData(id)).listIncidents().isEmpty());
      }
      Waits.waitUntil("the report has the gap", () -> listGaps(3).contains(GAP_TEXT));
    }

    assertThat(exportTimeline(3)).contains(GAP_TEXT);
    assertThat(exportTimeline(2)).doesNotContain(GAP_TEXT);
    assertThat(listGaps(2)).doesNotContain(GAP_TEXT);
  }

  private Path getData(int deviceId) {
    return directory.resolve(deviceId + "/data");
  }

  private String listGaps(int deviceId) throws IOException {
    EventSummary summary =
        EventAnalysis.summarizeRecording(getData(deviceId), Long.MIN_VALUE, Long.MAX_VALUE);
    return summary.recorderGaps().toString();
  }

  private String exportTimeline(int deviceId) throws IOException {
    Path output = directory.resolve("export-" + deviceId);
    new IncidentExport(getData(deviceId)).writeExport(ExportSelection.ALL, output);
    return Files.readString(output.resolve(IncidentExport.TIMELINE_FILE_NAME));
  }
}
