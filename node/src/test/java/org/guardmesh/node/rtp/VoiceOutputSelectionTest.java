package org.guardmesh.node.rtp;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.MediaSource;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Gate
final class VoiceOutputSelectionTest {
  @Test
  @SuppressWarnings("try") // The microphone runs until it is closed.
  void playsATalkgroupThatIsPublishedAfterTheStart(@TempDir Path directory) throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory);
        DatagramSocket receiver = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      nodes.restartNode(
          LocalNodes.SCREEN_ID, "rtp_voice_outputs = medics@" + receiver.getLocalPort());
      nodes.waitForRoutes();
      SocketClient talker = nodes.connect(1);
      VenueAuthority authority = nodes.getAuthority();
      int index = authority.getRoster().getVersion();
      authority.enroll(
          List.of(new Member(9, "Medic", Role.GUARD, new Position(0, 0), List.of("medics"))));
      byte[] update = authority.getRoster().getUpdates().get(index).toByteArray();

      talker.call("publish_venue_update", "update", Base64.getEncoder().encodeToString(update));

      try (MediaSource microphone = MediaSource.startMicrophone(talker, "medics")) {
        DatagramPacket packet = new DatagramPacket(new byte[1500], 1500);
        receiver.setSoTimeout((int) Waits.TIMEOUT.toMillis());
        receiver.receive(packet);
        assertThat(packet.getData()[1] & 0x7f).isEqualTo(111);
      }
    }
  }
}
