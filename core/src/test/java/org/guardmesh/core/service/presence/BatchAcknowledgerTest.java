package org.guardmesh.core.service.presence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BatchAcknowledgerTest {
  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices = network.addGuards(3);
  private final List<BatchAcknowledgement> received = new ArrayList<>();
  private LinkLayer link;
  private BatchAcknowledger acknowledger;

  @BeforeEach
  void bootDevices() {
    network.connectAll(devices, TestNetwork.Link.CLEAN);
    TestDevice.LinkStack stack = devices.get(0).bootLinkStack();
    link = stack.link();
    acknowledger = new BatchAcknowledger(stack.context(), link);
    devices
        .get(1)
        .bootLinkStack()
        .link()
        .register(BatchAcknowledgement.TYPE, (sender, message) -> received.add(message));
    devices.get(2).bootLinkStack();
    network.runForMs(1000);
  }

  @Test
  void shouldAcknowledgeInTwoBeacons() {
    acknowledger.acceptBatch(getNeighbor(2), 7);
    assertThat(acknowledger.needsEveryBeacon()).isTrue();
    network.runForMs(2000);

    assertThat(received).hasSize(2).containsOnly(new BatchAcknowledgement(2, 7));
    assertThat(acknowledger.needsEveryBeacon()).isFalse();
  }

  @Test
  void shouldRejectButAcknowledgeADuplicate() {
    acknowledger.acceptBatch(getNeighbor(2), 7);
    network.runForMs(2000);
    received.clear();

    assertThat(acknowledger.acceptBatch(getNeighbor(2), 7)).isFalse();
    network.runForMs(1000);
    assertThat(received).containsOnly(new BatchAcknowledgement(2, 7));
  }

  @Test
  void shouldAcceptASequenceAgainFromAnotherSenderOrAfterItsRetention() {
    assertThat(acknowledger.acceptBatch(getNeighbor(2), 7)).isTrue();
    assertThat(acknowledger.acceptBatch(getNeighbor(2), 8)).isTrue();
    assertThat(acknowledger.acceptBatch(getNeighbor(3), 7)).isTrue();
    network.runForMs(4100);
    assertThat(acknowledger.acceptBatch(getNeighbor(2), 7)).isTrue();
  }

  private Neighbor getNeighbor(int deviceId) {
    return link.findNeighbor(Medium.RADIO, deviceId);
  }
}
