package org.guardmesh.core.service.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.assertRefused;

import java.util.List;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.service.call.Call.State;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.Test;

/** Both ends of a call agree, three hops apart. */
final class CallServiceTest {
  private final StaffedChain chain = new StaffedChain();

  @Test
  void ringsConnectsAndEndsAtBothEnds() throws Exception {
    assertRefused("forbidden", () -> getCalls(1).startCall(1));
    assertRefused("forbidden", () -> getCalls(1).startCall(99));
    getCalls(1).startCall(4);
    assertStates(State.CALLING, State.RINGING);
    getCalls(4).startCall(1);
    assertStates(State.CONNECTED, State.CONNECTED);
    getCalls(4).endCall();
    assertStates(State.ENDED, State.ENDED);
  }

  @Test
  void joinsTwoCallsThatCross() throws Exception {
    getCalls(1).startCall(4);
    getCalls(4).startCall(1);
    assertStates(State.CONNECTED, State.CONNECTED);
    assertThat(getCalls(1).getLastCall().getId()).isEqualTo(getCalls(4).getLastCall().getId());
  }

  @Test
  void refusesASecondCallerAndEndsTheFirstCallForASecondCallee() throws Exception {
    connectCall();
    getCalls(2).startCall(4);
    assertStates(State.CONNECTED, State.CONNECTED);
    assertThat(getCalls(2).getLastCall().getState()).isEqualTo(State.BUSY);
    getCalls(1).startCall(3);
    assertStates(State.CALLING, State.ENDED);
  }

  @Test
  void repairsAnEndThatWasLostInAPartition() throws Exception {
    connectCall();
    chain.setLinkAfter(2, false);
    getCalls(1).endCall();
    chain.runForMs(10_000);
    chain.setLinkAfter(2, true);
    chain.runForMs(5000);
    assertStates(State.ENDED, State.ENDED);
  }

  @Test
  void endsWhenThePeerRestarts() throws Exception {
    connectCall();
    chain.getClient(4).restart();
    chain.runForMs(5000);
    assertThat(getCalls(1).getLastCall().getState()).isEqualTo(State.ENDED);
    assertThat(getCalls(4).getLastCall()).isNull();
  }

  @Test
  void timesOutWithoutAPage() throws Exception {
    connectCall();
    getCalls(4).setPageOpenSource(() -> false);
    chain.runForMs(60_000);
    assertStates(State.TIMED_OUT, State.TIMED_OUT);
  }

  @Test
  void endsWhenAHolderChanges() throws Exception {
    chain.setStaff(List.of(new Person("A1", "First guard", List.of())));
    chain.publishRoster();
    connectCall();
    chain.signIn(4, "A1");
    assertStates(State.HOLDER_CHANGED, State.HOLDER_CHANGED);
  }

  private void connectCall() throws Exception {
    getCalls(1).startCall(4);
    chain.runForMs(2000);
    getCalls(4).startCall(1);
    assertStates(State.CONNECTED, State.CONNECTED);
  }

  private void assertStates(State first, State fourth) {
    chain.runForMs(2000);
    assertThat(getCalls(1).getLastCall().getState()).isEqualTo(first);
    assertThat(getCalls(4).getLastCall().getState()).isEqualTo(fourth);
  }

  private CallService getCalls(int deviceId) {
    return chain.getClient(deviceId).getNode().getCalls();
  }
}
