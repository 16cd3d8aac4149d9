package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.transport.message.Announcement;
import org.junit.jupiter.api.Test;

class PublisherTest {
  @Test
  void unwatchedCameraNeverAnnouncesTheRankOfAWatchedFeed() throws RefusedException {
    TestNetwork network = new TestNetwork(1);
    List<TestDevice> devices = network.addGuards(2);
    network.connect(devices.get(0), devices.get(1));
    VideoApi camera = devices.get(0).bootNode().getVideo();
    TestDevice.LinkStack neighbor = devices.get(1).bootLinkStack();
    List<FlowClass> announcedClasses = new ArrayList<>();
    new RoutingService(neighbor.context(), neighbor.link(), TestNetwork.createSilentListener())
        .getFlooder()
        .register(
            Announcement.TYPE,
            (origin, announcement, sender, cost, isFirstCopy) ->
                announcedClasses.add(FlowRank.getFlowClass(announcement.baseRank())));
    network.runForMs(3_000);

    camera.startPublishing("vp8");
    network.runForMs(1_000);

    assertThat(announcedClasses).containsOnly(FlowClass.UNREQUESTED_BASE);
  }
}
