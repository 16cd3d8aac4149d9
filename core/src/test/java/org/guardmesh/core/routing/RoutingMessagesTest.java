package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.testing.MessageAssertions;
import org.guardmesh.core.wire.Message;
import org.junit.jupiter.api.Test;

class RoutingMessagesTest {
  private static final int[] IDS = {1, 2, 300, 65_535};

  @Test
  void shouldDecodeWhatItEncodes() {
    createSamples().forEach(MessageAssertions::assertRoundTrip);
  }

  @Property(tries = 2000, seed = "1")
  void shouldRejectOrPreserveACorruptedMessage(@ForAll long seed) {
    createSamples().forEach(sample -> MessageAssertions.assertCorruptionIsHandled(sample, seed));
  }

  @Test
  void shouldFitTheLargestRecordInAnUpdate() {
    LinkStateRecord record =
        new LinkStateRecord(
            1,
            0,
            false,
            createSpreadIds(LinkStateRecord.MAX_MEMBERS),
            createSpreadIds(LinkStateRecord.MAX_MEMBERS),
            createSpreadIds(LinkStateRecord.MAX_SELECTORS));
    Message update =
        new LinkStateUpdate(0, List.of(new LinkStateUpdate.Entry(record, 63, true, true, 1000)));
    assertThat(MessageAssertions.encode(update).length).isLessThan(1000);
  }

  @Property(tries = 200, seed = "1")
  void shouldFitTheLargestAreaRecordInAFloodAndRejectOrPreserveItIfCorrupted(@ForAll long seed) {
    AreaRecord.Path path = new AreaRecord.Path(65_535, 65_534, 16);
    AreaRecord record =
        new AreaRecord(
            1,
            65_535,
            215,
            Collections.nCopies(AreaRecord.MAX_PATHS, path),
            createSpreadIds(AreaRecord.MAX_DEVICES));

    assertThat(MessageAssertions.encode(record).length).isLessThan(Flooder.MAX_PAYLOAD_BYTES);
    MessageAssertions.assertRoundTrip(record);
    MessageAssertions.assertCorruptionIsHandled(record, seed);
  }

  private static int[] createSpreadIds(int count) {
    int[] ids = new int[count];
    Arrays.setAll(ids, index -> (index + 1) * (65_535 / count));
    return ids;
  }

  @Test
  void shouldChangeTheForwardingKeyBeforeAPacketForgetsAForwarder() {
    Packet packet = new Packet(null, 1, 1, 2, TrafficClass.BULK, 0, 0, new int[0], null);
    List<Long> keys = new ArrayList<>();
    for (int forwarderId = 0; forwarderId < 100; forwarderId++) {
      for (int earlierId = 0; earlierId < forwarderId; earlierId++) {
        assertThat(packet.hasVisited(earlierId) || packet.getForwardingKey() != keys.get(earlierId))
            .isTrue();
      }
      keys.add(packet.getForwardingKey());
      packet = packet.advance(forwarderId);
    }
  }

  private static List<Message> createSamples() {
    PayloadRegistry<String> payloads = new PayloadRegistry<>();
    payloads.register(Ping.TYPE, "handler");
    Payload ping = Payload.create(new Ping(Ping.Kind.REQUEST, -5, new byte[] {1, 2, 3}), 100);
    LinkStateRecord record =
        new LinkStateRecord(7, 65_535, false, IDS, new int[] {1, 16, 128, 3072}, IDS);
    return List.of(
        new BackboneStatus(true, true, 0),
        new BackboneStatus(false, false, 65_535),
        new LinkStateUpdate(
            9,
            List.of(
                new LinkStateUpdate.Entry(record, 3, true, false, 500),
                new LinkStateUpdate.Entry(
                    LinkStateRecord.createWithdrawal(8, 0, 7), 0, false, true, 0))),
        new Flood(
            new Flood.Codec(Flood.CODE, payloads).type,
            1,
            -1,
            TrafficClass.ALERT,
            254,
            900,
            true,
            ping),
        new Packet(
            new Packet.Codec(19, payloads).type, 1, -1, 2, TrafficClass.BULK, 4, 1, IDS, ping),
        new HopAcknowledgement(1, -1),
        new MprSet.MprList(IDS));
  }
}
