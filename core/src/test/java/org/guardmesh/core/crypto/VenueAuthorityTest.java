package org.guardmesh.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.junit.jupiter.api.Test;

final class VenueAuthorityTest {
  private static final int DEVICE_COUNT = 40;

  @Property(tries = 25)
  void wrapsANewKeyForExactlyTheRemainingDevices(
      @ForAll @Size(min = 1, max = DEVICE_COUNT - 1)
          Set<@IntRange(min = 1, max = DEVICE_COUNT) Integer> revokedIds) {
    VenueAuthority authority = createAuthority();
    List<Credentials> bundles =
        IntStream.rangeClosed(1, DEVICE_COUNT).mapToObj(authority::issueCredentials).toList();
    authority.revoke(revokedIds);
    Set<String> keys = new TreeSet<>();
    for (Credentials credentials : bundles) {
      byte[] key = credentials.unwrapVenueKey(authority.getRoster(), 1);
      assertThat(key == null).isEqualTo(revokedIds.contains(credentials.getDeviceId()));
      if (key != null) {
        assertThat(key).isNotEqualTo(credentials.unwrapVenueKey(authority.getRoster(), 0));
        keys.add(Arrays.toString(key));
      }
    }
    assertThat(keys).hasSize(1);
  }

  @Test
  void fitsOneRevocationInOneUpdate() {
    VenueAuthority authority = createAuthority();
    int version = authority.getRoster().getVersion();
    authority.revoke(List.of(7));
    assertThat(authority.getRoster().getVersion()).isEqualTo(version + 1);
  }

  @Test
  void fitsTheLargestMemberInOneDatagram() {
    VenueAuthority authority = createAuthority();
    List<String> talkgroups =
        IntStream.range(0, Member.MAX_TALKGROUPS)
            .mapToObj(index -> Character.toString('a' + index).repeat(Member.MAX_TALKGROUP_BYTES))
            .toList();
    String name = "n".repeat(Member.MAX_NAME_BYTES);
    Member member = new Member(Member.MAX_ID, name, Role.SCREEN, new Position(0, 0), talkgroups);
    authority.enroll(List.of(member));
    assertThat(Credentials.decode(authority.issueCredentials(Member.MAX_ID).encode()).getMember())
        .isEqualTo(member);
    assertThat(authority.getRoster().getUpdates())
        .allMatch(update -> update.toByteArray().length <= Message.MAX_BODY_BYTES);
  }

  @Test
  void issuesTheSameCredentialsAfterItIsStoredAndLoaded() {
    VenueAuthority loaded = VenueAuthority.decode(createAuthority().encode());
    assertThat(loaded.issueCredentials(3).encode())
        .isEqualTo(createAuthority().issueCredentials(3).encode());
  }

  @Test
  void rejectsCredentialsThatAreTruncatedOrCorrupt() {
    byte[] bytes = createAuthority().issueCredentials(1).encode();
    for (int index = 0; index < bytes.length; index += 7) {
      byte[] truncated = Arrays.copyOf(bytes, index);
      byte[] corrupt = bytes.clone();
      corrupt[index] ^= 1;
      assertThatThrownBy(() -> Credentials.decode(truncated))
          .isInstanceOf(MalformedException.class);
      assertThatThrownBy(() -> Credentials.decode(corrupt)).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void bindsASignatureToItsSignerPurposeAndPayloadEvenOnceItIsCached() {
    VenueAuthority authority = createAuthority();
    Keyring guard = new Keyring(authority.issueCredentials(2));
    Signed signed = new Keyring(authority.issueCredentials(1)).sign("pin", new byte[] {1});
    assertThat(guard.verifyCommand("pin", signed)).isTrue();
    assertThat(guard.verify("unpin", signed)).isFalse();
    assertThat(guard.verify("pin", new Signed(1, new byte[] {2}, signed.getSignature()))).isFalse();
    assertThat(guard.verify("pin", new Signed(2, new byte[] {1}, signed.getSignature()))).isFalse();
    assertThat(guard.verifyCommand("pin", guard.sign("pin", new byte[] {1}))).isFalse();

    authority.revoke(List.of(1));
    guard.setRoster(authority.getRoster());
    assertThat(guard.verifyCommand("pin", signed)).isFalse();
  }

  /** Device 1 is a screen, and the others are guards. */
  private static VenueAuthority createAuthority() {
    VenueAuthority authority = VenueAuthority.create(new byte[32]);
    authority.enroll(
        IntStream.rangeClosed(1, DEVICE_COUNT)
            .mapToObj(
                id ->
                    new Member(
                        id,
                        "device",
                        id == 1 ? Role.SCREEN : Role.GUARD,
                        new Position(0, 0),
                        List.of()))
            .toList());
    return authority;
  }
}
