package org.guardmesh.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostLoadMeterTest {
  @Test
  void eachShareIsThatOfItsHighestInterval(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("stat");
    HostLoadMeter meter = new HostLoadMeter(file);
    for (String ticks :
        List.of("900 0 0 0 0 0 0 900", "950 25 0 20 5 0 0 900", "950 25 0 95 5 0 0 925")) {
      Files.writeString(file, "cpu  " + ticks + " 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n");
      meter.takeSample();
    }

    assertThat(meter.createResult(true)).isEqualTo(new RunResult.HostLoad(0.75, 0.25, true));
  }

  @Test
  void missingStatisticsGiveZeroShares(@TempDir Path directory) {
    HostLoadMeter meter = new HostLoadMeter(directory.resolve("stat"));
    meter.takeSample();
    meter.takeSample();

    assertThat(meter.createResult(false)).isEqualTo(new RunResult.HostLoad(0, 0, false));
  }
}
