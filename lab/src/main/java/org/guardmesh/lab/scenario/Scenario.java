package org.guardmesh.lab.scenario;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.emulator.Cell;
import org.guardmesh.emulator.DeadZone;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.Patrol;
import org.guardmesh.emulator.RadioProfile;
import org.guardmesh.emulator.Station;
import org.guardmesh.emulator.Venue;
import org.guardmesh.emulator.Wall;

/**
 * A venue, a workload, and limits on the results. docs/reference/scenarios.md specifies the file
 * format.
 *
 * @param devices in file order; a device's index is its station index in the emulator
 * @param require the limits, by metric name, that decide the exit code
 * @param goal the limits that are only reported
 * @param recorders the screens that record, and so receive uploads
 */
public record Scenario(
    String name,
    long seed,
    double warmupS,
    double durationS,
    List<Device> devices,
    List<Wall> walls,
    RadioProfile radio,
    Patrol patrol,
    List<Cell> cells,
    List<DeadZone> deadZones,
    List<Action> events,
    Map<String, Limit> require,
    Map<String, Limit> goal,
    DeviceIds recorders,
    List<Lan> lans) {

  /** Creates a scenario with one LAN. */
  public Scenario(
      String name,
      long seed,
      double warmupS,
      double durationS,
      List<Device> devices,
      List<Wall> walls,
      RadioProfile radio,
      Patrol patrol,
      List<Cell> cells,
      List<DeadZone> deadZones,
      List<Action> events,
      Map<String, Limit> require,
      Map<String, Limit> goal,
      DeviceIds recorders) {
    this(
        name, seed, warmupS, durationS, devices, walls, radio, patrol, cells, deadZones, events,
        require, goal, recorders, List.of());
  }

  public static long toMicroseconds(double seconds) {
    return Math.round(seconds * 1e6);
  }

  /** Returns the start of the warm-up on the harness clock, which is zero or negative. */
  public long getStartUs() {
    return -toMicroseconds(warmupS);
  }

  public long getEndUs() {
    return toMicroseconds(durationS);
  }

  public Profile getProfile() {
    return radio instanceof FieldParameters ? Profile.FIELD : Profile.IDEAL;
  }

  public Scenario withRadio(RadioProfile newRadio) {
    return new Scenario(
        name, seed, warmupS, durationS, devices, walls, newRadio, patrol, cells, deadZones, events,
        require, goal, recorders, lans);
  }

  public Scenario withSeed(long newSeed) {
    return new Scenario(
        name, newSeed, warmupS, durationS, devices, walls, radio, patrol, cells, deadZones, events,
        require, goal, recorders, lans);
  }

  public Scenario withRecorders(DeviceIds newRecorders) {
    return new Scenario(
        name,
        seed,
        warmupS,
        durationS,
        devices,
        walls,
        radio,
        patrol,
        cells,
        deadZones,
        events,
        require,
        goal,
        newRecorders,
        lans);
  }

  public Scenario withLans(List<Lan> newLans) {
    return new Scenario(
        name, seed, warmupS, durationS, devices, walls, radio, patrol, cells, deadZones, events,
        require, goal, recorders, newLans);
  }

  public Scenario withEvents(List<Action> newEvents) {
    return new Scenario(
        name, seed, warmupS, durationS, devices, walls, radio, patrol, cells, deadZones, newEvents,
        require, goal, recorders, lans);
  }

  /** Returns each device's index in {@link #devices}, by ID. */
  public Map<Integer, Integer> createStationIndexes() {
    Map<Integer, Integer> indexes = new HashMap<>();
    devices.forEach(device -> indexes.put(device.id(), indexes.size()));
    return indexes;
  }

  /** Returns the emulator's view of the scenario. */
  public Venue createVenue() {
    List<Station> stations = devices.stream().map(Device::toStation).toList();
    return new Venue(stations, walls, radio, patrol, cells, deadZones);
  }

  /**
   * Returns an authority with every device enrolled, and every person listed who signs in. Its keys
   * derive from the seed.
   */
  public VenueAuthority createAuthority() {
    VenueAuthority authority =
        VenueAuthority.create(Seeds.createBytes(32, seed, Seeds.Stream.CREDENTIALS));
    authority.enroll(devices.stream().map(Device::toMember).toList());
    for (Action event : events) {
      if (event instanceof Action.Talk talk) {
        // A scenario may talk on a group without listeners, which a node would refuse as unknown.
        authority.declareTalkgroup(talk.talkgroup(), false);
      } else if (event instanceof Action.Listen listen) {
        authority.declareTalkgroup(listen.talkgroup(), false);
      } else if (event instanceof Action.MoveGuards move) {
        authority.declareTalkgroup(move.zone(), false);
      }
    }
    authority.setStaff(
        events.stream()
            .filter(Action.SignIn.class::isInstance)
            .map(event -> ((Action.SignIn) event).staffId())
            .distinct()
            .map(
                staffId ->
                    new VenueAuthority.StaffMember(
                        new Person(staffId, staffId, List.of()),
                        new SignInKey(toSignInCode(staffId), authority.getRoster().getVenueId()),
                        false))
            .toList());
    return authority;
  }

  /** Returns the code of a person who signs in. Each staff ID has its own. */
  public static String toSignInCode(String staffId) {
    return "code" + HexFormat.of().formatHex(staffId.getBytes(StandardCharsets.UTF_8));
  }
}
