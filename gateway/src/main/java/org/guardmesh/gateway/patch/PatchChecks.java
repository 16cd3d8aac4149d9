package org.guardmesh.gateway.patch;

import static org.guardmesh.gateway.connector.Checks.runCheck;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.gateway.connector.Checks;
import org.guardmesh.gateway.connector.NodeChecks;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.doctor.Doctor;

/** The checks of {@code guardmesh doctor --gateway} for the {@code radio} block. */
final class PatchChecks {
  private PatchChecks() {}

  /** Returns the directory of the switches, which outlasts the loss of the node's data. */
  static Path getStateDirectory(NodeSettings node) {
    return node.credentialsFile().resolveSibling("patch-state");
  }

  static List<Doctor.Finding> examine(List<PatchSettings> patches, NodeSettings node) {
    List<Doctor.Finding> findings = new ArrayList<>();
    findings.add(NodeChecks.examineScreen("radio", node));
    findings.add(runCheck("radio", () -> Checks.checkWritable(getStateDirectory(node))));
    List<Map<?, ?>> reports = fetchList(node, "/status", "patches");
    List<Map<?, ?>> talkgroups = fetchList(node, "/roster", "talkgroups");
    for (PatchSettings patch : patches) {
      findings.add(
          runCheck("radio", () -> patch.name() + ": " + checkPatch(patch, reports, talkgroups)));
    }
    return findings;
  }

  private static String checkPatch(
      PatchSettings patch, List<Map<?, ?>> reports, List<Map<?, ?>> talkgroups) throws IOException {
    for (Map<?, ?> report : reports) {
      if (patch.name().equals(report.get("name")) && "fault".equals(report.get("state"))) {
        throw new IOException(patch.name() + ": " + report.get("detail"));
      } else if (patch.name().equals(report.get("name")) && !"down".equals(report.get("state"))) {
        return "runs, in the state " + report.get("state");
      }
    }
    String talkgroup = Talkgroups.normalizeName(patch.talkgroup());
    boolean isPublic =
        talkgroups.stream()
            .anyMatch(
                group ->
                    Talkgroups.normalizeName(String.valueOf(group.get("name"))).equals(talkgroup)
                        && Boolean.FALSE.equals(group.get("private")));
    if (!talkgroups.isEmpty() && !isPublic && !talkgroup.equals(Talkgroups.ALL)) {
      throw new IOException(patch.name() + ": the venue has no public talkgroup " + talkgroup);
    }
    String address = NetUtil.toSocketAddressString(patch.listenAddress());
    try {
      new DatagramSocket(patch.listenAddress()).close();
    } catch (SocketException exception) {
      throw new IOException(
          patch.name() + ": cannot bind " + address + ": " + exception.getMessage(), exception);
    }
    return "does not run; " + address + " is free";
  }

  /** Returns the objects in {@code field} of the reply, or none if the node does not run. */
  private static List<Map<?, ?>> fetchList(NodeSettings node, String path, String field) {
    try {
      return ApiClient.forNode(node).get(path, Map.of()).get(field) instanceof List<?> list
          ? list.stream().<Map<?, ?>>map(item -> (Map<?, ?>) item).toList()
          : List.of();
    } catch (IOException notRunning) {
      return List.of();
    }
  }
}
