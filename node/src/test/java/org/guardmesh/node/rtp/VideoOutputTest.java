package org.guardmesh.node.rtp;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Gate
final class VideoOutputTest {
  @Test
  void guardWithARadioAndAnOutputStarts(@TempDir Path directory) throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory)) {
      assertThatCode(
              () -> nodes.restartNode(2, "radio_interface = wlan0\nrtp_video_outputs = 1@6000"))
          .doesNotThrowAnyException();
      nodes.waitForRoutes();
    }
  }
}
