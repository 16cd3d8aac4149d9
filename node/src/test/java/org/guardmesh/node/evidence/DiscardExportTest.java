package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.service.footage.ClipFrame;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.core.service.footage.ClipManifest;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.junit.jupiter.api.Test;

/** What a device's input has discarded is a gap in the export, however short. */
class DiscardExportTest extends RecordingTestBase {
  @Test
  void adjacentMarkersAreOneGapWithItsCause() throws IOException {
    List<EvidenceRecord> records = new ArrayList<>(createVideo(0, 12));
    records.addAll(createVideo(30, 40));
    List<ClipFrame> frames = new ArrayList<>();
    records.forEach(record -> frames.add(describeFrame(ClipFrame.Kind.VIDEO, record, 0)));
    frames.add(createMarker(ClipFrame.Kind.DISCARDED_VIDEO, 1100, 2100, "packets were lost"));
    frames.add(createMarker(ClipFrame.Kind.DISCARDED_VIDEO, 2100, 3000, "no keyframe"));
    frames.add(createMarker(ClipFrame.Kind.DISCARDED_VOICE, 3200, 3240, "not Opus"));
    byte[] manifest = new ClipManifest(new ClipId(5, 0), 0, null, false, frames).encode();
    records.add(
        new EvidenceRecord(
            RecordType.CLIP, ORIGIN_MS + 4000, 4_000_000, 1, 4_000_000, 1, List.of(), manifest));
    writeRun(0, records);

    assertThat(listRows(exportTimeline(selectPeriod(0, 3900)), "gap"))
        .containsExactly("1100-3000 no video: packets were lost", "3200-3240 no voice: not Opus");
  }

  private static ClipFrame createMarker(
      ClipFrame.Kind kind, long startMs, long endMs, String cause) {
    return new ClipFrame(kind, endMs, 1000 * (endMs - startMs), 1000 * endMs, cause, 1, endMs);
  }
}
