package org.guardmesh.core.service.revocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.Test;

/** A season of staff changes, in which checkpoints replace the earlier updates. */
final class CheckpointTest {
  private static final int STAFF_COUNT = 20;
  private static final int NEW_STAFF_PER_MATCH = 6;

  private final StaffedChain chain = new StaffedChain();
  private final VenueAuthority authority = chain.getAuthority();

  @Test
  void keepsBundlesAndDisksWithinTwiceTheirFirstSizeFor40Matches() throws Exception {
    publishStaffList(0);
    int firstBundleBytes = authority.issueCredentials(1).encode().length;

    for (int matchIndex = 1; matchIndex <= 40; matchIndex++) {
      publishStaffList(matchIndex);
      chain.getClient(2).restart();

      assertThat(getRoster(2).listStaff()).isEqualTo(authority.getRoster().listStaff());
      assertThat(authority.issueCredentials(1).encode().length).isLessThan(2 * firstBundleBytes);
      assertThat(
              chain.getClient(2).getDevice().getFiles().values().stream()
                  .mapToInt(file -> file.length)
                  .sum())
          .isLessThan(2 * firstBundleBytes);
    }
    Roster bundled = Credentials.decode(authority.issueCredentials(1).encode()).getRoster();
    assertThat(bundled.listStaff()).isEqualTo(getRoster(2).listStaff());
    assertThat(bundled.listMembers()).isEqualTo(getRoster(2).listMembers());
  }

  @Test
  void bringsBackADeviceThatMissedARevocationAndSeveralCheckpoints() throws Exception {
    authority.enroll(List.of(new Member(9, "lost", Role.GUARD, new Position(0, 0), List.of())));
    publishStaffList(0);
    chain.getClient(1).getDevice().crash();
    int lastKnownVersion = authority.getRoster().getVersion();
    authority.revoke(List.of(9));
    authority.restrictWatching(Set.of(Role.SCREEN));
    for (int matchIndex = 1; matchIndex <= 8; matchIndex++) {
      publishStaffList(matchIndex);
    }
    assertThat(getRoster(2).getFirstUpdateIndex()).isGreaterThan(lastKnownVersion + 2);

    chain.getClient(1).restart();
    chain.runForMs(3000);
    chain.getClient(1).restart();

    assertThat(getRoster(1).listStaff()).isEqualTo(authority.getRoster().listStaff());
    assertThat(getRoster(1).isRevoked(9)).isTrue();
    assertThat(chain.getClient(1).getDirectory().mayWatch(1)).isFalse();
    assertThat(chain.getClient(1).getNode().getKeyring().getVenueKey(1))
        .isNotNull()
        .isEqualTo(chain.getClient(2).getNode().getKeyring().getVenueKey(1));
  }

  /** Long names make a checkpoint span several updates. */
  private void publishStaffList(int matchIndex) throws RefusedException {
    int firstId = NEW_STAFF_PER_MATCH * matchIndex;
    chain.setStaff(
        IntStream.range(firstId, firstId + STAFF_COUNT)
            .mapToObj(id -> new Person("S" + id, "n".repeat(120), List.of("north")))
            .toList());
    chain.publishRoster();
  }

  private Roster getRoster(int deviceId) {
    return chain.getClient(deviceId).getDirectory().getRoster();
  }
}
