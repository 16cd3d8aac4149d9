package org.guardmesh.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.guardmesh.gateway.Gateway;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.doctor.Doctor;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "doctor",
    description = "Check a device's credentials, interfaces and disk. Exits 1 if a check fails.")
final class DoctorCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The device's configuration (default: node.conf).")
  private Path configFile = Path.of("node.conf");

  @Option(
      names = "--gateway",
      paramLabel = "FILE",
      description =
          "Instead of --config, a gateway's configuration: checks its node and connectors.")
  private @Nullable Path gatewayFile;

  @Mixin private JsonOption output = new JsonOption();

  @Override
  public Integer call() {
    List<Doctor.Finding> findings = new ArrayList<>();
    if (gatewayFile == null) {
      findings.addAll(Doctor.examine(NodeSettings.read(configFile)));
    } else {
      Gateway gateway = Gateway.read(gatewayFile);
      findings.addAll(Doctor.examine(gateway.getNodeSettings()));
      findings.addAll(gateway.examine());
    }
    List<?> checks =
        findings.stream()
            .map(
                finding ->
                    Json.createObject(
                        "verdict",
                        finding.verdict(),
                        "check",
                        finding.check(),
                        "detail",
                        finding.detail()))
            .toList();
    output.printTable(Map.of("checks", checks), "checks", "verdict", "check", "detail");
    return findings.stream().anyMatch(finding -> finding.verdict() == Doctor.Verdict.FAIL)
        ? Main.EXIT_FAILED
        : 0;
  }
}
