package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;
import static org.guardmesh.core.testing.StaffedChain.assertRefused;

import java.util.List;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.Test;

/** A screen that knows of its own revocation. */
class RevokedScreenTest {
  @Test
  void refusesAPinThatNoOtherScreenWouldAccept() throws Exception {
    StaffedChain chain = new StaffedChain();
    VideoApi screen = chain.getClient(SCREEN_ID).getNode().getVideo();
    screen.setPinned(1, true, failure -> {});
    chain.getAuthority().revoke(List.of(SCREEN_ID));
    chain.publishRoster();

    assertRefused("forbidden", () -> screen.setPinned(2, true, failure -> {}));
    assertThat(screen.getPinnedSources()).containsExactly(1);
  }
}
