package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueAuthority.StaffMember;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Makes random requests in random partitions, on devices that boot with old dates. Once the mesh
 * has healed, every device must agree with a reference that applied them in their true order.
 */
final class AssignmentModelTest {
  private static final int GUARD_COUNT = 4;
  private static final int ABSENT_GUARD_ID = 7;
  private static final List<String> STAFF_IDS = List.of("A1", "A2", "A3");
  private static final List<String> ZONES = List.of("south", "east", "west");
  private static final List<Long> CLOCK_OFFSETS_MS = List.of(0L, -120_000L, -7 * 86_400_000L);

  private final TestNetwork network = new TestNetwork(1);
  private final List<SessionClient> clients = new ArrayList<>();
  private final Map<SessionClient, Long> clockOffsetsMs = new HashMap<>();
  private final List<String> history = new ArrayList<>();

  private final Map<Integer, String> holders = new HashMap<>();
  private final Map<Integer, String> deviceZones = new HashMap<>();
  private final Map<String, String> personZones = new HashMap<>();
  private boolean isSuspended;

  /** The people who have changed device, and those who have been signed out, in this partition. */
  private final Set<String> signedInIds = new HashSet<>();

  private final Set<Integer> movedDeviceIds = new HashSet<>();
  private final Set<String> replacedIds = new HashSet<>();
  private final Map<Integer, String> lastSignIns = new HashMap<>();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 40));
  }

  @BeforeEach
  void bootVenue() {
    List<TestDevice> devices = network.addGuards(GUARD_COUNT);
    devices.add(network.addDevice(5, Role.SCREEN, Medium.RADIO, Medium.LAN));
    devices.add(network.addDevice(6, Role.SCREEN, Medium.RADIO, Medium.LAN));
    network.addDevice(ABSENT_GUARD_ID, Role.GUARD, Medium.RADIO);
    VenueAuthority authority = network.getAuthority();
    ZONES.forEach(zone -> authority.declareTalkgroup(zone, false));
    authority.setStaff(
        STAFF_IDS.stream()
            .map(
                id ->
                    new StaffMember(
                        new Person(id, id, List.of("north")),
                        new SignInKey(id, authority.getRoster().getVenueId()),
                        true))
            .toList());
    network.connect(Medium.LAN, devices.get(GUARD_COUNT), devices.get(GUARD_COUNT + 1), null);
    devices.forEach(device -> clients.add(new SessionClient(device)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void agreesWithTheSequentialReference(int seed) throws Exception {
    runRounds(seed);
  }

  /** A device is moved without knowledge of its holder, who takes a spare in the same partition. */
  @ParameterizedTest
  @ValueSource(ints = {324, 895})
  void carriesTheMoveOfADeviceToItsHoldersSpare(int seed) throws Exception {
    runRounds(seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {308, 416, 482, 622, 746, 1259})
  void endsAReleasedSignInAtTheDateOfThePersonsNextOne(int seed) throws Exception {
    runRounds(seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {427, 875})
  void appliesNoMoveOfADeviceToAHolderWhomTheScreenSawLeave(int seed) throws Exception {
    runRounds(seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {2216, 3146})
  void movesAnUnknownHolderWhoseSignInPrecededTheReleaseOfThePreviousOne(int seed)
      throws Exception {
    runRounds(seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {721, 808})
  void leavesNoPersonOnTwoDevicesWhenAReleaseIsReplaced(int seed) throws Exception {
    runRounds(seed);
  }

  /** The earlier sign-in has an old date when the spare gets it, and so precedes the move. */
  @Test
  void carriesNoMoveThatPrecededASignInWithAnOldDate() {
    KnownIssues.expectFailure("core-24", () -> runRounds(245));
  }

  private void runRounds(int seed) throws RefusedException {
    Random random = new Random(seed);
    for (int round = 0; round < 6; round++) {
      createPartitions(random);
      for (int count = 0; count < 5; count++) {
        network.runForMs(2000);
        makeRequest(random);
      }
      network.connectAll(
          clients.stream().map(SessionClient::getDevice).toList(), TestNetwork.Link.CLEAN);
      network.runForMs(12_000);
      checkDevices();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsTheSuspensionOfARestartedScreenWithAnOldDateOnlyIfItWasKnown(boolean wasKnown)
      throws Exception {
    SessionClient slow = clients.get(GUARD_COUNT);
    SessionClient other = clients.get(GUARD_COUNT + 1);
    slow.getDevice().stepWallClock(-120_000);
    slow.getStaff().setSuspended(ABSENT_GUARD_ID, true);
    network.runForMs(1000);
    slow.restart();
    if (wasKnown) {
      network.connect(slow.getDevice(), other.getDevice());
      network.runForMs(8000);
    }
    other.getStaff().setSuspended(ABSENT_GUARD_ID, false);

    network.connect(slow.getDevice(), other.getDevice());
    network.runForMs(8000);

    assertThat(other.getDirectory().isSuspended(ABSENT_GUARD_ID)).isEqualTo(!wasKnown);
  }

  /** The last screen keeps the right date. */
  private void createPartitions(Random random) {
    int[] partitions = random.ints(clients.size(), 0, 1 + random.nextInt(4)).toArray();
    history.add("partitions " + IntStream.of(partitions).boxed().toList());
    for (int index = 0; index < clients.size(); index++) {
      SessionClient client = clients.get(index);
      for (int other = 0; other < index; other++) {
        network.connect(
            Medium.RADIO,
            client.getDevice(),
            clients.get(other).getDevice(),
            partitions[index] == partitions[other] ? TestNetwork.Link.CLEAN : null);
      }
      if (random.nextBoolean()) {
        long offsetMs = index == clients.size() - 1 ? 0 : selectItem(random, CLOCK_OFFSETS_MS);
        history.add("restart " + (index + 1) + " at " + offsetMs);
        client.getDevice().stepWallClock(offsetMs - clockOffsetsMs.getOrDefault(client, 0L));
        clockOffsetsMs.put(client, offsetMs);
        client.restart();
      }
    }
  }

  private void makeRequest(Random random) throws RefusedException {
    int guardId = 1 + random.nextInt(GUARD_COUNT);
    int screenId = GUARD_COUNT + 1 + random.nextInt(2);
    switch (random.nextInt(6)) {
      case 0, 1 -> signIn(guardId, selectItem(random, STAFF_IDS));
      case 2 -> {
        history.add("sign_out " + guardId);
        clients.get(guardId - 1).getStaff().signOut();
        endSignIn(guardId);
      }
      case 3, 4 -> moveGuard(screenId, guardId, selectItem(random, ZONES));
      default -> {
        isSuspended = random.nextBoolean();
        history.add("set_suspended " + isSuspended + " on " + screenId);
        clients.get(screenId - 1).getStaff().setSuspended(ABSENT_GUARD_ID, isSuspended);
      }
    }
  }

  private void signIn(int guardId, String staffId) throws RefusedException {
    history.add("sign_in " + guardId + " " + staffId);
    clients.get(guardId - 1).getStaff().signIn(staffId);
    if (!holders.values().remove(staffId)) {
      personZones.put(staffId, "north");
    }
    endSignIn(guardId);
    holders.put(guardId, staffId);
    lastSignIns.put(guardId, staffId);
    signedInIds.add(staffId);
  }

  private void endSignIn(int guardId) {
    holders.remove(guardId);
    deviceZones.remove(guardId);
    replacedIds.add(lastSignIns.remove(guardId));
  }

  /** Command moves the person whom its screen shows, or else whoever holds the device. */
  private void moveGuard(int screenId, int guardId, String zone) throws RefusedException {
    SessionClient screen = clients.get(screenId - 1);
    String shownId = screen.getDirectory().getIdentity(guardId).staffId();
    history.add("move " + guardId + " (" + shownId + ") to " + zone + " on " + screenId);
    screen.getStaff().moveGuards(Set.of(guardId), zone);
    if (shownId.isEmpty() && !movedDeviceIds.add(guardId)) {
      replacedIds.add(lastSignIns.get(guardId));
    }
    String staffId = shownId.isEmpty() ? holders.get(guardId) : shownId;
    if (staffId == null) {
      deviceZones.put(guardId, zone);
    } else {
      personZones.put(staffId, zone);
    }
  }

  private static <T> T selectItem(Random random, List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private void checkDevices() {
    // A device keeps only its last holder and its last move. Once those are replaced, a spare that
    // was out of reach cannot tell the person's zone, so the devices only have to agree on it.
    holders.forEach(
        (guardId, staffId) -> {
          if (signedInIds.contains(staffId) && replacedIds.contains(staffId)) {
            personZones.put(staffId, clients.get(0).getDirectory().getIdentity(guardId).zone());
          }
        });
    signedInIds.clear();
    replacedIds.clear();
    movedDeviceIds.clear();
    for (SessionClient client : clients) {
      for (int guardId = 1; guardId <= GUARD_COUNT; guardId++) {
        String staffId = holders.getOrDefault(guardId, "");
        String zone =
            staffId.isEmpty() ? deviceZones.getOrDefault(guardId, "all") : personZones.get(staffId);
        Identity identity = client.getDirectory().getIdentity(guardId);
        assertThat(identity.staffId() + " in " + identity.zone())
            .as("device %d after %s", guardId, history)
            .isEqualTo(staffId + " in " + zone);
      }
      assertThat(client.getDirectory().isSuspended(ABSENT_GUARD_ID))
          .as("suspension after %s", history)
          .isEqualTo(isSuspended);
    }
  }
}
