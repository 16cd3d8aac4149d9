package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandshakeTest {

  private final Handshake handshake = new Handshake();

  @Test
  void shouldRepeatARequestOnlyToANeighborThatIsStillHeard() {
    assertThat(handshake.onEchoSent(0, true, 1000)).isTrue();

    assertThat(handshake.isEchoDue(500, true, 500_000)).isFalse();
    assertThat(handshake.isEchoDue(2000, true, 100_999)).isFalse();
    assertThat(handshake.isEchoDue(2000, true, 101_000)).isTrue();
    assertThat(handshake.isEchoDue(2000, false, 300_999)).isFalse();
  }

  @Test
  void shouldRequestAnEchoAgainAfterAStaleDatagramOrTwoLostRefreshes() {
    handshake.onEchoReceived(false, false, 0);
    assertThat(handshake.onEchoSent(0, true, 17_000_000)).isFalse();
    assertThat(handshake.onEchoSent(0, true, 17_000_001)).isTrue();

    handshake.onEchoReceived(false, false, 18_000_000);
    handshake.onStaleDatagram();
    assertThat(handshake.onEchoSent(0, true, 18_000_000)).isTrue();
  }

  @Test
  void shouldBecomeUrgentAfterFiveConsecutiveUnverifiedDatagrams() {
    for (int sequence : List.of(10, 11, 12, 13, 15, 16, 17, 18)) {
      handshake.onUnverifiedDatagram(sequence, 0);
    }
    assertThat(handshake.isUrgent()).isFalse();
    handshake.onUnverifiedDatagram(19, 0);
    assertThat(handshake.isUrgent()).isTrue();
  }

  @Test
  void shouldBackOffUrgentEchoesOnAOneWayLink() {
    List<Long> urgentTimesMs = new ArrayList<>();
    for (long timeMs = 0; timeMs < 2000; timeMs += 50) {
      handshake.makeUrgent(1000 * timeMs);
      if (handshake.isUrgent()) {
        urgentTimesMs.add(timeMs);
        handshake.onEchoSent(0, true, 1000 * timeMs);
      }
    }
    assertThat(urgentTimesMs).containsExactly(0L, 100L, 300L, 700L, 1500L);
  }

  @Test
  void shouldEchoATighterBoundTwice() {
    handshake.onEchoSent(0, true, 0);
    assertThat(handshake.isBoundOutdated(3000)).isFalse();
    handshake.onEchoSent(3001, true, 1);
    assertThat(handshake.isBoundOutdated(3001)).isTrue();
    handshake.onEchoSent(3001, true, 2);
    assertThat(handshake.isBoundOutdated(3001)).isFalse();
  }
}
