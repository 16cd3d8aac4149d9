package org.guardmesh.core.routing.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A relay is off the LAN, and a member of a radio component reaches it while its bridge does not.
 */
class UnreachedRelayTest {
  private static final Link CELL = new Link(0, 25_000, 10_000);

  private final TestNetwork network = new TestNetwork(1);
  private final Map<Integer, TestDevice> devices = new TreeMap<>();

  /** Guards are 1 to 3, screens 7 and 8, relays 9 and 12. Hyphens join the IDs of a group. */
  @ParameterizedTest
  @CsvSource({
    "relays-7, 1-2 2-3, 1-12 2-9 2-12, 7-9 8-12",
    "relays-7, 1-2 2-3, 1-12 2-9, 7-9 8-12",
    "relays-7, 1-2, 1-12 2-9 3-12, 7-8-9",
    "relays-8, 1-2 2-7 2-8, 1-9 2-9 2-12 3-12, ''",
    "relays-8, 1-2 2-7 3-8, 1-9 2-9 2-12 3-12, ''",
    "relays-8, 1-2 2-3 1-8, 1-12 2-9 2-12, 7-9"
  })
  void shouldDeliverAlertsThroughTheMemberThatReachesTheRelay(
      String bugId, String radioGroups, String uplinkGroups, String lanGroups) throws Exception {
    List<AlertClient> clients = bootVenue(radioGroups, uplinkGroups, CELL);
    splitLan(lanGroups);
    network.runForMs(6000);
    for (AlertClient client : clients) {
      client.send("help");
    }
    network.runForMs(5000);

    KnownIssues.expectFailure(bugId, () -> assertAllAlertsShown(clients));
  }

  private static void assertAllAlertsShown(List<AlertClient> clients) {
    assertThat(clients).allSatisfy(client -> assertThat(client.readTexts()).hasSameSizeAs(clients));
  }

  /** Boots guard 2 last, so that guard 1 is the first bridge or prober. */
  private List<AlertClient> bootVenue(String radioGroups, String uplinkGroups, Link cell) {
    List.of(1, 2, 3).forEach(id -> addDevice(id, Role.GUARD, Medium.RADIO, Medium.UPLINK));
    List.of(7, 8).forEach(id -> addDevice(id, Role.SCREEN, Medium.RADIO, Medium.LAN));
    List.of(9, 12).forEach(id -> addDevice(id, Role.RELAY, Medium.LAN, Medium.UPLINK));
    parseGroups(radioGroups).forEach(group -> network.connectAll(group, Link.CLEAN));
    parseGroups(uplinkGroups)
        .forEach(pair -> network.connect(Medium.UPLINK, pair.get(0), pair.get(1), cell));
    parseGroup("9-12").forEach(TestDevice::bootNode);
    List<AlertClient> clients = new ArrayList<>(AlertClient.bootAll(parseGroup("1-3-7-8")));
    network.runForMs(8000);
    clients.addAll(AlertClient.bootAll(parseGroup("2")));
    network.runForMs(8000);
    return clients;
  }

  private void addDevice(int deviceId, Role role, Medium... media) {
    devices.put(deviceId, network.addDevice(deviceId, role, media));
  }

  private void splitLan(String lanGroups) {
    List<TestDevice> members = parseGroup("7-8-9-12");
    for (TestDevice first : members) {
      for (TestDevice second : members) {
        if (first != second
            && parseGroups(lanGroups).stream()
                .noneMatch(group -> group.contains(first) && group.contains(second))) {
          network.setLink(Medium.LAN, first, second, null);
        }
      }
    }
  }

  private List<List<TestDevice>> parseGroups(String groups) {
    return groups.isEmpty()
        ? List.of()
        : Arrays.stream(groups.split(" ")).map(this::parseGroup).toList();
  }

  private List<TestDevice> parseGroup(String group) {
    return Arrays.stream(group.split("-")).map(id -> devices.get(Integer.valueOf(id))).toList();
  }
}
