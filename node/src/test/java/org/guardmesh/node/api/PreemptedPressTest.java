package org.guardmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Base64;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Gate
final class PreemptedPressTest {
  @Test
  void privatePressDoesNotResumeOnAPublicTalkgroup(@TempDir Path directory) throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory)) {
      SocketClient normal = nodes.connect(1);
      SocketClient emergency = nodes.connect(1);
      publishPrivacy(nodes.getAuthority(), normal, true);
      normal.call("talk", "talkgroup", "North");
      normal.takeEvent("talk_granted");
      emergency.call("talk", "talkgroup", "north", "emergency", true);
      assertThat(normal.takeEvent("talk_refused").get("reason").asText()).isEqualTo("preempted");

      publishPrivacy(nodes.getAuthority(), normal, false);
      emergency.call("end_talk", "talkgroup", "north");

      assertThat(normal.takeEvent("talk_refused").get("reason").asText()).isEqualTo("forbidden");
      normal.call("talk", "talkgroup", "north");
      normal.takeEvent("talk_granted");
    }
  }

  private static void publishPrivacy(
      VenueAuthority authority, SocketClient client, boolean isPrivate) throws Exception {
    int index = authority.getRoster().getVersion();
    authority.declareTalkgroup("north", isPrivate);
    byte[] update = authority.getRoster().getUpdates().get(index).toByteArray();
    client.call("publish_venue_update", "update", Base64.getEncoder().encodeToString(update));
  }
}
