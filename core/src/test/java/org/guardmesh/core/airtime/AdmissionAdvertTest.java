package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class AdmissionAdvertTest {
  @Test
  void cutoffInANeighborsBeaconLimitsAdmissionAndTerminatesNothing() {
    TestNetwork network = new TestNetwork(1);
    List<TestDevice> devices = network.addGuards(2);
    network.connectAll(devices, TestNetwork.Link.CLEAN);
    TestDevice.LinkStack node = devices.get(0).bootLinkStack();
    TestDevice.LinkStack neighbor = devices.get(1).bootLinkStack();
    RadioAirtime airtime = new RadioAirtime(node.context(), node.link());
    long cutoff = FlowRank.create(FlowClass.BASE, 50, 7);
    network.runForMs(5_000);
    assertThat(airtime.getCutoffs()).isEqualTo(Cutoffs.NONE);

    neighbor.link().addBeaconSource((medium, beacon) -> beacon.add(new AdmissionAdvert(cutoff)));
    network.runForMs(2_000);

    assertThat(airtime.getCutoffs()).isEqualTo(new Cutoffs(cutoff, FlowRank.NO_CUTOFF));
  }
}
