package org.guardmesh.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.junit.jupiter.api.Test;

class DatagramCodecTest {
  private static final byte[] KEY = new byte[32];

  @Property
  void shouldRoundTripAnyMessage(
      @ForAll @IntRange(max = 255) int code,
      @ForAll @IntRange(max = Message.MAX_BODY_BYTES) int length,
      @ForAll long seed) {
    byte[] body = new byte[length];
    new SplittableRandom(seed).nextBytes(body);
    WireWriter messages = new WireWriter();
    DatagramCodec.writeMessage(messages, new RawMessage(code, body));
    byte[] sealed = seal(createCodec(), messages);
    assertThat(DatagramCodec.peekEpoch(sealed)).isEqualTo(3);
    OpenedDatagram opened = createCodec().open(Medium.RADIO, new Datagram(sealed), KEY);
    assertThat(opened.findMessage(RawMessage.createType(code)).body()).isEqualTo(body);
  }

  @Property
  void shouldAccountForEveryAuthenticByteOrReject(@ForAll @Size(max = 40) byte[] plaintext) {
    checkFraming(plaintext);
  }

  @Property
  void shouldRejectUnauthenticatedBytes(@ForAll @Size(min = 44, max = 200) byte[] bytes) {
    bytes[0] = 0x10;
    assertThat(createCodec().open(Medium.RADIO, new Datagram(bytes), KEY)).isNull();
  }

  @Test
  void shouldNotShareADecodedDatagramWithTheHolderOfAnotherKey() {
    Datagram datagram = new Datagram(seal(createCodec(), new WireWriter()));
    OpenedDatagram opened = createCodec().open(Medium.RADIO, datagram, KEY);
    byte[] otherKey = KEY.clone();
    assertThat(createCodec().open(Medium.RADIO, datagram, otherKey)).isSameAs(opened);
    otherKey[31] = 1;
    assertThat(createCodec().open(Medium.RADIO, datagram, otherKey)).isNull();
  }

  @Test
  void shouldNotRepeatANonceWhenTheClockStandsStill() {
    DatagramCodec codec = createCodec();
    assertThat(seal(codec, new WireWriter())).isNotEqualTo(seal(codec, new WireWriter()));
  }

  /** Checks that {@code plaintext} either is rejected, or splits into messages that cover it. */
  static void checkFraming(byte[] plaintext) {
    WireWriter messages = new WireWriter();
    messages.writeBytes(plaintext);
    OpenedDatagram opened;
    try {
      opened = createCodec().open(Medium.RADIO, new Datagram(seal(createCodec(), messages)), KEY);
    } catch (MalformedException e) {
      assertThat(plaintext).isNotEmpty();
      return;
    }
    WireReader expected = new WireReader(plaintext);
    for (int index = 0; index < opened.getMessageCount(); index++) {
      RawMessage message = opened.getMessage(index, RawMessage.createType(expected.readU8()));
      assertThat(opened.getTypeCode(index)).isEqualTo(message.code());
      assertThat(message.body()).isEqualTo(expected.readBytes((int) expected.readVarint()));
    }
    assertThat(expected.getRemaining()).isZero();
  }

  private static DatagramCodec createCodec() {
    return new DatagramCodec(7, new byte[NodeContext.BOOT_ID_BYTES]);
  }

  private static byte[] seal(DatagramCodec codec, WireWriter messages) {
    return codec.seal(Medium.RADIO, DatagramCodec.ANY_DEVICE, 1, 3, KEY, 1000, messages);
  }
}
