package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.Test;

final class RepeatedWatchTest {
  private final StaffedChain chain = new StaffedChain();
  private final SessionClient screen = chain.getClient(StaffedChain.SCREEN_ID);

  @Test
  void startsAWatchThatTwoClientsWereRefusedOnceThereIsRoom() throws Exception {
    List<ClientSession> fillers = List.of(openSession(), openSession());
    for (int index = 0; index < 128; index++) {
      fillers.get(index % 2).watch(100 + index);
    }
    screen.getSession().watch(4);
    openSession().watch(4);
    chain.runForMs(100);
    assertThat(screen.getEvents()).contains("too_many_watches video");
    fillers.forEach(ClientSession::close);
    screen.getEvents().clear();

    screen.getSession().watch(4);
    chain.runForMs(3000);

    assertThat(screen.getEvents())
        .contains("not_publishing video")
        .doesNotContain("too_many_watches video");
  }

  private ClientSession openSession() {
    return screen.getSessions().open(new SessionListener() {});
  }
}
