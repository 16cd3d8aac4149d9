package org.guardmesh.lab.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.guardmesh.lab.compare.Experiment.Measure;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.node.input.InputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComparisonTest {
  @TempDir Path directory;

  private void writeScenario(String name, String lines) throws IOException {
    Files.writeString(
        directory.resolve(name + ".yaml"),
        "name: test\nwarmup_s: 2\nduration_s: 26\ndevices: devices.csv\n"
            + "radio: {base_loss: 0, shadow_share: 0, one_way_share: 0}\n"
            + lines);
  }

  private String printTable(Measure... measures) {
    StringWriter table = new StringWriter();
    new Comparison(
            name -> ScenarioReader.readScenario(directory.resolve(name)),
            List.of("flood"),
            List.of(measures),
            List.of(1, 2),
            List.of(1L, 2L))
        .printTable(2, new PrintWriter(table));
    return table.toString();
  }

  @Test
  void countsIncidentsUpToTheFirstFailureAndTransmissionsForOneAlert() throws IOException {
    Files.writeString(
        directory.resolve("devices.csv"),
        "id,name,role,x_m,y_m,radio,talkgroups\n1,a,guard,0,0,true,\n2,b,guard,10,0,true,\n3,c,guard,15,0,true,\n");
    writeScenario("idle", "");
    writeScenario("capacity-6", "require: {video_join_max_ms: {max: 1000}}");
    writeScenario(
        "capacity-24",
        """
        events:
        - {at_s: 1, action: publish, devices: 1, duration_s: 5}
        - {at_s: 1, action: watch, devices: 3, source: 1, duration_s: 5}
        - {at_s: 8, action: publish, devices: 2, duration_s: 5}
        - {at_s: 8, action: watch, devices: 3, source: 2, duration_s: 5}
        - {at_s: 7, action: jam, x_m: 0, y_m: 0, radius_m: 50, share: 0.99, duration_s: 9}
        """);

    assertThat(printTable(Measure.INCIDENTS, Measure.IDLE, Measure.ALERT))
        .contains(
            "| Protocol | Incidents served | Idle airtime, % |", "| `flood` | 1 | 0 | 3 | 100 |");
    assertThat(printTable(Measure.SERVED))
        .contains("| Served of 1 | Voice share with 1 | Served of 2 |")
        .contains("| `flood` | 1 | no samples | 1 |");
  }

  @Test
  void errorNamesTheMissingScenario() {
    assertThatThrownBy(() -> printTable(Measure.JOIN))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("fight.yaml");
  }
}
