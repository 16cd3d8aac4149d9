package org.guardmesh.core.transport.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.transport.TransportFixture.FEED;
import static org.guardmesh.core.transport.TransportFixture.SIBLING_ID;
import static org.guardmesh.core.transport.TransportFixture.UPSTREAM_ID;

import java.util.List;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.gradient.AnypathCost;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.transport.StreamWriter;
import org.guardmesh.core.transport.TestChunk;
import org.guardmesh.core.transport.TransportFixture;
import org.guardmesh.core.transport.TransportFixture.Sent;
import org.guardmesh.core.transport.message.AnypathFrame;
import org.guardmesh.core.transport.message.Custody;
import org.guardmesh.core.transport.message.Handoff;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.Symbol;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandPolicyTest {
  private final TransportFixture node = new TransportFixture(1, Role.SCREEN);

  @Test
  void commandSharesAResentChunkOfWhichTheLanHasOnlyAPart() {
    TestChunk chunk = node.createChunk(0, 2);
    Symbol part = node.createSymbol(UPSTREAM_ID, chunk, 1, 0, chunk.getPayload(1));
    node.send(UPSTREAM_ID, new AnypathFrame(AnypathCost.UNIT, 50, 0, 0, part, List.of()));
    node.runForMs(300);

    Custody offer =
        new Custody(CommandPath.MESH, new int[] {TransportFixture.OWN_ID}, 16, 16, false);
    node.send(UPSTREAM_ID, new Handoff(FEED, 0, 0, offer));
    node.sendChunk(chunk);
    node.runForMs(50);

    assertThat(node.takeSent(Symbol.class))
        .extracting(Sent::medium)
        .containsExactly(Medium.LAN, Medium.LAN);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "130, true"})
  void emergencySpeechLeavesACrowdByAnypath(int bystanderCount, boolean isAnypath) {
    TransportFixture talker = new TransportFixture(1, Role.GUARD, bystanderCount);
    talker.openDetour();
    talker.cutGateway();
    talker.runForMs(8_000);
    StreamWriter writer = talker.transport.open(MediaProfile.VOICE, FlowClass.EMERGENCY_VOICE, "a");

    writer.append(0, talker.context.getNowUs(), List.of(new byte[100]), false, true, false, 0);
    talker.runForMs(20);

    assertThat(talker.takeMessages(AnypathFrame.class).isEmpty()).isNotEqualTo(isAnypath);
    assertThat(talker.takeMessages(Symbol.class).isEmpty()).isEqualTo(isAnypath);
  }

  @Test
  void commandWithoutAChunkRepeatsAGuardsClaimInsteadOfItsOwn() {
    node.announce(FEED);
    int[] candidates = {SIBLING_ID, TransportFixture.OWN_ID};
    Custody offer = new Custody(CommandPath.MESH, candidates, 64, 64, true);
    Custody claim = new Custody(CommandPath.MESH, new int[0], 32, 32, false);
    node.send(UPSTREAM_ID, new Handoff(FEED, 0, 0, offer));
    node.runForMs(5);
    node.send(SIBLING_ID, new Handoff(FEED, 0, 0, claim));
    node.runForMs(5);

    node.send(UPSTREAM_ID, new Handoff(FEED, 0, 0, offer));
    node.runForMs(20);

    assertThat(node.takeMessages(Handoff.class))
        .map(handoff -> handoff.custody().cost())
        .containsOnly(32);
  }
}
