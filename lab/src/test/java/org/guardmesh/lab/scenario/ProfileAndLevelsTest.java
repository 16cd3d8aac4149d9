package org.guardmesh.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.emulator.Elevation;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.RadioParameters;
import org.guardmesh.emulator.Wall;
import org.guardmesh.node.input.InputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProfileAndLevelsTest {
  @TempDir private Path directory;

  @Test
  void profileIsIdealByDefault() throws IOException {
    assertThat(readScenario("", "level", "0").radio()).isEqualTo(RadioParameters.DEFAULTS);
    assertThat(readScenario("profile: Field", "level", "0").radio())
        .isEqualTo(FieldParameters.DEFAULTS);
  }

  @ParameterizedTest
  @CsvSource({
    "field, range_m: 30, belongs to the ideal profile",
    "ideal, exponent: 3, needs 'profile: field'",
    "field, broadcast_mbps: 54, '[6, 12, 24]'",
    "field, nakagami_m: 0.2, at least 0.5",
    "field, max_stations: 0, max_stations",
    "outdoor, signals: true, field"
  })
  void invalidRadioNamesTheCause(String profile, String entry, String expectedMessage) {
    assertThatThrownBy(
            () -> readScenario("profile: %s\nradio: {%s}".formatted(profile, entry), "level", "0"))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void levelsImplyHeights() throws IOException {
    assertThat(readScenario("", "Level", "-1", "", "2").devices())
        .extracting(Device::elevation)
        .containsExactly(new Elevation(-1, -4), Elevation.GROUND, new Elevation(2, 8));
  }

  @Test
  void gapsBetweenHeightsImplyLevels() throws IOException {
    assertThat(readScenario("", "z_m", "12", "-5", "0.5", "2", "3.5", "18").devices())
        .extracting(device -> device.elevation().level())
        .containsExactly(1, -1, 0, 0, 0, 2);
  }

  @Test
  void heightWithoutALevelAmongLevelsIsAnError() {
    assertThatThrownBy(() -> readScenario("", "level,z_m", "1,5", ",9"))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("level: the cell is empty");
  }

  @Test
  void profileAndLevelsSurviveWriting() throws IOException {
    Scenario scenario =
        readScenario(
            "profile: field\nradio: {level_loss_db: 30, max_stations: 128}",
            "z_m,level",
            "0,0",
            "7.5,1");

    Path file = ScenarioWriter.writeScenario(scenario, directory.resolve("resolved"));

    assertThat(scenario.radio().levelLossDb()).isEqualTo(30);
    assertThat(scenario.walls()).extracting(Wall::level).containsExactly(null, 1);
    assertThat(ScenarioReader.readScenario(file)).isEqualTo(scenario);
  }

  /** Reads a scenario with one device for each of {@code rows}, the cells of {@code columns}. */
  private Scenario readScenario(String yaml, String columns, String... rows) throws IOException {
    StringBuilder devices = new StringBuilder("id,name,role,x_m,y_m,radio,talkgroups," + columns);
    for (int index = 0; index < rows.length; index++) {
      devices.append("\n%1$d,Post %1$d,guard,0,0,true,all,%2$s".formatted(index + 1, rows[index]));
    }
    Files.writeString(directory.resolve("devices.csv"), devices);
    Files.writeString(
        directory.resolve("walls.csv"), "x1_m,y1_m,x2_m,y2_m,level\n0,0,1,1,\n0,0,1,1,1");
    return ScenarioReader.readScenario(
        Files.writeString(
            directory.resolve("scenario.yaml"),
            "name: test\nduration_s: 1\ndevices: devices.csv\nwalls: walls.csv\n" + yaml));
  }
}
