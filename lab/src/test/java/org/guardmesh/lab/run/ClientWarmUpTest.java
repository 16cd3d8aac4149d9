package org.guardmesh.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

class ClientWarmUpTest {
  /** The JVM compiles a method after about this many calls. */
  private static final int COMPILE_THRESHOLD = 256;

  @Test
  void clientsGetEnoughFramesToCompileTheirCode() {
    List<HistoryEvent> events = new ArrayList<>();

    ClientWarmUp.simulateIncident(
        new TestVenue().addGuard(0, 0).parseScenario("duration_s: 1"), events::add);

    for (Class<?> kind : List.of(HistoryEvent.VideoShow.class, HistoryEvent.VoicePlay.class)) {
      assertThat(events).filteredOn(kind::isInstance).hasSizeGreaterThan(COMPILE_THRESHOLD);
    }
  }
}
