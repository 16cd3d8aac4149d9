package org.guardmesh.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.doctor.StatusChecks;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Say whether a running node works, then list its identity, contact and faults.")
final class StatusCommand implements Callable<Integer> {
  @Mixin private NodeClientOptions node = new NodeClientOptions();

  @Option(
      names = "--link",
      description = "Print only the console's link, which contains the token.")
  private boolean isLinkOnly;

  @Override
  public Integer call() throws IOException {
    ApiClient client = node.connect();
    Map<String, Object> status = client.get("/status", Map.of());
    if (isLinkOnly) {
      node.getOutput()
          .print(Map.of("link", client.getConsoleUrl()), List.of(client.getConsoleUrl()));
    } else {
      List<List<String>> rows =
          status.entrySet().stream()
              .map(field -> List.of(field.getKey(), JsonOption.formatValue(field.getValue())))
              .toList();
      List<String> lines = new ArrayList<>(List.of(StatusChecks.formatVerdict(status), ""));
      lines.addAll(JsonOption.alignColumns(rows));
      node.getOutput().print(status, lines);
    }
    return 0;
  }
}
