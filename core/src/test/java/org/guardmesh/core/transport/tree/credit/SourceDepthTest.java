package org.guardmesh.core.transport.tree.credit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceDepthTest {
  private static final int UNIT = SourceDepth.UNIT;

  private final SourceDepth depth = new SourceDepth(false);

  @Test
  void sourceIsAlwaysAtDepthZero() {
    SourceDepth source = new SourceDepth(true);
    source.onSymbol(3 * UNIT, 0);

    assertThat(source.get(0)).isZero();
  }

  @Test
  void firstSymbolPutsTheNodeOneHopBehindItsSender() {
    assertThat(depth.get(0)).isEqualTo(SourceDepth.UNKNOWN);

    depth.onSymbol(2 * UNIT, 0);

    assertThat(depth.get(0)).isEqualTo(3 * UNIT);
  }

  @Test
  void depthMovesGraduallyToThatOfNewSuppliers() {
    depth.onSymbol(2 * UNIT, 10_000_000);
    depth.onSymbol(6 * UNIT, 10_001_000);
    assertThat(depth.get(10_001_000)).isStrictlyBetween(3 * UNIT, 5 * UNIT);

    IntStream.range(0, 100).forEach(count -> depth.onSymbol(6 * UNIT, 10_002_000));

    assertThat(depth.get(10_002_000)).isCloseTo(7 * UNIT, within(1));
  }

  @Test
  void senderOfUnknownDepthIsIgnored() {
    depth.onSymbol(2 * UNIT, 0);
    depth.onSymbol(SourceDepth.UNKNOWN, 0);

    assertThat(depth.get(0)).isEqualTo(3 * UNIT);
  }

  @Test
  void depthIsForgottenInALongSilence() {
    depth.onSymbol(2 * UNIT, 0);
    assertThat(depth.get(10_000_000)).isEqualTo(SourceDepth.UNKNOWN);

    depth.onSymbol(6 * UNIT, 10_000_000);

    assertThat(depth.get(10_000_000)).isEqualTo(7 * UNIT);
  }
}
