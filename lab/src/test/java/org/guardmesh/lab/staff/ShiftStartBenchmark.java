package org.guardmesh.lab.staff;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.presence.DeviceHealth;
import org.guardmesh.core.service.presence.PresenceService;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.node.enrollment.StaffFile;
import org.junit.jupiter.api.Test;

/**
 * Prints the simulated figures in docs/internals/assignments.md: the airtime of roll call's health
 * fields and of a shift's sign-ins. The system properties are {@code venue} (a scenario file, whose
 * events are ignored), {@code seed}, {@code idle_s} and {@code sign_ins_per_s}.
 */
final class ShiftStartBenchmark {
  private static final double PHASE_S = Integer.getInteger("idle_s", 60);

  /** The list has this many people, however small the venue. */
  private static final int STAFF_COUNT = 2400;

  private static final PresenceService.StatusSource STATUS =
      new PresenceService.StatusSource() {
        @Override
        public boolean isPageOpen() {
          return true;
        }

        @Override
        public DeviceHealth getHealth() {
          return new DeviceHealth(
              80, "0.4.0", DeviceHealth.Disk.OK, new DeviceHealth.Details(1, 0, false));
        }
      };

  private TestRun run;
  private List<Integer> guardIds;
  private int screenId;
  private double timeS;
  private double phaseStartS;
  private double phaseStartBusyUs;
  private Map<String, Long> phaseStartCounters = Map.of();

  @Test
  void measureShiftStart() throws Exception {
    Scenario base = ScenarioReader.readScenario(Path.of(System.getProperty("venue")));
    String yaml =
        "{name: shift, warmup_s: 15, duration_s: 9000, seed: " + Long.getLong("seed", 1) + "}";
    Scenario scenario =
        ScenarioReader.parseScenario(yaml, base.devices(), base.walls()).withRadio(base.radio());
    guardIds = listIds(scenario, Role.GUARD);
    screenId = listIds(scenario, Role.SCREEN).get(0);
    run = new TestRun(scenario, MeshNode::new).runUntil(0);
    startPhase();

    runFor(PHASE_S);
    printPhase("idle");
    guardIds.forEach(id -> run.getNode(id).getPresence().setStatusSource(STATUS));
    runFor(PHASE_S);
    printPhase("idle, with health");

    VenueAuthority authority = scenario.createAuthority();
    publishStaffList(authority);
    runUntilAllGuards(
        directory -> directory.getRoster().getVersion() == authority.getRoster().getVersion());
    printPhase("staff list spreads");

    for (int id : guardIds) {
      run.getNode(id).getStaff().signIn(authority.deriveSignInCode("S" + id));
      run.getSimulation().requestPoll(id);
      runFor(1.0 / Integer.getInteger("sign_ins_per_s", 4));
    }
    printPhase("guards sign in");
    runUntilAllGuards(
        directory -> directory.getAssignments().getAssignments().size() == guardIds.size());
    printPhase("last sign-in spreads");
    runFor(PHASE_S);
    printPhase("idle, with health and sign-ins");
  }

  private void publishStaffList(VenueAuthority authority) throws RefusedException {
    List<StaffFile.Row> rows =
        Stream.concat(
                guardIds.stream(),
                IntStream.range(100_000 + guardIds.size(), 100_000 + STAFF_COUNT).boxed())
            .map(
                id ->
                    new StaffFile.Row(
                        new Person("S" + id, "Staff member " + id, List.of("all")),
                        authority.deriveSignInCode("S" + id),
                        true))
            .toList();
    authority.setStaff(StaffFile.deriveKeys(rows, authority.getRoster().getVenueId()));
    for (VenueUpdate update : authority.getRoster().getUpdates()) {
      run.getNode(screenId).getSecurity().submitUpdate(update.toByteArray());
    }
    run.getSimulation().requestPoll(screenId);
  }

  private void runUntilAllGuards(Predicate<Directory> condition) {
    do {
      assertThat(timeS - phaseStartS).isLessThan(600);
      runFor(0.1);
    } while (!guardIds.stream()
        .allMatch(id -> condition.test(run.getNode(id).getKeyring().getDirectory())));
  }

  private void runFor(double durationS) {
    timeS += durationS;
    run.runUntil(timeS);
  }

  private void printPhase(String name) {
    double durationS = timeS - phaseStartS;
    System.out.printf(
        "%s: %.1f s, busy %.3f%%, %d in contact",
        name,
        durationS,
        (getMeanBusyUs() - phaseStartBusyUs) / durationS / 1e4,
        run.getNode(screenId).getPresence().getContacts().stream()
            .filter(PresenceService.Contact::isInContact)
            .count());
    for (String counter :
        List.of("presence_bytes_sent", "presence_batch_timed_out", "assignment_repair_rounds")) {
      System.out.printf(
          ", %s %d",
          counter, run.getCounter(counter) - phaseStartCounters.getOrDefault(counter, 0L));
    }
    System.out.println();
    startPhase();
  }

  private void startPhase() {
    phaseStartS = timeS;
    phaseStartBusyUs = getMeanBusyUs();
    phaseStartCounters = run.getSimulation().getTotalCounters();
  }

  private double getMeanBusyUs() {
    return guardIds.stream()
        .mapToLong(id -> run.getNode(id).getContext().getHost().getRadioBusyUs())
        .average()
        .orElseThrow();
  }

  private static List<Integer> listIds(Scenario scenario, Role role) {
    return scenario.devices().stream().filter(each -> each.role() == role).map(Device::id).toList();
  }
}
