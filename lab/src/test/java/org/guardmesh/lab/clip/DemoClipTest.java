package org.guardmesh.lab.clip;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.service.video.Preview;
import org.junit.jupiter.api.Test;

class DemoClipTest {
  private final DemoClip clip = DemoClip.load();

  @Test
  void shouldReferenceNoHigherLayerAcrossLoops() {
    List<DemoClip.Frame> frames = readFrames(600);

    assertThat(frames.get(0).isKeyframe()).isTrue();
    for (int index = 1; index < frames.size(); index++) {
      DemoClip.Frame frame = frames.get(index);
      if (frame.isKeyframe()) {
        assertThat(frame.layer()).isZero();
      } else {
        int referenceLayer = frames.get(index - frame.referenceDistance()).layer();
        assertThat(referenceLayer).isLessThanOrEqualTo(frame.layer() == 2 ? 1 : 0);
      }
    }
  }

  @Test
  void shouldMatchTheNominalBitrates() {
    int durationS = 6;
    int[] layerBits = new int[3];
    readFrames(30 * durationS).forEach(f -> layerBits[f.layer()] += 8 * f.payload().length);

    assertThat(layerBits[0] / durationS).isBetween(250_000, 350_000);
    assertThat((layerBits[0] + layerBits[1] + layerBits[2]) / durationS)
        .isBetween(1_050_000, 1_300_000);
  }

  @Test
  void shouldAnswerAKeyframeRequestAtAnyPosition() {
    for (int position = 0; position < 200; position++) {
      DemoClip.Camera camera = clip.openCamera();
      for (int index = 0; index < position; index++) {
        camera.readFrame();
      }
      camera.requestKeyframe();
      assertThat(camera.readFrame().isKeyframe()).isTrue();
      assertThat(camera.readFrame().isKeyframe()).isFalse();
    }
  }

  @Test
  void shouldHaveAWebpPreviewWithinTheTargetSize() {
    assertThat(clip.getPreview()).hasSizeLessThanOrEqualTo(Preview.TARGET_PAYLOAD_BYTES);
    assertThat(new String(clip.getPreview(), 8, 4, StandardCharsets.US_ASCII)).isEqualTo("WEBP");
  }

  private List<DemoClip.Frame> readFrames(int frameCount) {
    return Stream.generate(clip.openCamera()::readFrame).limit(frameCount).toList();
  }
}
