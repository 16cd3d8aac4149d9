package org.guardmesh.core.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueAuthority.StaffMember;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.voice.VoiceFrame;

/** A radio chain of the guards 1 to 4 and the screen 5, whose roster changes while it runs. */
public final class StaffedChain {
  public static final int SCREEN_ID = 5;

  private static final int FRAME_MS = 20;

  private final TestNetwork network = new TestNetwork(1);

  /** The network's own authority stays as it is, so that a restart uses the original bundle. */
  private final VenueAuthority authority = VenueAuthority.create(new byte[32]);

  private final List<SessionClient> clients;
  private long nextFrameNumber;

  public StaffedChain() {
    List<TestDevice> devices = network.addGuards(SCREEN_ID - 1);
    devices.add(network.addDevice(SCREEN_ID, Role.SCREEN, Medium.RADIO, Medium.LAN));
    authority.enroll(devices.stream().map(TestDevice::getMember).toList());
    clients = devices.stream().map(SessionClient::new).toList();
    IntStream.range(1, SCREEN_ID).forEach(deviceId -> setLinkAfter(deviceId, true));
    runForMs(4000);
  }

  public TestNetwork getNetwork() {
    return network;
  }

  public VenueAuthority getAuthority() {
    return authority;
  }

  public SessionClient getClient(int deviceId) {
    return clients.get(deviceId - 1);
  }

  /** Connects or disconnects {@code deviceId} and the next device. */
  public void setLinkAfter(int deviceId, boolean isUp) {
    network.connect(
        Medium.RADIO,
        getClient(deviceId).getDevice(),
        getClient(deviceId + 1).getDevice(),
        isUp ? TestNetwork.Link.CLEAN : null);
  }

  public void runForMs(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += FRAME_MS) {
      network.runForMs(FRAME_MS);
      clients.forEach(client -> client.getSessions().dispatchEvents());
    }
  }

  /** Changes a device's roster entry, which takes effect with {@link #publishRoster}. */
  public void enrollDevice(int deviceId, String name, String... talkgroups) {
    Member member = authority.getRoster().findMember(deviceId);
    authority.enroll(
        List.of(new Member(deviceId, name, member.role(), member.post(), List.of(talkgroups))));
  }

  /** Replaces the staff list. Everybody gets a generated code. */
  public void setStaff(List<Person> staff) {
    setStaff(staff, person -> authority.deriveSignInCode(person.staffId()));
  }

  /** Replaces the staff list, with the codes that {@code codeFunction} returns. */
  public void setStaff(List<Person> staff, Function<Person, String> codeFunction) {
    String venueId = authority.getRoster().getVenueId();
    authority.setStaff(
        staff.stream()
            .map(
                person ->
                    new StaffMember(
                        person, new SignInKey(codeFunction.apply(person), venueId), true))
            .toList(),
        getClient(SCREEN_ID).getDevice().getWallTimeMs());
  }

  /** Hands the authority's updates to the screen, and lets them spread. */
  public void publishRoster() throws RefusedException {
    for (VenueUpdate update : authority.getRoster().getUpdates()) {
      getClient(SCREEN_ID).getNode().getSecurity().submitUpdate(update.toByteArray());
    }
    runForMs(2000);
  }

  public void signIn(int deviceId, String staffId) throws RefusedException {
    getClient(deviceId).getStaff().signIn(authority.deriveSignInCode(staffId));
    runForMs(200);
  }

  /** Holds the talk button for 50 frames whose payload is {@code text}. */
  public void sendTalkSpurt(int deviceId, String talkgroup, String text) throws RefusedException {
    getClient(deviceId).getSession().pressTalk(talkgroup, false);
    runForMs(400);
    sendVoiceFrames(deviceId, talkgroup, text);
    getClient(deviceId).getSession().releaseTalk(talkgroup);
    runForMs(400);
  }

  /** Sends 50 frames on a button that is already held. */
  public void sendVoiceFrames(int deviceId, String talkgroup, String text) throws RefusedException {
    SessionClient talker = getClient(deviceId);
    byte[] payload = text.getBytes(StandardCharsets.UTF_8);
    for (int count = 0; count < 50; count++) {
      talker
          .getSession()
          .sendVoice(
              talkgroup,
              new VoiceFrame(nextFrameNumber++, talker.getDevice().getTimeUs(), payload));
      runForMs(FRAME_MS);
    }
    runForMs(200);
  }

  /** Asserts that {@code request} is refused with {@code reason}. */
  public static void assertRefused(String reason, ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            RefusedException.class, refusal -> assertThat(refusal.getReason()).isEqualTo(reason));
  }
}
