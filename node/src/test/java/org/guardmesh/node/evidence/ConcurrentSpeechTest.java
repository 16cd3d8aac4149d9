package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.junit.jupiter.api.Test;

final class ConcurrentSpeechTest extends RecordingTestBase {
  @Test
  void twoClientsOnOneTalkgroupGetAFileEach() throws IOException {
    List<EvidenceRecord> records = new ArrayList<>();
    for (long number = 0; number < 50; number++) {
      EvidenceRecord sent = createVoice(number);
      records.add(sent);
      records.add(
          new EvidenceRecord(
              RecordType.VOICE,
              sent.wallTimeMs(),
              sent.clockUs(),
              sent.device(),
              number + VoiceFrame.CONCURRENT_NUMBER_OFFSET,
              0,
              List.of("north"),
              sent.payload()));
    }
    writeRun(0, records);

    assertThat(listRows(exportTimeline(selectPeriod(0, 1000)), "voice"))
        .containsExactly("0-980 50 frames, opus", "0-980 50 frames, opus");
  }
}
