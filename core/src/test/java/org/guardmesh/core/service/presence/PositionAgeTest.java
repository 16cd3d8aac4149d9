package org.guardmesh.core.service.presence;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A screen chooses between two positions of a guard by their ages. */
final class PositionAgeTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "999, 5", "61750, -2"})
  void keepsTheMillisecondsOfAPositionsAge(long ageMs, int level) {
    ReportedPosition position =
        new ReportedPosition(new Position(10, 0).withLevel(level), "gps", ageMs);
    WireWriter writer = new WireWriter();
    new Report(1, 0, 0, new PositionUpdate(position), false, null).encode(writer);

    assertThat(Report.decode(1, new WireReader(writer.toByteArray())).position())
        .isEqualTo(new PositionUpdate(position));
  }
}
