package org.guardmesh.core.service.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;
import static org.guardmesh.core.testing.StaffedChain.assertRefused;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Private talkgroups, calls and restricted video. Devices 1, 4 and 5 are supervisors. */
final class PrivacyTest {
  private static final String GROUP = "supervisors";

  private final StaffedChain chain = new StaffedChain();
  private final SessionClient screen = chain.getClient(SCREEN_ID);
  private long nextVideoNumber;

  @BeforeEach
  void enrollSupervisors() throws Exception {
    List.of(1, 4, SCREEN_ID).forEach(id -> chain.enrollDevice(id, "supervisor", GROUP, "all"));
    chain.getAuthority().declareTalkgroup(GROUP, true);
    chain.publishRoster();
  }

  @Test
  void carriesAPrivateTalkgroupThroughNonMembersWhoCanNeitherListenNorTalk() throws Exception {
    SessionClient outsider = chain.getClient(2);
    assertRefused("forbidden", () -> outsider.getSession().setTalkgroups(List.of(GROUP)));
    outsider.getSession().setMonitoring(true);
    outsider.getNode().getVoice().setMonitoring(true);

    chain.sendTalkSpurt(2, GROUP, "intrusion");
    chain.sendTalkSpurt(1, GROUP, "secret");

    assertThat(screen.getSpeech()).hasSize(50).containsOnly("supervisors: secret");
    assertThat(chain.getClient(4).getSpeech()).isEqualTo(screen.getSpeech());
    assertThat(screen.getNode().getCounters().getOrDefault("media_key_requests", 0L)).isZero();
    assertThat(outsider.getSpeech()).isEmpty();
    assertThat(outsider.getEvents()).contains("forbidden supervisors");
  }

  @Test
  void deliversACallToItsCalleeAloneWithoutASubscription() throws Exception {
    assertRefused(
        "forbidden", () -> chain.getClient(3).getSession().setTalkgroups(List.of("call-5")));

    chain.sendTalkSpurt(2, "call-5", "question");
    chain.sendTalkSpurt(SCREEN_ID, "Call-2", "answer");

    assertThat(screen.getSpeech()).hasSize(50).containsOnly("call-5: question");
    assertThat(chain.getClient(2).getSpeech()).hasSize(50).containsOnly("call-2: answer");
    assertThat(chain.getClient(3).getSpeech()).isEmpty();
  }

  @Test
  void losesNoFrameWhileARestartedMemberRequestsTheKey() throws Exception {
    chain.sendTalkSpurt(1, GROUP, "first");
    screen.restart();
    chain.runForMs(5000);

    chain.sendTalkSpurt(1, GROUP, "second");

    assertThat(screen.getSpeech()).hasSize(100);
    assertThat(screen.getNode().getCounters()).containsEntry("media_key_requests", 1L);
  }

  @Test
  void hidesCallsAndGroupsFromAForwarderThatUsesAllItsKeys() throws Exception {
    Eavesdropper forwarder = new Eavesdropper(chain, 3);

    chain.sendTalkSpurt(1, "all", "public speech");
    chain.sendTalkSpurt(1, "call-5", "private call");
    chain.sendTalkSpurt(1, GROUP, "private group");
    chain.sendTalkSpurt(1, "call-3", "its own call");

    assertThat(forwarder.canRead("public speech")).isTrue();
    assertThat(forwarder.canRead("its own call")).isTrue();
    assertThat(forwarder.canRead("private call")).isFalse();
    assertThat(forwarder.canRead("private group")).isFalse();
    assertThat(screen.getSpeech()).hasSize(150);
  }

  @Test
  void changesTheKeyInTheMiddleOfASpurtWhenAMemberIsRemoved() throws Exception {
    assertExcludedAfter(
        () -> {
          chain.enrollDevice(4, "demoted", "all");
          chain.publishRoster();
        });
  }

  @Test
  void changesTheKeyWhenAMembersDeviceIsSuspended() throws Exception {
    assertExcludedAfter(() -> screen.getStaff().setSuspended(4, true));
  }

  @Test
  void movesMembershipWithAPersonToASpareDevice() throws Exception {
    chain.enrollDevice(4, "pool handheld", "all");
    chain.setStaff(List.of(new Person("S1", "Supervisor", List.of(GROUP))));
    chain.publishRoster();
    chain.signIn(4, "S1");

    assertExcludedAfter(() -> chain.signIn(2, "S1"));

    assertThat(chain.getClient(2).getSpeech())
        .hasSize(50)
        .containsOnly("supervisors: after the removal");
  }

