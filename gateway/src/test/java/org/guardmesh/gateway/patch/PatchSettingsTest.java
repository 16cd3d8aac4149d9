package org.guardmesh.gateway.patch;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.input.YamlMapping;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatchSettingsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          talkgroup: b, listen: 192.0.2.1:7000, peer: 192.0.2.2:7000 | srtp_key is required
          talkgroup: b, listen: 7000, peer: 192.0.2.2:7000           | is on loopback
          talkgroup: b, listen: 7000, peer: 7002, srtp_key: short    | expected 30 bytes
          talkgroup: b, listen: radio:7000, peer: 7002               | found 'radio:7000'
          talkgroup: b, listen: 6000, peer: 7002                     | listen: an earlier patch
          talkgroup: A, listen: 7000, peer: 7002                     | talkgroup: an earlier patch
          talkgroup: b, listen: 7000, peer: 6000                     | is the listen address
          talkgroup: b, listen: 7000, peer: 7002, hang: 1            | unknown key
          """)
  void namesTheFaultOfASecondPatch(String fields, String expectedMessage) {
    String text =
        "patches:\n- {name: one, codec: pcmu, talkgroup: a, listen: 6000, peer: 6002}\n- {name: two, codec: opus, "
            + fields
            + "}";

    assertThatThrownBy(
            () -> YamlMapping.parseText(Path.of("gateway.yaml"), text, PatchSettings::readAll))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(expectedMessage);
  }
}
