package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.link.TrafficClass;
import org.junit.jupiter.api.Test;

class DuplicateFilterTest {
  private final DuplicateFilter filter = new DuplicateFilter();

  @Test
  void shouldRememberAKeyForTheRetentionTime() {
    for (int sequence = 0; sequence < 400; sequence++) {
      long nowUs = sequence * DuplicateFilter.MIN_RETENTION_US / 100;
      assertThat(add(sequence, nowUs)).isEqualTo(DuplicateFilter.Result.NEW);
      assertThat(add(Math.max(0, sequence - 100), nowUs))
          .isEqualTo(DuplicateFilter.Result.DUPLICATE);
    }
  }

  @Test
  void shouldDistinguishSequencesAcrossWraparound() {
    for (int sequence : new int[] {Integer.MAX_VALUE, Integer.MIN_VALUE, -1, 0}) {
      assertThat(add(sequence, 0)).isEqualTo(DuplicateFilter.Result.NEW);
    }
  }

  @Test
  void shouldRefuseNewKeysRatherThanForgetRecentOnes() {
    for (int sequence = 0; sequence < DuplicateFilter.MAX_GENERATION_KEYS; sequence++) {
      add(sequence, 0);
    }
    assertThat(add(-1, 1)).isEqualTo(DuplicateFilter.Result.FULL);
    assertThat(filter.add(DuplicateFilter.toKey(2, 0), TrafficClass.ALERT, 1))
        .isEqualTo(DuplicateFilter.Result.NEW);
    assertThat(add(0, 1)).isEqualTo(DuplicateFilter.Result.DUPLICATE);
    assertThat(add(-1, DuplicateFilter.MIN_RETENTION_US)).isEqualTo(DuplicateFilter.Result.NEW);
  }

  private DuplicateFilter.Result add(int sequence, long nowUs) {
    return filter.add(DuplicateFilter.toKey(1, sequence), TrafficClass.SIGNAL, nowUs);
  }
}