  @Test
  void endsAPressWhoseTalkgroupChangesItsPrivacy() throws Exception {
    chain.getClient(1).getSession().pressTalk(GROUP, false);
    chain.getAuthority().declareTalkgroup(GROUP, false);
    chain.publishRoster();
    Eavesdropper forwarder = new Eavesdropper(chain, 3);

    chain.sendVoiceFrames(1, GROUP, "meant to be private");

    assertThat(chain.getClient(1).getEvents()).contains("forbidden supervisors");
    assertThat(forwarder.canRead("meant to be private")).isFalse();
  }

  @Test
  void encryptsARunningFeedFromTheMomentThatWatchingIsRestricted() throws Exception {
    Eavesdropper forwarder = new Eavesdropper(chain, 3);
    chain.getClient(1).getSession().startPublishing("vp8");
    screen.getSession().watch(1);
    chain.getClient(3).getSession().watch(1);
    publishFrames("open picture".getBytes(StandardCharsets.UTF_8));
    chain.getAuthority().restrictWatching(Set.of(Role.SCREEN));
    chain.publishRoster();
    screen.getVideoFrames().clear();
    chain.getClient(3).getVideoFrames().clear();

    byte[] picture = "restricted picture".getBytes(StandardCharsets.UTF_8);
    publishFrames(picture);

    assertThat(screen.getVideoFrames())
        .hasSizeGreaterThanOrEqualTo(40)
        .allMatch(frame -> Arrays.equals(frame.payload(), picture));
    assertThat(chain.getClient(3).getVideoFrames()).isEmpty();
    assertThat(chain.getClient(3).getEvents()).contains("forbidden video");
    assertThat(forwarder.canRead("open picture")).isTrue();
    assertThat(forwarder.canRead("restricted picture")).isFalse();
  }

  @Test
  void refusesAWatchThatStartsAtAnEncryptedKeyframeAfterTheRestrictionEnds() throws Exception {
    chain.getAuthority().restrictWatching(Set.of(Role.SCREEN));
    chain.publishRoster();
    SessionClient camera = chain.getClient(4);
    SessionClient viewer = chain.getClient(3);
    camera.getSession().startPublishing("vp8");
    screen.getSession().watch(4);
    chain.getAuthority().restrictWatching(Set.of(Role.SCREEN, Role.GUARD));

    for (int number = 0; number < 110; number++) {
      long reference = number <= 50 && number % 5 == 0 ? VideoFrame.NO_REFERENCE : number - 1;
      camera
          .getSession()
          .publishFrame(
              new VideoFrame(number, 0, reference, camera.getDevice().getTimeUs(), new byte[100]));
      if (number == 50) {
        for (var update : chain.getAuthority().getRoster().getUpdates()) {
          screen.getNode().getSecurity().submitUpdate(update.toByteArray());
        }
      } else if (number == 55) {
        viewer.getSession().watch(4);
      }
      chain.runForMs(40);
    }

    assertThat(viewer.getEvents()).contains("waiting_for_keyframe video");
  }

  @Test
  void deliversAPlaintextThatStartsWithTheMarkerUnchanged() throws Exception {
    byte[] picture = ByteBuffer.allocate(40).putLong(PrivateVideo.MARKER).array();
    chain.getClient(1).getSession().startPublishing("vp8");
    screen.getSession().watch(1);

    publishFrames(picture);

    assertThat(screen.getVideoFrames())
        .isNotEmpty()
        .allMatch(frame -> Arrays.equals(frame.payload(), picture));
  }

  private interface Removal {
    void run() throws RefusedException;
  }

  /** Runs {@code removal} while device 1 talks, and expects it to exclude device 4. */
  private void assertExcludedAfter(Removal removal) throws RefusedException {
    Eavesdropper removed = new Eavesdropper(chain, 4);
    chain.getClient(1).getSession().pressTalk(GROUP, false);
    chain.runForMs(400);
    chain.sendVoiceFrames(1, GROUP, "before the removal");

    removal.run();
    chain.runForMs(1000);
    chain.getClient(2).getSpeech().clear();
    chain.sendVoiceFrames(1, GROUP, "after the removal");

    assertThat(screen.getSpeech()).hasSize(100);
    assertThat(removed.canRead("before the removal")).isTrue();
    assertThat(removed.canRead("after the removal")).isFalse();
  }

  private void publishFrames(byte[] payload) throws RefusedException {
    SessionClient camera = chain.getClient(1);
    for (int index = 0; index < 60; index++) {
      long reference = index % 10 == 0 ? VideoFrame.NO_REFERENCE : nextVideoNumber - 1;
      camera
          .getSession()
          .publishFrame(
              new VideoFrame(
                  nextVideoNumber++, 0, reference, camera.getDevice().getTimeUs(), payload));
      chain.runForMs(40);
    }
    chain.runForMs(200);
  }
}
