package org.guardmesh.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.core.platform.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MapSettingsTest {
  @TempDir Path directory;

  /** At 60° of latitude, a degree is 111,412 m northwards and 55,800 m eastwards. */
  @ParameterizedTest
  @CsvSource({
    "60 10, 60.001, 10, 0, 111.412",
    "60 10, 60, 10.001, 55.8, 0",
    "60 10 90, 60, 10.001, 0, 55.8",
    "60 10 90, 60.001, 10, -111.412, 0",
    "-60 179.9995, -60, -179.9995, 55.8, 0"
  })
  void projectsAFixToVenueCoordinates(
      String origin, double latitude, double longitude, double xM, double yM) {
    Position position = GeoReference.parse(origin).project(latitude, longitude);
    assertThat(position.getDistanceM(new Position(xM, yM))).isLessThan(0.01);
  }

  @ParameterizedTest
  @ValueSource(strings = {"53.48 -2.2", "53.48, -2.2", "53.48,-2.2,0", "53.48°; \u22122.2°"})
  void readsAnOriginAsItIsPasted(String text) throws IOException {
    GeoReference expected = new GeoReference(53.48, -2.2, 0);
    assertThat(readSettings("map_origin = " + text).geoReference()).isEqualTo(expected);
    assertThat(readSettings(expected.formatSetting()).geoReference()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "map_origin = 53,48 | map_origin: expected a latitude",
        "map_origin = 53.48N 2.2W | map_origin: expected a latitude",
        "map_origin = 153 2 | map_origin: expected a latitude",
        "floor_plan = a.png | floor_plan_bounds: is required",
        "floor_plan_bounds = 0 0 1 1 | floor_plan: is required",
        "floor_plan = a.png / floor_plan_bounds = 0 9 1 1 | left, bottom, right and top"
      })
  void namesTheCauseOfABadSetting(String lines, String expectedMessage) {
    assertThatThrownBy(() -> readSettings(lines.replace('/', '\n')))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesAnOversizedImage() throws IOException {
    Files.write(directory.resolve("a.png"), new byte[3 << 20]);
    FloorPlan plan = readSettings("floor_plan = a.png\nfloor_plan_bounds = 0 0 1 1").floorPlan();
    assertThatThrownBy(plan::readImage).hasMessageContaining("exceeds the limit");
  }

  private MapSettings readSettings(String text) throws IOException {
    return MapSettings.read(
        new ConfigFile(Files.writeString(directory.resolve("node.conf"), text)));
  }
}
