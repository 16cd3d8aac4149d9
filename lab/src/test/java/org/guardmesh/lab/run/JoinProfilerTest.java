package org.guardmesh.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.timing.JoinUsage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class JoinProfilerTest {
  @Test
  void measuresFromARequestToItsFirstFrameOnly() {
    Iterator<ThreadTimes> readings =
        List.of(
                new ThreadTimes(1_000_000, 2_000_000, 3, 4),
                new ThreadTimes(6_000_000, 9_000_000, 5, 5))
            .iterator();
    JoinProfiler profiler = new JoinProfiler(device -> Optional.of(readings.next()));

    profiler.recordEvent(new HistoryEvent.Watch(100, 2, 1));
    profiler.recordEvent(new HistoryEvent.VideoShow(110, 2, 3, 0));
    profiler.recordEvent(new HistoryEvent.VideoShow(140, 2, 1, 0));
    profiler.recordEvent(new HistoryEvent.VideoShow(170, 2, 1, 1));

    assertThat(profiler.getUsages()).containsExactly(new JoinUsage(2, 1, 100, 40, 5, 7, 2, 1));
  }

  @Test
  void readsTheTimesOfAThreadWhoseNameHasSpacesAndParentheses(@TempDir Path directory)
      throws IOException {
    Files.writeString(directory.resolve("schedstat"), "700 800 9\n");
    Files.writeString(
        directory.resolve("stat"), "5 (a) b) S 1 5 5 0 -1 64 10 0 0 0 21 22 0 0 20\n");

    assertThat(ThreadTimes.readTimes(directory)).contains(new ThreadTimes(700, 800, 21, 22));
    assertThat(ThreadTimes.readTimes(directory.resolve("ended"))).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void findsTheThreadThatStartedThisJvm() {
    Path thread = ThreadTimes.findMainThread(ProcessHandle.current().pid()).orElseThrow();

    // The launcher's own thread only waits, for well under this time.
    assertThat(ThreadTimes.readTimes(thread).orElseThrow().runningNs()).isGreaterThan(50_000_000);
  }
}
