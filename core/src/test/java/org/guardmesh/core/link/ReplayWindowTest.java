package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ReplayWindowTest {
  @Property
  void shouldAcceptNoDatagramTwiceInAnyOrder(
      @ForAll List<@IntRange(max = 600) Integer> numbers,
      @ForAll @IntRange(max = 0xffff) int firstSequence) {
    ReplayWindow window = new ReplayWindow();
    Set<Integer> accepted = new HashSet<>();
    for (int number : numbers) {
      if (window.accept(100L * number, (firstSequence + number) & 0xffff)) {
        assertThat(accepted.add(number)).isTrue();
      }
    }
  }

  @Test
  void shouldAcceptALateDatagramAcrossTheSequenceWrap() {
    ReplayWindow window = new ReplayWindow();
    assertThat(window.accept(100, 0xfffe)).isTrue();
    assertThat(window.accept(300, 0)).isTrue();
    assertThat(window.accept(200, 0xffff)).isTrue();
  }

  @Test
  void shouldAcceptOnceEachDatagramThatFewerThan256HaveOvertaken() {
    ReplayWindow window = new ReplayWindow();
    window.accept(1, 1);
    window.accept(257, 257);
    window.accept(258, 258);
    window.accept(513, 513);
    for (int number = 259; number < 513; number++) {
      assertThat(window.accept(number, number)).isTrue();
    }
    for (int number = 1; number <= 513; number++) {
      assertThat(window.accept(number, number)).isFalse();
    }
  }

  @Test
  void shouldRejectAnOldDatagramWhoseSequenceNumberFillsAGap() {
    ReplayWindow window = new ReplayWindow();
    window.accept(60_000_000, 10);
    window.accept(60_000_100, 12);
    assertThat(window.accept(1000, 11)).isFalse();
  }
}
