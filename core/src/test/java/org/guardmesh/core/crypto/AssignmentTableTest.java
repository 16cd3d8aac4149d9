package org.guardmesh.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.guardmesh.core.crypto.AssignmentBody.Transfer;
import org.guardmesh.core.crypto.AssignmentBody.ZoneChange;
import org.guardmesh.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

final class AssignmentTableTest {
  @Test
  void keepsTheSameLatestTransfersWhateverTheirOrderOfArrival() {
    Random random = new Random(1);
    List<Assignment> transfers = new ArrayList<>();
    for (int version = 1; version <= 4 * AssignmentTable.MAX_MOVED_PERSON_COUNT; version++) {
      String staffId = "S" + random.nextInt(2 * AssignmentTable.MAX_MOVED_PERSON_COUNT);
      WireWriter signature = new WireWriter();
      signature.writeInt(random.nextInt());
      transfers.add(
          new Assignment(
              1 + random.nextInt(10),
              version,
              new Transfer(staffId, new ZoneChange("north", "south", 0), 0),
              new Signed(5, new byte[0], signature.toByteArray())));
    }
    AssignmentTable ordered = new AssignmentTable();
    transfers.forEach(ordered::merge);
    Assignment latest = transfers.get(transfers.size() - 1);

    Collections.shuffle(transfers, random);
    AssignmentTable shuffled = new AssignmentTable();
    transfers.forEach(shuffled::merge);

    assertThat(ordered.getAssignments())
        .hasSize(AssignmentTable.MAX_MOVED_PERSON_COUNT)
        .endsWith(latest);
    assertThat(shuffled.getAssignments()).isEqualTo(ordered.getAssignments());
    assertThat(shuffled.getHashSum()).isEqualTo(ordered.getHashSum());
    assertThat(shuffled.getVersionSum()).isEqualTo(ordered.getVersionSum());
  }
}
