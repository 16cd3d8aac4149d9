package org.guardmesh.node.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.guardmesh.node.doctor.Doctor.Finding;
import org.guardmesh.node.doctor.Doctor.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RtpChecksTest {
  @ParameterizedTest
  @CsvSource({"rtp_dropped_payload_type, FAIL", "rtp_dropped_signaling, WARN"})
  void idleInputFailsOnlyIfItDiscardsMedia(String counter, Verdict expected) {
    Map<String, Object> discard = Map.of("counter", counter, "count", 5, "age_ms", 100);
    List<Finding> findings = new ArrayList<>();

    RtpChecks.checkInput(
        Map.of("setting", "rtp_voice_input", "frame_age_ms", 30_000, "discards", List.of(discard)),
        findings);

    assertThat(findings).extracting(Finding::verdict).containsExactly(Verdict.OK, expected);
  }
}
