package org.guardmesh.node.doctor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.guardmesh.node.doctor.Doctor.Finding;
import org.guardmesh.node.doctor.Doctor.Verdict;

/** The checks that need only a running node's reply to {@code get_status}. */
public final class StatusChecks {
  /** Roll call counts a guard as in contact for this long. */
  private static final long MAX_GUARD_SILENCE_MS = 30_000;

  /** The status fields that fail /health. */
  private static final Map<String, String> PROBLEM_DETAILS =
      new TreeMap<>(
          Map.of(
              "revoked",
              "enroll the device under a new ID",
              "awaiting_key",
              "bring it in reach of a current device, or run 'guardmesh venue publish'",
              "awaiting_assignments",
              "bring it in reach of a screen",
              "second_history",
              "its bundle is from an older authority.key; see docs/operating/security.md#restored-authorities"));

  private StatusChecks() {}

  /** Returns one line: the worst verdict, then every problem or else the node's contact. */
  public static String formatVerdict(Map<String, ?> status) {
    List<Finding> problems =
        checkStatus(status).stream()
            .filter(finding -> finding.verdict() != Verdict.OK)
            .sorted(Comparator.comparing(Finding::verdict).reversed())
            .toList();
    if (!problems.isEmpty()) {
      return "%s: %s: %s"
          .formatted(
              problems.get(0).verdict(),
              status.get("name"),
              problems.stream().map(Finding::detail).collect(Collectors.joining("; ")));
    }
    String contact =
        isScreen(status)
            ? "is in contact with guards"
            : "reaches command "
                + (isSet(status, "mesh_path") ? "without" : "only over")
                + " an uplink";
    return "OK: %s %s (neighbors: %s)"
        .formatted(status.get("name"), contact, status.get("neighbor_count"));
  }

  static List<Finding> checkStatus(Map<String, ?> status) {
    List<Finding> findings = new ArrayList<>();
    checkFaults(status, findings);
    if (isSet(status, "suspended")) {
      findings.add(
          new Finding(Verdict.WARN, "node", "suspended: command can reinstate it in roll call"));
    }
    if (!isSet(status, "command_reachable")) {
      findings.add(new Finding(Verdict.WARN, "mesh", "command is not reachable"));
    }
    if (isScreen(status)
        && !(status.get("guard_silence_ms") instanceof Number silenceMs
            && silenceMs.longValue() <= MAX_GUARD_SILENCE_MS)) {
      findings.add(new Finding(Verdict.WARN, "mesh", "no guard is in contact"));
    }
    return findings;
  }

  private static void checkFaults(Map<String, ?> status, List<Finding> findings) {
    PROBLEM_DETAILS.forEach(
        (field, detail) -> {
          if (isSet(status, field)) {
            findings.add(new Finding(Verdict.FAIL, "node", field + ": " + detail));
          }
        });
    if (status.get("recorder") instanceof String state && !state.equals("recording")) {
      findings.add(
          new Finding(Verdict.FAIL, "node", "not_recording: the recorder reports " + state));
    }
    for (Object error : getList(status, "rtp_errors")) {
      findings.add(new Finding(Verdict.FAIL, "rtp", String.valueOf(error)));
    }
    for (Object input : getList(status, "rtp_inputs")) {
      RtpChecks.checkInput((Map<?, ?>) input, findings);
    }
    for (Object entry : getList(status, "interfaces")) {
      Map<?, ?> state = (Map<?, ?>) entry;
      if (Objects.equals(state.get("up"), false)) {
        findings.add(
            new Finding(
                Verdict.FAIL,
                "node",
                "cannot use " + state.get("name") + "; its log has the reason"));
      }
      for (Object error : getList(state, "bind_errors")) {
        findings.add(new Finding(Verdict.FAIL, "node", "address_unbound: " + error));
      }
    }
    if (status.get("disk_error") instanceof String error) {
      findings.add(new Finding(Verdict.FAIL, "disk", error));
    }
  }

  private static boolean isScreen(Map<String, ?> status) {
    return "screen".equals(status.get("role"));
  }

  private static boolean isSet(Map<String, ?> status, String field) {
    return Objects.equals(status.get(field), true);
  }

  private static List<?> getList(Map<?, ?> object, String field) {
    return object.get(field) instanceof List<?> items ? items : List.of();
  }
}
