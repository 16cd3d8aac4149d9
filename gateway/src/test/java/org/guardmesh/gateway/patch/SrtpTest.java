package org.guardmesh.gateway.patch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.node.rtp.RtpPacket;
import org.junit.jupiter.api.Test;

/** RadioPatchTest checks the format against ffmpeg. */
class SrtpTest {
  private final Srtp sender = new Srtp(new byte[30]);
  private final Srtp receiver = new Srtp(new byte[30]);

  private static byte[] createPacket(long index) {
    return new RtpPacket(0, false, (int) index, 0, 7, new byte[20]).encode();
  }

  private byte[] protect(long index) {
    return sender.protectPacket(createPacket(index), index);
  }

  @Test
  void followsTheSequenceNumberThroughItsWrapAndDropsAReplay() {
    for (long index = 65_530; index < 65_540; index++) {
      assertThat(receiver.unprotectPacket(protect(index))).isEqualTo(createPacket(index));
    }
    assertThat(receiver.unprotectPacket(protect(65_539))).isNull();
    assertThat(receiver.unprotectPacket(protect(65_531))).isNull();
  }

  @Test
  void joinsAStreamThatHasWrappedBefore() {
    long index = 40 * 65_536L + 5;
    assertThat(receiver.unprotectPacket(protect(index))).isEqualTo(createPacket(index));
  }

  @Test
  void refusesEveryChangedOrTruncatedPacket() {
    byte[] packet = protect(1);
    for (int index = 0; index < packet.length; index++) {
      byte[] changed = packet.clone();
      changed[index] ^= 0x10;
      byte[] truncated = Arrays.copyOf(packet, index);
      assertThatThrownBy(() -> receiver.unprotectPacket(changed))
          .isInstanceOf(MalformedException.class);
      assertThatThrownBy(() -> receiver.unprotectPacket(truncated))
          .isInstanceOf(MalformedException.class);
    }
  }
}
