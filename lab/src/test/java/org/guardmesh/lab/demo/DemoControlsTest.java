package org.guardmesh.lab.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DemoControlsTest {
  private static final double TIME_S = 8;

  private final StringWriter output = new StringWriter();
  private final PrintWriter writer = new PrintWriter(output, true);
  private final List<Action> actions = new ArrayList<>();
  private final DemoVenue venue = new DemoVenue(10);
  private final Crisis crisis = new Crisis(venue, writer);
  private final DemoControls controls = new DemoControls(new DownNodes(), venue, crisis, writer);

  /** Records the actions, and answers no API request. */
  private final class DownNodes implements DemoControls.Target {
    @Override
    public double getTimeS() {
      return TIME_S;
    }

    @Override
    public void scheduleAction(Action action) {
      actions.add(action);
    }

    @Override
    public Map<String, Object> callApi(Device device, String path) throws IOException {
      throw new IOException("connection refused");
    }

    @Override
    public URI getPageUri(Device device) {
      return URI.create("page:" + device.id());
    }
  }

  @Test
  void cutAndKillActOnTheChosenDevice() throws IOException {
    for (String line : List.of("cut guard-3", " CUT  screen-1 5 ", "kill 2")) {
      assertThat(controls.executeCommand(line)).isTrue();
    }

    assertThat(actions)
        .containsExactly(
            new Action.Partition(TIME_S, DeviceIds.of(3), 30, false),
            new Action.Partition(TIME_S, DeviceIds.of(8), 5, false),
            new Action.Crash(TIME_S, DeviceIds.of(2), 10.0, Disk.KEEP));
    assertThat(output.toString()).contains("page:3", "page:8", "Killed guard-2.");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "cut guard-8|expected guard-1 to guard-7",
        "cut guard-1 0|SECONDS must be an integer from 1 to 3600",
        "cut guard-1 99999999999|SECONDS must be",
        "cut|Type a command",
        "quit now|Type a command",
        "kill|No guard",
        "status guard-1|guard-1 is down"
      })
  void commandThatCannotApplySaysWhyAndChangesNothing(String line, String message)
      throws IOException {
    assertThat(controls.executeCommand(line)).isTrue();

    assertThat(output.toString()).contains(message);
    assertThat(actions).isEmpty();
  }

  @Test
  void crisisReportsWhatCommandGotAndCanThenBeRepeated() throws IOException {
    controls.executeCommand("crisis");
    controls.executeCommand("crisis");
    assertThat(output.toString()).contains("(guards: 3)", "A crisis is running");
    controls.executeCommand("cut guard-2 60");

    new TestRun(venue.createScenario(false).withEvents(actions), MeshNode::new)
        .runUntil(TIME_S + 32)
        .getHistory()
        .forEach(crisis::accept);

    assertThat(output.toString())
        .containsOnlyOnce("Command got 2 of 3 emergencies, the slowest in")
        .contains("video of 2 of those guards, only stills of 0, and the speech of 2.");
    crisis.start(50);
    crisis.accept(new HistoryEvent.PreviewShow(51_000, venue.getRecorder().id(), 2, 0));
    crisis.accept(new HistoryEvent.Airtime(80_000, 0, 0, 0));
    assertThat(output.toString()).contains("video of 0 of those guards, only stills of 1,");
  }
}
