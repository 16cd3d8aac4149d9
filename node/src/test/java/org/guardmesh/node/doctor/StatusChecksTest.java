package org.guardmesh.node.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatusChecksTest {
  @Test
  void healthyGuardNamesItsPathToCommand() {
    assertThat(formatVerdict(Map.of()))
        .isEqualTo("OK: Gate 4 reaches command without an uplink (neighbors: 3)");
    assertThat(formatVerdict(Map.of("mesh_path", false)))
        .isEqualTo("OK: Gate 4 reaches command only over an uplink (neighbors: 3)");
  }

  @Test
  void faultsPrecedeWarnings() {
    assertThat(formatVerdict(Map.of("command_reachable", false)))
        .isEqualTo("WARN: Gate 4: command is not reachable");
    assertThat(formatVerdict(Map.of("command_reachable", false, "disk_error", "no space left")))
        .isEqualTo("FAIL: Gate 4: no space left; command is not reachable");
  }

  @Test
  void deviceThatCannotWorkIsNotOk() {
    for (String field :
        List.of("suspended", "revoked", "awaiting_key", "awaiting_assignments", "second_history")) {
      assertThat(formatVerdict(Map.of(field, true))).doesNotStartWith("OK").contains(field);
    }
    assertThat(formatVerdict(Map.of("interfaces", List.of(Map.of("name", "wlan0", "up", false)))))
        .startsWith("FAIL: Gate 4: cannot use wlan0");
  }

  @Test
  void screenNeedsAGuardInContact() {
    assertThat(formatVerdict(Map.of("role", "screen", "guard_silence_ms", 900)))
        .startsWith("OK: Gate 4 is in contact with guards");
    assertThat(formatVerdict(Map.of("role", "screen", "guard_silence_ms", 31_000)))
        .isEqualTo(formatVerdict(Map.of("role", "screen")))
        .isEqualTo("WARN: Gate 4: no guard is in contact");
  }

  private static String formatVerdict(Map<String, ?> changes) {
    Map<String, Object> status = new HashMap<>(Map.of("name", "Gate 4", "role", "guard"));
    status.putAll(Map.of("neighbor_count", 3, "command_reachable", true, "mesh_path", true));
    status.putAll(changes);
    return StatusChecks.formatVerdict(status);
  }
}
