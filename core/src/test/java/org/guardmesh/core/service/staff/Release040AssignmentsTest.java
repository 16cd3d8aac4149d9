package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.Test;

/**
 * The staff list and the assignments that release 0.4.0 stored on a {@link StaffedChain}'s screen.
 */
final class Release040AssignmentsTest {
  @Test
  void keepsItsSignInsMovesAndSuspensions() throws Exception {
    SessionClient screen = new StaffedChain().getClient(StaffedChain.SCREEN_ID);
    Map<String, byte[]> files = screen.getDevice().getFiles();
    files.clear();
    for (String name : List.of("assignments-v1-4", "venue-v1-updates-2")) {
      try (InputStream input = getClass().getResourceAsStream("release-0.4.0/" + name)) {
        files.put(name, input.readAllBytes());
      }
    }

    screen.restart();

    assertThat(screen.getDirectory().getIdentity(1))
        .isEqualTo(new Identity("First guard", "south", "A1"));
    assertThat(screen.getDirectory().getIdentity(2))
        .isEqualTo(new Identity("Second guard", "south", "A2"));
    assertThat(screen.getDirectory().isSuspended(3)).isTrue();
    assertThat(screen.getDirectory().isIncomplete()).isFalse();
  }
}
