package org.guardmesh.core.transport.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.junit.jupiter.api.Test;

class ChunkWindowTest {
  @Property
  void advertReportsExactlyTheCompleteChunksWithinItsMask(
      @ForAll @Size(min = 1, max = 60) List<@IntRange(max = 90) Integer> completed) {
    ChunkWindow window = new ChunkWindow();
    completed.forEach(window::markBaseComplete);
    int newest = Collections.max(completed);

    Advert advert =
        new Advert(
            0, 0, 0, false, false, true, window.getNewestSequence(), window.getHeldMask(), -1, 0);

    for (int sequence = Math.max(0, newest - Integer.SIZE); sequence <= newest + 2; sequence++) {
      assertThat(advert.holds(sequence))
          .as("chunk %d", sequence)
          .isEqualTo(completed.contains(sequence));
    }
  }

  @Test
  void oldChunkDoesNotDisplaceTheNewerOneInItsSlot() {
    ChunkWindow window = new ChunkWindow();
    Chunk newer = window.findOrAdd(0, ChunkWindow.CAPACITY + 3, 0, 10);

    assertThat(window.findOrAdd(0, 3, 0, 10)).isNull();
    assertThat(window.find(0, ChunkWindow.CAPACITY + 3)).isSameAs(newer);
  }

  @Test
  void expiredChunksAreReleased() {
    ChunkWindow window = new ChunkWindow();
    window.findOrAdd(2, 0, 0, 10);
    window.findOrAdd(2, 1, 0, 30);

    window.removeExpired(20);

    assertThat(window.find(2, 0)).isNull();
    assertThat(window.find(2, 1)).isNotNull();
  }

  @Test
  void expiredChunksAreNotDiscoveredAgain() {
    ChunkWindow window = new ChunkWindow();
    window
        .findOrAdd(0, 4, 0, 100)
        .setData(
            new ChunkHeader(FlowRank.BASE_LEVEL, 4, 1, false, false, false, 0, 0), new byte[1]);
    window.findOrAdd(0, 5, 0, 100);

    window.removeExpired(200);

    assertThat(window.findOrAdd(0, 3, 200, 300)).isNull();
    assertThat(window.findOrAdd(0, 4, 200, 300)).isNull();
    assertThat(window.findOrAdd(0, 5, 200, 300)).as("a chunk of unknown age").isNotNull();
    assertThat(window.findOrAdd(1, 4, 200, 300)).as("another layer").isNotNull();
  }
}
