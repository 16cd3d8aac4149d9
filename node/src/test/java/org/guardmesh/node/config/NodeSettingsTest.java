package org.guardmesh.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.input.InputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSettingsTest {
  @TempDir Path directory;

  @Test
  void editedFileGivesTheSameSettingsAsCleanOne() throws IOException {
    NodeSettings clean = read("radio_interface = wlan0\nrelays = 192.0.2.1:8702 192.0.2.2:8702\n");

    assertThat(
            read(
                "\uFEFF# Gate 4\r\n\r\nRadio_Interface=\"wlan0\"  # ad hoc\r\n\trelays = 192.0.2.1:8702, 192.0.2.2:8702\r\nlan_interface ="))
        .isEqualTo(clean);
    assertThat(clean.interfaces().getMedia()).containsExactly(Medium.RADIO, Medium.UPLINK);
    assertThat(clean.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(clean.api().port()).isEqualTo(8700);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          api_prot = 1                | :2: api_prot: unknown key
          api_port = 70000            | :2: api_port: expected an integer from 0 to 65535
          api_port: 1                 | :2: expected a line of the form
          radio_interface = wlan1     | :2: radio_interface: is already set on line 1
          lan_interface = wlan0       | :2: lan_interface: must differ
          relays = relay.example:8702 | :2: relays: expected an IPv4 address
          relays = 192.0.2.1:0        | :2: relays: expected an integer from 1 to 65535
          phone_interface = wlan0     | :2: phone_interface: must differ from radio_interface
          api_token = short           | :2: api_token: must have 16
          api_origins = *             | :2: api_origins: must list
          """)
  void errorNamesTheLineAndKey(String line, String message) {
    assertThatThrownBy(() -> read("radio_interface = wlan0\n" + line))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("node.conf" + message);
  }

  @Test
  void deviceNeedsAnInterface() {
    assertThatThrownBy(() -> read("")).hasMessageContaining("radio_interface: is required");
  }

  @Test
  void uplinkSettingsMustFitTheRole() throws IOException {
    NodeSettings settings = read("uplink_port = 8702");
    settings.checkRole(Role.RELAY);
    assertThatThrownBy(() -> settings.checkRole(Role.GUARD))
        .hasMessageContaining("only a relay may set uplink_port");
  }

  private NodeSettings read(String text) throws IOException {
    return NodeSettings.read(Files.writeString(directory.resolve("node.conf"), text));
  }
}
