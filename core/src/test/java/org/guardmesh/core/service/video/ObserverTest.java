package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.assertRefused;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.alert.record.RecordPolicy;
import org.guardmesh.core.service.voice.Audience;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A guard, an observer that has command's only radio and its lowest ID, and a screen. */
class ObserverTest {
  private static final int GUARD_ID = 1;
  private static final int OBSERVER_ID = 2;
  private static final int SCREEN_ID = 3;
  private static final int FRAME_MS = 20;

  private final TestNetwork network = new TestNetwork(1, "north");
  private final TestDevice guardDevice = network.addDevice(GUARD_ID, Role.GUARD, Medium.RADIO);
  private final TestDevice observerDevice =
      network.addObserver(OBSERVER_ID, Medium.RADIO, Medium.LAN);
  private final TestDevice screenDevice = network.addDevice(SCREEN_ID, Role.SCREEN, Medium.LAN);
  private final SessionClient guard = new SessionClient(guardDevice);
  private final SessionClient observer = new SessionClient(observerDevice);
  private final SessionClient screen = new SessionClient(screenDevice);
  private long frameNumber;

  @BeforeEach
  void connectDevices() throws RefusedException {
    network.connect(guardDevice, observerDevice);
    network.connect(Medium.LAN, observerDevice, screenDevice, TestNetwork.Link.CLEAN);
    guard.getSession().startPublishing("vp8");
    runForMs(4000);
  }

  @Test
  void watchesAndListensButDoesNotTalk() throws RefusedException {
    String talkgroup = guardDevice.getMember().talkgroups().get(0);
    observer.getSession().watch(GUARD_ID);
    guard.getSession().pressTalk(talkgroup, false);
    runForMs(2000);
    for (int number = 0; number < 20; number++) {
      guard
          .getSession()
          .sendVoice(talkgroup, new VoiceFrame(number, guardDevice.getTimeUs(), new byte[40]));
      runForMs(FRAME_MS);
    }
    observer.getSession().pressTalk(talkgroup, true);
    runForMs(500);

    assertThat(observer.getVideoFrames()).hasSizeGreaterThan(100);
    assertThat(observer.getSpeech()).hasSize(20);
    assertThat(observer.getEvents()).contains("forbidden " + talkgroup);
    assertThat(guard.getDirectory().mayTalk(OBSERVER_ID, talkgroup)).isFalse();
  }

  @Test
  void ownNodeRefusesEveryAction() throws RefusedException {
    MeshNode node = observer.getNode();
    String id = guard.getNode().getAlerts().submitAlert(createDraft(Kind.ALERT, ""));

    for (Kind kind : Kind.values()) {
      assertRefused("forbidden", () -> node.getAlerts().submitAlert(createDraft(kind, id)));
    }
    assertRefused("forbidden", () -> node.getVideo().setPinned(GUARD_ID, true, failure -> {}));
    assertRefused("forbidden", () -> node.getStaff().setSuspended(GUARD_ID, true));
    String zone = guardDevice.getMember().talkgroups().get(0);
    assertRefused("forbidden", () -> node.getStaff().moveGuards(Set.of(GUARD_ID), zone));
    assertRefused("forbidden", () -> node.getCalls().startCall(GUARD_ID));
    assertRefused("forbidden", () -> observer.getSession().startPublishing("vp8"));
    List<FixedCameraApi.FixedCamera> cameras =
        List.of(new FixedCameraApi.FixedCamera(FeedId.create(OBSERVER_ID, 1), "Gate", ""));
    assertRefused("forbidden", () -> observer.getSession().setCameras(cameras, "vp8"));
  }

  @Test
  void otherNodesAcceptFromAScreenWhatTheyRefuseFromAnObserver() {
    Keyring verifier = guard.getNode().getKeyring();
    for (SessionClient signer : List.of(observer, screen)) {
      Keyring keyring = signer.getNode().getKeyring();
      boolean isAccepted = signer.equals(screen);
      RecordId id = new RecordId(new ChainId(signer.getDevice().getMember().id(), 1), 1);
      for (Kind kind :
          List.of(Kind.ORDER, Kind.ACKNOWLEDGE, Kind.RESOLVE, Kind.INCIDENT, Kind.CONFIRMED)) {
        RecordBody body =
            new RecordBody.Content(
                0, new Position(0, 0), createDraft(kind, id.toString()), null, Map.of());
        AlertRecord record = AlertRecord.sign(keyring, id, null, List.of(), body);
        assertThat(
                RecordPolicy.isPermitted(verifier.getRoster().findMember(id.getSender()), record))
            .isEqualTo(isAccepted);
      }
      assertThat(
              Assignment.sign(keyring, GUARD_ID, 1, new AssignmentBody.Suspension(true, 0))
                  .verify(verifier.getRoster()))
          .isEqualTo(isAccepted);
      assertThat(
              PinList.create(keyring, 0, false, PinTable.EMPTY.withChange(GUARD_ID, true, 1))
                  .isAuthentic(verifier))
          .isEqualTo(isAccepted);
    }
  }

