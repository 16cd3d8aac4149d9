package org.guardmesh.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.input.InputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ScenarioReaderTest {
  private static final String DEVICES =
      """
      id,name,role,x_m,y_m,radio,talkgroups
      1,Ana,guard,0,0,true,north all
      2,"Ben, Jr.",guard,10.5,0,true,north all
      3,Cy,guard,20,0,true,south all
      4,Di,guard,30,0,true,south all
      8,Wall,screen,31,0,false,south all
      9,Relay,relay,31,0,false,
      """;
  private static final String HEADER = "name: test\nduration_s: 10\ndevices: devices.csv\n";

  @TempDir Path directory;

  static Stream<Path> listBundledScenarios() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../scenarios"));
        Stream<Path> crisisFiles = Files.list(Path.of("../scenarios/crisis"))) {
      return Stream.concat(files, crisisFiles)
          .filter(file -> file.toString().endsWith(".yaml"))
          .sorted()
          .toList()
          .stream();
    }
  }

  @ParameterizedTest
  @MethodSource("listBundledScenarios")
  void plainFormOfABundledScenarioReadsBackEqual(Path file) throws IOException {
    Scenario scenario = ScenarioReader.readScenario(file);

    Path plainFile = ScenarioWriter.writeScenario(scenario, directory);

    assertThat(ScenarioReader.readScenario(plainFile)).isEqualTo(scenario);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          3                                         | 3
          '4,1-2'                                   | 4,1-2
          [1, 3-4]                                  | 1,3-4
          {talkgroup: south}                        | 3-4,8
          {talkgroup: south, role: guard}           | 3-4
          {nearest: 2, to: 4, role: guard}          | 2-3
          {nearest: 2, to_m: [-5, 0]}               | 1-2
          {ids: 1-4, except: 2}                     | 1,3-4
          [{role: screen}, {talkgroup: south}]      | 8,3-4
          """)
  void resolvesDevices(String selector, String expectedIds) throws IOException {
    Scenario scenario =
        readScenario(
            HEADER + "events: [{at_s: 1, action: alert, text: x, devices: " + selector + "}]",
            DEVICES);

    assertThat(((Action.Alert) scenario.events().get(0)).devices()).hasToString(expectedIds);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          action: alert, devices: 7, text: x                     | devices: device 7 is not in the device file
          action: alert, devices: 9, text: x                     | devices: device 9 is a relay; expected a guard or screen
          action: alert, devices: '1,1', text: x                 | devices: device 1 is listed twice
          action: alert, devices: 4-1, text: x                   | devices: the range 4-1 is descending
          action: alert, devices: {talkgroup: east}, text: x     | devices: no device matches
          action: alert, devices: {nearest: 9, to: 1}, text: x   | nearest: only 4 devices match
          action: alert, devices: 1                              | text: the key is required
          action: alert, devices: 1, text: x, cuont: 2           | cuont: unknown key; expected one of
          action: alert, devices: 1, text: x, count: 1.5         | count: expected an integer from 1 to
          action: alert, devices: 1, text: x, text: y            | text: the key is repeated
          action: shout                                          | action: expected one of alert, publish
          action: pause, devices: 1, duration_s: -1              | duration_s: expected a number from 0.001
          action: pin, devices: 1, source: 2, duration_s: 1      | devices: device 1 is a guard; expected a screen
          action: move, devices: 1, duration_s: 1                | action: move needs either by_m
          action: move, devices: 1, duration_s: 1, by_m: [1]     | by_m: expected two coordinates
          action: cell, name: north                              | name: expected one of the scenario's cells
          action: ping, devices: 1-2, targets: 3                 | targets: expected one target for each of 2
          """)
  void invalidEventNamesItsLineAndKey(String event, String expectedMessage) {
    assertThatThrownBy(
            () -> readScenario(HEADER + "events:\n  - {at_s: 1, " + event + "}", DEVICES))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("scenario.yaml:5: " + expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          radio: {range: 30}                 | scenario.yaml:4: range: unknown key
          require: {voice_shar: {min: 1}}    | scenario.yaml:4: voice_shar: unknown metric
          events: {at_s: 1}                  | scenario.yaml:4: events: expected a list
          events: [{at_s: 11}]               | scenario.yaml:4: at_s: expected a number from 0 to 10
          events: [                          | scenario.yaml:4: malformed YAML
          walls: walls.csv                   | walls.csv: no such file
          """)
  void invalidSectionNamesItsLocation(String line, String expectedMessage) {
    assertThatThrownBy(() -> readScenario(HEADER + line, DEVICES))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,Eve,guard,0,0,true,all     | devices.csv:8: id: 1 is already used on line 2
          70000,Eve,guard,0,0,true,all | devices.csv:8: id: expected an integer from 1 to 65535
          5,Eve,steward,0,0,true,all   | devices.csv:8: role: expected one of guard, screen, relay
          5,Eve,guard,,0,true,all      | devices.csv:8: x_m: the cell is empty
          5,Eve,guard,0,NaN,true,all   | devices.csv:8: y_m: expected a number
          5,Eve,guard,0,5,0,5,true,all | devices.csv:8: 9 cells, but the header has 7
          """)
  void invalidDeviceNamesItsLineAndColumn(String row, String expectedMessage) {
    assertThatThrownBy(() -> readScenario(HEADER, DEVICES + row))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void readsADeviceFileAsASpreadsheetSavesIt() throws IOException {
    String spreadsheet =
        """
        \uFEFFMatch roster;;

        Name;ID;Role;X_m;Y_m;Radio;Talkgroups;Notes
        Ben, Jr.;2;Guard;10,5;0;TRUE;north all;"two
        lines"
        ;;;;;;;
        """
            .replace("\n", "\r\n");

    assertThat(readScenario(HEADER, spreadsheet).devices())
        .containsExactly(
            new Device(2, "Ben, Jr.", Role.GUARD, 10.5, 0, true, List.of("north", "all")));
  }

  private Scenario readScenario(String yaml, String devices) throws IOException {
    Files.writeString(directory.resolve("devices.csv"), devices);
    return ScenarioReader.readScenario(Files.writeString(directory.resolve("scenario.yaml"), yaml));
  }
}
