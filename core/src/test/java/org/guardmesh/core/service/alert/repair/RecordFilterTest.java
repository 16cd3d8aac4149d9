package org.guardmesh.core.service.alert.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecordFilterTest {
  private static final Digest DIGEST = new Digest(300, -5, List.of());
  private static final List<RecordId> HELD_IDS = createIds(0, 300);
  private static final List<RecordId> MISSING_IDS = createIds(300, 1300);

  @Test
  void containsEveryHeldRecordAfterDecoding() {
    RecordFilter sent = RecordFilter.create(DIGEST, HELD_IDS, 200);
    WireWriter writer = new WireWriter();
    sent.encode(writer);
    RecordFilter received = decodeFilter(writer.toByteArray());

    assertThat(writer.getSize()).isLessThan(sent.getSize());
    assertThat(received.getDigest()).isEqualTo(DIGEST);
    assertThat(HELD_IDS).allMatch(received::mightContain);
    assertThat(MISSING_IDS.stream().filter(received::mightContain).count()).isLessThan(120);
  }

  @Test
  void hasOtherFalsePositivesWithEachSalt() {
    List<RecordId> hiddenIds = new ArrayList<>(MISSING_IDS);
    for (int salt = 0; salt < 5; salt++) {
      RecordFilter filter = RecordFilter.create(DIGEST, HELD_IDS, salt);
      hiddenIds.removeIf(id -> !filter.mightContain(id));
    }

    assertThat(hiddenIds).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15, 257})
  void refusesABitmapOfAnInvalidLength(int byteCount) {
    int headerBytes = 6;

    assertThatThrownBy(() -> decodeFilter(new byte[headerBytes + byteCount]))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(byteCount + " bytes");
  }

  private static RecordFilter decodeFilter(byte[] bytes) {
    return RecordFilter.TYPE.decoder().decode(new WireReader(bytes));
  }

  private static List<RecordId> createIds(int start, int end) {
    return IntStream.range(start, end)
        .mapToObj(index -> new RecordId(new ChainId(1 + index % 40, index % 40), 1 + index / 40))
        .toList();
  }
}
