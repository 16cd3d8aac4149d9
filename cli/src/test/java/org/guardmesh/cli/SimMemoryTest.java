package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code sim} in a JVM with a small heap, with device IDs that are spread up to 65,535. */
@Timeout(300)
class SimMemoryTest {
  @TempDir private Path directory;

  /** One array of integers that is indexed by ID would take 250 MiB in these devices. */
  @Test
  void memoryFollowsTheDeviceCountNotTheLargestId() throws Exception {
    int exitCode = simulate(1000, 256);

    assertThat(directory.resolve("output.txt")).content().contains("spread: PASS");
    assertThat(exitCode).isZero();
  }

  /** The first venue exhausts the heap, and the second is refused before it starts. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 10_000})
  void venueThatExceedsTheHeapGetsAMessage(int deviceCount) throws Exception {
    int exitCode = simulate(deviceCount, 48);

    assertThat(directory.resolve("output.txt"))
        .content()
        .contains("devices do not fit in a Java heap", "GUARDMESH_JAVA_OPTS=-Xmx")
        .doesNotContain("OutOfMemoryError");
    assertThat(exitCode).isEqualTo(Main.EXIT_BAD_INPUT);
  }

  private int simulate(int deviceCount, int heapMib) throws IOException, InterruptedException {
    StringBuilder devices = new StringBuilder("id,name,role,x_m,y_m,radio,talkgroups\n");
    for (int index = 0; index < deviceCount; index++) {
      int id = 65_535 - index * (65_535 / deviceCount);
      String role = index == 0 ? "screen" : "guard";
      devices.append(
          "%d,Post %d,%s,%d,%d,true,all\n"
              .formatted(id, id, role, index % 40 * 12, index / 40 * 12));
    }
    Files.writeString(directory.resolve("devices.csv"), devices);
    Files.writeString(
        directory.resolve("spread.yaml"),
        """
        name: spread
        warmup_s: 4
        duration_s: 2
        devices: devices.csv
        events: [{at_s: 0, action: alert, devices: 65535, text: Evacuate}]
        """);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Xmx" + heapMib + "m",
                "--class-path=" + System.getProperty("java.class.path"),
                Main.class.getName(),
                "sim",
                "spread.yaml",
                "--output=out",
                "--threads=2")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.txt").toFile())
            .start();
    try {
      return process.waitFor();
    } finally {
      process.destroyForcibly();
    }
  }
}
