package org.guardmesh.core.service.voice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.testing.MessageAssertions;
import org.junit.jupiter.api.Test;

final class VoiceDemandTest {
  private static final VoiceInterest INTEREST =
      new VoiceInterest(false, Set.of(0, VoiceInterest.hashLabel("north")), Set.of(7, 65_535));

  @Test
  void encodesAndRejectsCorruption() {
    VoiceDemand demand = createDemand(9, INTEREST);

    MessageAssertions.assertRoundTrip(demand);
    MessageAssertions.assertCorruptionIsHandled(demand, 1);
  }

  @Test
  void asksForEveryTalkerIfTheLabelsExceedOneFlood() {
    VoiceInterest interest =
        new VoiceInterest(false, createSpread(600, 440_000), createSpread(500, 130));

    assertThat(interest.needsAll()).isTrue();
    assertThat(MessageAssertions.encode(createDemand(0, interest)))
        .hasSizeLessThan(Flooder.MAX_PAYLOAD_BYTES);
  }

  @Test
  void ordersVersionsAcrossTheWrapButNotAcrossARestart() {
    assertThat(createDemand(0xffff, INTEREST).precedes(createDemand(1, INTEREST))).isTrue();
    assertThat(createDemand(1, INTEREST).precedes(createDemand(0xffff, INTEREST))).isFalse();
    assertThat(createDemand(1, INTEREST).precedes(createDemand(5000, INTEREST))).isFalse();
  }

  private static VoiceDemand createDemand(int version, VoiceInterest interest) {
    return new VoiceDemand(3, version, 4_200_000, interest);
  }

  private static Set<Integer> createSpread(int count, int step) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(index -> index * step)
        .collect(Collectors.toSet());
  }
}
