package org.guardmesh.core.service.footage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which transfers pass a hop that has airtime only for priority uploads. */
class UploadPriorityTest extends FootageTestBase {
  @BeforeEach
  void admitOnlyPriorityUploads() {
    guards.get(1).node.getLink().setUploadGate(TrafficClass.PRIORITY_UPLOAD::equals);
  }

  @Test
  void emergencyFootagePassesAheadOfOlderFootageAndPhotos() throws RefusedException {
    camera.footage.addPhoto(createPhoto(), failure -> {});
    List<Long> routine = captureForS(3);
    network.runForMs(40_000);
    camera.isKeyframeOnRequest = true;
    camera.keyframeRequestCount++;
    raiseEmergency();
    List<Long> emergency = captureForS(3);
    network.runForMs(15_000);

    assertThat(recorder.archivedPayloads).containsOnlyKeys(emergency);
    assertThat(camera.footage.getStatus().clipCount()).isEqualTo(2);
    guards.get(1).node.getLink().setUploadGate(trafficClass -> true);
    uploadEverything();
    assertThat(recorder.archivedPayloads.keySet()).containsAll(routine);
  }

  @Test
  void awaitedFootagePassesWithItsKeyframeAfterTheSourceReturnsAndRestarts() {
    setCameraLink(null);
    List<Long> awaited = captureForS(10);
    recorder.requester.requestFootage(1, 2_000_000, 0);
    network.runForMs(10_000);
    captureForS(3);
    network.runForMs(1000);
    setCameraLink(TestNetwork.Link.CLEAN);
    runUntil(() -> !recorder.uploads.isEmpty());
    camera.boot();
    network.runForMs(60_000);

    assertThat(recorder.archivedPayloads).containsOnlyKeys(awaited);
    assertThat(recorder.backlogs.stream().map(Backlog::offer).filter(Objects::nonNull))
        .anyMatch(Backlog.Offer::hasPriority)
        .noneMatch(Backlog.Offer::isUrgent);
    int backlogCount = recorder.backlogs.size();
    network.runForMs(60_000);
    assertThat(recorder.backlogs).hasSize(backlogCount);
  }

  @Test
  void sourceReportsOnRequestEvenWithoutClipsUnlessItIsUnreachable() {
    List<Boolean> answers = new ArrayList<>();
    recorder.requester.requestBacklog(1, answers::add);
    network.runForMs(3000);
    assertThat(recorder.backlogs).singleElement().extracting(Backlog::ranges).isEqualTo(List.of());

    setCameraLink(null);
    recorder.requester.requestBacklog(1, answers::add);
    network.runForMs(3000);
    assertThat(answers).containsExactly(true, false);
  }
}
