package org.guardmesh.core.service.privacy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.SframeKey;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.OpenedDatagram;
import org.guardmesh.core.wire.WireReader;

/**
 * Radio traffic as an enrolled device with modified software could read it. It knows no message
 * layout above the datagram: it tries every offset for a key grant, and then for a frame.
 */
public final class CapturedTraffic {
  private static final int MAX_FRAME_NUMBER = 200;

  /** SFrame's first byte, a key ID of up to 4 bytes, a counter of up to 1, and the tag. */
  private static final int MIN_OVERHEAD_BYTES = 20;

  private static final int MAX_OVERHEAD_BYTES = 22;

  private final Keyring keyring;
  private final int deviceId;
  private final List<DatagramCodec> codecs;
  private final List<byte[]> bodies = new ArrayList<>();

  /**
   * Uses the keys of {@code deviceId}, also on unicasts to the devices 1 to {@code deviceCount}.
   */
  public CapturedTraffic(Keyring keyring, int deviceId, int deviceCount) {
    this.keyring = keyring;
    this.deviceId = deviceId;
    codecs =
        IntStream.rangeClosed(1, deviceCount)
            .mapToObj(id -> new DatagramCodec(id, new byte[16]))
            .toList();
  }

  public void addDatagram(byte[] bytes) {
    byte[] key = keyring.getVenueKey(DatagramCodec.peekEpoch(bytes));
    for (DatagramCodec codec : codecs) {
      OpenedDatagram opened =
          key == null ? null : codec.open(Medium.RADIO, new Datagram(bytes), key);
      if (opened != null) {
        for (int index = 0; index < opened.getMessageCount(); index++) {
          opened.getMessage(index, new MessageType<>(opened.getTypeCode(index), this::addBody));
        }
        return;
      }
    }
  }

  /**
   * Returns whether {@code text} is in a message, or in a frame whose key this device can unwrap.
   */
  public boolean canRead(String text) {
    if (bodies.stream()
        .anyMatch(body -> new String(body, StandardCharsets.ISO_8859_1).contains(text))) {
      return true;
    }
    Map<Long, SframeKey> keys = new HashMap<>();
    for (KeyGrant grant : findGrants()) {
      byte[] key = grant.unwrapKey(keyring, deviceId);
      if (key != null) {
        keys.put((long) grant.name().keyId(), new SframeKey(grant.name().keyId(), key));
      }
    }
    byte[] expected = text.getBytes(StandardCharsets.UTF_8);
    return parseAtEveryOffset(bytes -> startsWithFrame(bytes, keys, expected)).contains(true);
  }

  /** Returns whatever parses as a grant of an enrolled source. */
  List<KeyGrant> findGrants() {
    return parseAtEveryOffset(bytes -> KeyGrant.TYPE.decoder().decode(new WireReader(bytes)))
        .stream()
        .filter(grant -> keyring.getRoster().findMember(grant.name().source()) != null)
        .toList();
  }

  private Message addBody(WireReader reader) {
    bodies.add(reader.readBytes(reader.getRemaining()));
    return new KeyRequest(new KeyName(0, "", 0));
  }

  private <T> List<T> parseAtEveryOffset(Function<byte[], T> parser) {
    List<T> results = new ArrayList<>();
    for (byte[] body : bodies) {
      for (int offset = 0; offset < body.length; offset++) {
        byte[] suffix = Arrays.copyOfRange(body, offset, body.length);
        tryParse(() -> parser.apply(suffix)).ifPresent(results::add);
      }
    }
    return results;
  }

  private static boolean startsWithFrame(byte[] bytes, Map<Long, SframeKey> keys, byte[] expected) {
    SframeKey.Header header = SframeKey.Header.decode(new WireReader(bytes));
    SframeKey key = keys.get(header.keyId());
    // One frame in ten is enough, because each spurt repeats its payload 50 times.
    if (key == null || header.counter() % 10 != 0) {
      return false;
    }
    for (int overhead = MIN_OVERHEAD_BYTES; overhead <= MAX_OVERHEAD_BYTES; overhead++) {
      byte[] frame = Arrays.copyOf(bytes, expected.length + overhead);
      for (int number = 0; number < MAX_FRAME_NUMBER; number += 10) {
        byte[] metadata = KeyName.createMetadata(number);
        if (tryParse(() -> Arrays.equals(key.decrypt(metadata, frame), expected)).orElse(false)) {
          return true;
        }
      }
    }
    return false;
  }

  private static <T> Optional<T> tryParse(Supplier<T> parser) {
    try {
      return Optional.of(parser.get());
    } catch (MalformedException malformed) {
      return Optional.empty();
    }
  }
}
