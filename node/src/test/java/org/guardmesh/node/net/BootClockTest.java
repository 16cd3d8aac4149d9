package org.guardmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class BootClockTest {
  private static final long UPTIME_RESOLUTION_US = 10_000;

  /** The uptime counts suspend and ignores the wall clock, and the kernel rounds it down. */
  @Test
  void isNeverBehindOrAheadOfTheUptime() throws IOException {
    for (int index = 0; index < 5; index++) {
      BootClock clock = BootClock.createSystemClock();
      long endUs = readUptimeUs() + 3 * UPTIME_RESOLUTION_US;
      for (long beforeUs = readUptimeUs(); beforeUs < endUs; beforeUs = readUptimeUs()) {
        assertThat(clock.getTimeUs()).isBetween(beforeUs, readUptimeUs() + UPTIME_RESOLUTION_US);
      }
    }
  }

  private static long readUptimeUs() throws IOException {
    String text = Files.readString(Path.of("/proc/uptime"));
    return Math.round(1e6 * Double.parseDouble(text.substring(0, text.indexOf(' '))));
  }
}
