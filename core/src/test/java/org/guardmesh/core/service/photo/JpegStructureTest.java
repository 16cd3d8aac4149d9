package org.guardmesh.core.service.photo;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.guardmesh.core.platform.RefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JpegStructureTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAWholeFileWithATrailerAndRefusesEveryTruncation(boolean isProgressive) {
    byte[] jpeg = TestPhotos.encodeNoise(40, 30, isProgressive, 1);

    assertThatCode(() -> JpegStructure.checkFile(Arrays.copyOf(jpeg, jpeg.length + 9)))
        .doesNotThrowAnyException();
    for (int length = 3; length < jpeg.length; length++) {
      byte[] prefix = Arrays.copyOf(jpeg, length);
      assertThatThrownBy(() -> JpegStructure.checkFile(prefix)).hasMessageContaining("truncated");
    }
  }

  @Test
  void refusesAFileWhoseMiddleIsOverwritten() {
    for (int seed = 0; seed < 50; seed++) {
      byte[] jpeg = TestPhotos.createPhoto(1);
      byte[] garbage = new byte[4096];
      new SplittableRandom(seed).nextBytes(garbage);
      System.arraycopy(garbage, 0, jpeg, seed % 2 == 0 ? 3 : 20_000, garbage.length);

      assertThatThrownBy(() -> JpegStructure.checkFile(jpeg)).isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void refusesAnEmptyImageAndTooManyPixels() {
    assertThatThrownBy(() -> JpegStructure.checkFile(new byte[] {-1, -40, -1, -39}))
        .hasMessageContaining("no baseline or progressive image");
    assertThatThrownBy(() -> JpegStructure.checkFile(TestPhotos.encodeNoise(4097, 1, false, 1)))
        .hasMessage("the photo has 4097 x 1 pixels; the limit is 4096 a side");
  }
}
