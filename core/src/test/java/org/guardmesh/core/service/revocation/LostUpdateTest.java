package org.guardmesh.core.service.revocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Guard 2 restarts without an update that its disk refused, with only guard 1 in reach. */
final class LostUpdateTest {
  private static final Person KEPT = new Person("1", "Kept", List.of("north", "medics"));
  private static final Person REMOVED = new Person("2", "Removed", List.of("north", "medics"));

  private final StaffedChain chain = new StaffedChain();

  @BeforeEach
  void signInBothGuards() throws Exception {
    chain.setStaff(List.of(KEPT, REMOVED));
    chain.getAuthority().declareTalkgroup("medics", true);
    chain.publishRoster();
    chain.signIn(1, REMOVED.staffId());
    chain.signIn(2, KEPT.staffId());
    chain.runForMs(6000);
    chain.setLinkAfter(1, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotRestoreARemovedPerson(boolean isOutOfInodes) throws Exception {
    chain.setStaff(List.of(KEPT));
    loseUpdates(isOutOfInodes);

    assertThat(getDirectory().findHolder(1)).isNull();
    assertThat(getDirectory().mayListen(1, "medics")).isFalse();
    assertThat(getDirectory().mayTalk(2, "north")).isTrue();
    StaffedChain.assertRefused("unknown_code", () -> chain.signIn(2, REMOVED.staffId()));

    chain.setLinkAfter(2, true);
    chain.runForMs(5000);
    assertThat(getDirectory().findHolder(1)).isNull();
    assertThat(getDirectory().findHolder(2)).isEqualTo(KEPT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotReopenAPrivateTalkgroupOrRestrictedVideo(boolean isOutOfInodes) throws Exception {
    chain.getAuthority().declareTalkgroup("north", true);
    chain.getAuthority().restrictWatching(Set.of(Role.SCREEN));
    loseUpdates(isOutOfInodes);

    chain.getClient(2).getSession().pressTalk("north", false);
    chain.runForMs(400);

    assertThat(getDirectory().isVideoRestricted()).isTrue();
    assertThat(chain.getClient(2).getEvents())
        .anyMatch(event -> event.contains("awaiting_assignments"));
  }

  @Test
  void storesNoSpeechOfATalkgroupThatMayBePrivate() throws Exception {
    chain.getAuthority().declareTalkgroup("north", true);
    loseUpdates(false);
    Set<String> talkgroups = new HashSet<>();
    chain.getClient(2).getSessions().addCaptureListener((name, frame) -> talkgroups.add(name));

    chain.sendTalkSpurt(2, "north", "private");
    chain.sendTalkSpurt(2, "all", "public");

    assertThat(talkgroups).containsExactly("all");
  }

  private void loseUpdates(boolean isOutOfInodes) throws RefusedException {
    chain.getClient(2).getDisk().setFull(true);
    chain.getClient(2).getDisk().setOutOfInodes(isOutOfInodes);
    chain.publishRoster();
    chain.setLinkAfter(2, false);
    chain.getClient(2).restart();
    chain.setLinkAfter(1, true);
    chain.runForMs(3000);
  }

  private Directory getDirectory() {
    return chain.getClient(2).getDirectory();
  }
}
