package org.guardmesh.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpTest {
  @ParameterizedTest
  @CsvSource({"SHORT, 50, 25", "LONG, 256, 75"})
  void incidentExercisesAlertsVideoAndVoiceOverThreeHops(
      WarmUp.Length length, int compileThreshold, int videoFrameCount) throws IOException {
    WarmUp.Result result;
    try (WarmUp warmUp = new WarmUp(length)) {
      while (!warmUp.isFinished()) {
        warmUp.runStep();
      }
      result = warmUp.getResult();
      assertThat(warmUp.sumCounter(MediaCounter.MEDIA_PARTS_FORWARDED))
          .isGreaterThan(compileThreshold);
      assertThat(warmUp.sumCounter(MediaCounter.MEDIA_CLAIMS_SENT)).isGreaterThan(compileThreshold);
    }

    assertThat(result.videoFrameCount()).isGreaterThan(videoFrameCount);
    assertThat(result.voiceFrameCount()).isGreaterThan(compileThreshold);
    assertThat(result.eventNames()).contains("alerts", "alert_status", "video_codec");
  }
}
