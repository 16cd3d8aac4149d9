package org.guardmesh.system.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.system.testing.Programs;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Gate
class PromtoolTest {
  @Test
  void metricsFollowPrometheusConventions(@TempDir Path directory) throws Exception {
    Path promtool = Programs.findProgram("promtool");
    Path metricsFile = directory.resolve("metrics.txt");
    try (LocalNodes nodes = new LocalNodes(directory)) {
      URI uri = URI.create("http://127.0.0.1:" + nodes.getPort(LocalNodes.SCREEN_ID) + "/metrics");
      HttpClient.newHttpClient()
          .send(
              HttpRequest.newBuilder(uri)
                  .version(HttpClient.Version.HTTP_1_1)
                  .header("Authorization", "Bearer " + LocalNodes.TOKEN)
                  .build(),
              HttpResponse.BodyHandlers.ofFile(metricsFile));
    }
    assertThat(metricsFile).content().contains("guardmesh_healthy 1");

    Process check =
        new ProcessBuilder(promtool.toString(), "check", "metrics")
            .redirectInput(metricsFile.toFile())
            .redirectErrorStream(true)
            .start();

    assertThat(check.inputReader().lines()).isEmpty();
    assertThat(check.waitFor()).isZero();
  }
}
