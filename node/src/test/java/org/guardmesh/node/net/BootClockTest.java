package org.guardmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;

@Gate
class BootClockTest {
  private static final long UPTIME_RESOLUTION_US = 10_000;
  private static final long SUSPEND_S = 86_400;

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

  /** A time namespace advances only its own processes' CLOCK_BOOTTIME, as a suspend does. */
  @Test
  void countsSuspend() throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of("unshare", "--map-root-user", "--time", "--fork", "--boottime=" + SUSPEND_S));
    command.addAll(List.of("sh", "-c", "echo started; exec \"$@\"", "sh"));
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Printer.class.getName()));
    long suspendUs = 1_000_000 * SUSPEND_S;
    long beforeUs = readUptimeUs();

    Process process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();

    try (BufferedReader output = process.inputReader()) {
      assumeTrue("started".equals(output.readLine()), "the kernel must permit time namespaces");
      assertThat(Long.parseLong(output.readLine()) - suspendUs)
          .isBetween(beforeUs, readUptimeUs() + UPTIME_RESOLUTION_US);
    }
  }

  static final class Printer {
    public static void main(String[] arguments) throws IOException {
      System.out.println(BootClock.createSystemClock().getTimeUs());
    }
  }

  private static long readUptimeUs() throws IOException {
    String text = Files.readString(Path.of("/proc/uptime"));
    return Math.round(1e6 * Double.parseDouble(text.substring(0, text.indexOf(' '))));
  }
}
