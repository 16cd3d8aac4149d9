package org.guardmesh.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecretErrorsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cameras: {list: [{number: 1, name: a, url:rtsp://a:secret@h/x}]}     | url: the key is required
          cameras: {list: [{number: 1 url:rtsp://a:secret@h/x}]}               | number: expected a number
          cameras: {list: [{number: 1, name: a, url: http://a:secret@h/x}]}    | url: expected rtsp://
          rtsp: {users: [{name: vms, password:secretword}]}                    | password: the key is required
          rtsp: {users: [{name: vms, password: longenough,secretword}]}        | unknown key
          rtsp: {users: [{name: vms, password: *secretword}]}                  | malformed YAML
          rtsp: {users: [{name: vms, password: secret}]}                       | at least 8 characters
          rtsp: {users: [{name: vms, password: secretword}], lisen: 1}         | lisen: unknown key
          rtsp: {users: [{name: vms, password: secretword}], listen: a.b:8554} | found 'a.b:8554'
          rtsp: {listen: 8554}                                                 | at least one user
          """)
  void errorNamesTheLineAndTheCauseButNoPassword(String yaml, String cause, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("gateway.yaml"), yaml);

    assertThatThrownBy(() -> Gateway.read(file))
        .hasMessageContaining("gateway.yaml:1")
        .hasMessageContaining(cause)
        .hasMessageNotContaining("secret");
  }
}