  @Test
  void cameraFollowsOnlyTheScreensPin() throws RefusedException {
    observer
        .getNode()
        .getRouting()
        .getFlooder()
        .flood(TrafficClass.SIGNAL, new PinRequest(GUARD_ID, true), Flooder.UNLIMITED_HOPS);
    runForMs(500);
    assertThat(isCameraPinned()).isFalse();

    observer.getSession().watch(GUARD_ID);
    screen.getNode().getVideo().setPinned(GUARD_ID, true, failure -> {});
    runForMs(10_000);
    observer.getNode().getRouting().getRouter().send(GUARD_ID, TrafficClass.SIGNAL, Demand.NONE);
    runForMs(100);

    assertThat(isCameraPinned()).isTrue();
    assertThat(observer.getNode().getVideo().getPinnedSources()).containsExactly(GUARD_ID);
  }

  @Test
  void screenPublishesAConfirmationThatArrivesThroughTheObserver() throws RefusedException {
    String id = screen.getNode().getAlerts().submitAlert(createDraft(Kind.ORDER, "all"));
    runForMs(1000);

    guard.getNode().getAlerts().submitAlert(createDraft(Kind.ACKNOWLEDGE, id));
    runForMs(900);

    assertThat(observer.getNode().getAlerts().readAlerts("", 10))
        .filteredOn(entry -> entry.content().kind() == Kind.CONFIRMED)
        .singleElement()
        .matches(entry -> entry.sender() == SCREEN_ID);
  }

  @Test
  void guardIsNotToldThatCommandHasWhatOnlyAnObserverHas() throws RefusedException {
    network.connect(Medium.LAN, observerDevice, screenDevice, null);
    runForMs(15_000);
    AlertApi alerts = guard.getNode().getAlerts();

    String id = alerts.submitAlert(createDraft(Kind.ALERT, ""));
    guard.getSession().pressTalk("north", false);
    for (int number = 0; number < 250; number++) {
      runForMs(FRAME_MS);
      guard
          .getSession()
          .sendVoice("north", new VoiceFrame(number, guardDevice.getTimeUs(), new byte[40]));
    }

    assertThat(observer.getNode().getAlerts().readAlerts("", 10)).hasSize(1);
    assertThat(alerts.getAlertStatus(id)).isNotEqualTo(AlertApi.Status.DELIVERED);
    assertThat(observer.getSpeech()).isNotEmpty();
    assertThat(guard.getAudiences())
        .isNotEmpty()
        .noneMatch(audience -> audience.command() == Audience.Command.LISTENING);
    network.connect(Medium.LAN, observerDevice, screenDevice, TestNetwork.Link.CLEAN);
    runForMs(20_000);
    assertThat(alerts.getAlertStatus(id)).isEqualTo(AlertApi.Status.DELIVERED);

    String nextId = alerts.submitAlert(createDraft(Kind.ALERT, ""));
    runForMs(2_000);
    assertThat(alerts.getAlertStatus(nextId)).isEqualTo(AlertApi.Status.DELIVERED);
  }

  private boolean isCameraPinned() {
    return guard.getNode().getVideo().getFeeds().get(0).isPinned();
  }

  private static Draft createDraft(Kind kind, String subject) {
    return new Draft(kind, "", false, "text", subject, null, 0);
  }

  private void runForMs(int durationMs) throws RefusedException {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += FRAME_MS, frameNumber++) {
      long reference = frameNumber % 25 == 0 ? VideoFrame.NO_REFERENCE : frameNumber - 1;
      guard
          .getSession()
          .publishFrame(
              new VideoFrame(frameNumber, 0, reference, guardDevice.getTimeUs(), new byte[500]));
      network.runForMs(FRAME_MS);
      List.of(guard, observer, screen).forEach(client -> client.getSessions().dispatchEvents());
    }
  }
}
