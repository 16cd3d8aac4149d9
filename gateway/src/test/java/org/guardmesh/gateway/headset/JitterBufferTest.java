package org.guardmesh.gateway.headset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.guardmesh.gateway.audio.VoiceEncoder;
import org.junit.jupiter.api.Test;

class JitterBufferTest {
  private static final long FRAME_US = VoiceEncoder.FRAME_US;
  private static final int FRAME_LENGTH = VoiceEncoder.getFrameLength(AudioDevice.SAMPLE_RATE_HZ);
  private static final long MAX_AGE_US = 400_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final JitterBuffer buffer = new JitterBuffer();

  /** Returns the times of the audible blocks. Frame N is captured at N frame durations. */
  private List<Long> playTone(int frameCount, LongUnaryOperator arrivalUs) {
    VoiceEncoder encoder = new VoiceEncoder(AudioDevice.SAMPLE_RATE_HZ);
    short[] tone = new short[FRAME_LENGTH];
    for (int index = 0; index < tone.length; index++) {
      tone[index] = (short) (8_000 * Math.sin(2 * Math.PI * index / 96));
    }
    List<Long> audibleTimesUs = new ArrayList<>();
    for (long nowUs = 0; nowUs < frameCount * FRAME_US + 2 * MAX_AGE_US; nowUs += FRAME_US) {
      for (long number = 0; number < frameCount; number++) {
        if (arrivalUs.applyAsLong(number) == nowUs) {
          buffer.addFrame(
              new JitterBuffer.Frame(
                  number, nowUs, number * FRAME_US + MAX_AGE_US, encoder.encodeFrame(tone)));
        }
      }
      int[] block = new int[FRAME_LENGTH];
      buffer.addSamples(block, nowUs, nowUs);
      if (Arrays.stream(block).max().orElseThrow() > 500) {
        audibleTimesUs.add(nowUs);
      }
    }
    return audibleTimesUs;
  }

  @Test
  void playsBundlesOfThreeFramesWithoutAGap() {
    List<Long> timesUs = playTone(90, number -> (number / 3 * 3 + 4) * FRAME_US);

    assertThat(timesUs).hasSize(90);
    assertThat(timesUs.get(89) - timesUs.get(0)).isEqualTo(89 * FRAME_US);
  }

  @Test
  void concealsALostFrame() {
    assertThat(playTone(30, number -> number == 10 ? NEVER : (number + 2) * FRAME_US)).hasSize(30);
  }

  @Test
  void playsNoFrameThatWouldEndAfterItsDeadline() {
    assertThat(playTone(30, number -> number * FRAME_US + MAX_AGE_US)).isEmpty();
  }

  @Test
  void dropsOnlyThePartOfABacklogThatWouldPlayAfter300Ms() {
    List<Long> timesUs =
        playTone(200, number -> (number >= 20 && number < 38 ? 38 : number + 1) * FRAME_US);

    assertThat(timesUs).hasSize(196);
    assertThat(timesUs.get(195) - 199 * FRAME_US).isLessThan(300_000);
  }

  @Test
  void playsEverythingFromAPathThatIsAlwaysSlow() {
    assertThat(playTone(90, number -> (number / 3 * 3 + 16) * FRAME_US)).hasSize(90);
  }

  @Test
  void playsSpeechAfterPayloadsThatAreNotOpus() {
    Random random = new Random(1);
    for (int number = 0; number < 2_000; number++) {
      byte[] payload = new byte[random.nextInt(400)];
      random.nextBytes(payload);
      buffer.addFrame(new JitterBuffer.Frame(number, -MAX_AGE_US, -1, payload));
    }

    assertThat(playTone(30, number -> (number + 2) * FRAME_US)).hasSize(30);
  }
}
