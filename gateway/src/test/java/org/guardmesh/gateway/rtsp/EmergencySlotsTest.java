package org.guardmesh.gateway.rtsp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EmergencySlotsTest {
  private static final Set<Integer> ALL_LIVE = Set.of(1, 2, 3, 4);

  private final EmergencySlots slots = new EmergencySlots(2);

  @Test
  void guardKeepsTheirPathWhenAnEarlierOneIsResolved() {
    assertThat(assignSources(List.of(List.of(1), List.of(2), List.of(3)), ALL_LIVE))
        .containsExactly(1, 2);
    assertThat(assignSources(List.of(List.of(2), List.of(3)), ALL_LIVE)).containsExactly(3, 2);
    assertThat(assignSources(List.of(List.of(2)), ALL_LIVE))
        .containsExactly(EmergencySlots.NO_SOURCE, 2);
  }

  @Test
  void newIncidentDisplacesASecondAngle() {
    assertThat(assignSources(List.of(List.of(1, 1, 2, 3)), ALL_LIVE)).containsExactly(1, 2);
    assertThat(assignSources(List.of(List.of(1, 1, 2, 3), List.of(4)), ALL_LIVE))
        .containsExactly(1, 4);
  }

  @Test
  void cameraThatIsOffYieldsAndDoesNotTakeItsPathBack() {
    List<List<Integer>> incidents = List.of(List.of(1), List.of(2), List.of(3));
    assertThat(assignSources(incidents, Set.of())).containsExactly(1, 2);
    assertThat(assignSources(incidents, Set.of(2, 3))).containsExactly(3, 2);
    assertThat(assignSources(incidents, ALL_LIVE)).containsExactly(3, 2);
  }

  private List<Integer> assignSources(List<List<Integer>> incidents, Set<Integer> liveSources) {
    slots.assignSources(incidents, liveSources);
    return List.of(slots.getSource(1), slots.getSource(2));
  }
}
