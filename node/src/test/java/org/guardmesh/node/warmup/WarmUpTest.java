package org.guardmesh.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void incidentExercisesAlertsVideoAndVoiceOverThreeHops() throws IOException {
    WarmUp.Result result;
    try (WarmUp warmUp = new WarmUp()) {
      while (!warmUp.isFinished()) {
        warmUp.runStep();
      }
      result = warmUp.getResult();
      assertThat(warmUp.sumCounter(MediaCounter.MEDIA_PARTS_FORWARDED)).isGreaterThan(256);
      assertThat(warmUp.sumCounter(MediaCounter.MEDIA_CLAIMS_SENT)).isGreaterThan(256);
    }

    assertThat(result.videoFrameCount()).isGreaterThan(75);
    assertThat(result.voiceFrameCount()).isGreaterThan(256);
    assertThat(result.eventNames()).contains("alerts", "alert_status", "video_codec");
  }
}
