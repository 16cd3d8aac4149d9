package org.guardmesh.cli;

import java.io.IOException;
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

  @Option(
      names = "--headset",
      paramLabel = "FILE",
      description =
          "Instead of --config, a headset's configuration: checks its node, keys and audio.")
  private @Nullable Path headsetFile;

  @Mixin private JsonOption output = new JsonOption();

  @Override
  public Integer call() throws IOException {
    List<Doctor.Finding> findings = new ArrayList<>();
    List<Gateway> gateways = new ArrayList<>();
    if (gatewayFile != null) {
      gateways.add(Gateway.read(gatewayFile));
      Doctor.examineFileMode("gateway", gatewayFile).ifPresent(findings::add);
    }
    if (headsetFile != null) {
      gateways.add(Gateway.readHeadset(headsetFile));
    }
    findings.addAll(
        Doctor.examine(
            gateways.isEmpty()
                ? NodeSettings.read(configFile)
                : gateways.get(0).getNodeSettings()));
    gateways.forEach(gateway -> findings.addAll(gateway.examine()));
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
