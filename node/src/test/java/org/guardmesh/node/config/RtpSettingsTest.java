package org.guardmesh.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.node.input.InputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RtpSettingsTest {
  @TempDir Path directory;

  private RtpSettings readSettings(String lines) throws IOException {
    Path file = Files.writeString(directory.resolve("node.conf"), lines.replace("&", "\n"));
    return RtpSettings.read(new ConfigFile(file));
  }

  @Test
  void barePortMeansLoopback() throws IOException {
    RtpSettings settings =
        readSettings("rtp_video_input=5004 & rtp_video_codec=VP8 & rtp_video_outputs=12@6000/6002");

    assertThat(settings.videoInput().address())
        .isEqualTo(new InetSocketAddress(InetAddress.getLoopbackAddress(), 5004));
    assertThat(settings.videoOutputs())
        .containsExactly(
            new RtpSettings.Output<>(
                12, new InetSocketAddress(InetAddress.getLoopbackAddress(), 6000), 6002));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rtp_video_input=0.0.0.0:5004 | rtp_senders must list
          rtp_video_input=5004 | rtp_video_codec: is required
          rtp_video_input=5004 & rtp_video_codec=av1 | expected vp8 or h264
          rtp_video_input=5004 & rtp_video_codec=vp8 & rtp_video_layers=0 3 | :3: rtp_video_layers
          rtp_video_input=5004 & rtp_video_codec=h264 & rtp_h264_parameter_sets=A | base64
          rtp_video_codec=vp8 | has no effect without rtp_video_input
          rtp_voice_input=5008 | rtp_voice_talkgroup: is required
          rtp_video_outputs=5004 | items of the form
          rtp_video_outputs=0@5004 | from 1 to 65535
          rtp_senders=camera | IPv4 addresses
          """)
  void errorNamesTheKey(String lines, String message) {
    assertThatThrownBy(() -> readSettings(lines))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(message);
  }
}
