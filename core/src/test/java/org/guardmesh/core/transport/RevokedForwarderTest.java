package org.guardmesh.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A ring of ten guards, in which the talker's short way to its listeners is revoked. */
class RevokedForwarderTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 100", "0, 700", "100, 0", "100, 700"})
  void talkAfterTheRevocationReachesTheListenersBeyondIt(int outageMs, int delayMs)
      throws Exception {
    TestNetwork network = new TestNetwork(1, LiveSource.TALKGROUP);
    List<TestDevice> ring = network.addGuards(10);
    Link link = new Link(0.05, 1000, 1000);
    for (int index = 0; index < ring.size(); index++) {
      network.connectAll(List.of(ring.get(index), ring.get((index + 1) % ring.size())), link);
    }
    VenueAuthority authority = VenueAuthority.create(new byte[32]);
    authority.enroll(ring.stream().map(TestDevice::getMember).toList());
    List<SessionClient> listeners = ring.subList(2, 5).stream().map(SessionClient::new).toList();
    ring.get(1).bootNode();
    ring.subList(5, 10).forEach(TestDevice::bootNode);
    LiveSource talker = new LiveSource(network, ring.get(0), listeners);
    network.runForMs(8_000);

    authority.revoke(List.of(2));
    Link lost = new Link(outageMs > 0 ? 1 : 0.05, 1000, 1000);
    network.connectAll(ring.subList(1, 3), lost);
    network.connectAll(ring.subList(4, 6), lost);
    for (VenueUpdate update : authority.getRoster().getUpdates()) {
      talker.getNode().getSecurity().submitUpdate(update.toByteArray());
    }
    network.runForMs(outageMs);
    network.connectAll(ring.subList(1, 3), link);
    network.connectAll(ring.subList(4, 6), link);
    network.runForMs(Math.max(0, delayMs - outageMs));
    talker.startMedia();
    talker.runForMs(3_000);

    // The floor is granted after 6 of the 150 frames, and 25 more are half a second.
    assertThat(listeners)
        .allSatisfy(listener -> assertThat(listener.getSpeech()).hasSizeGreaterThan(119));
  }
}
