package org.guardmesh.system.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.node.testing.Waits.waitUntil;
import static org.guardmesh.system.net.NamespaceVenue.CELL_GUARD;
import static org.guardmesh.system.net.NamespaceVenue.RELAY;
import static org.guardmesh.system.net.NamespaceVenue.SCREEN;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Alerts cross networks with several addresses, a small MTU or a DSCP filter. */
class NetworkVariantsTest {
  private NamespaceVenue venue;

  @BeforeEach
  void createVenue(@TempDir Path directory) throws Exception {
    venue = new NamespaceVenue(directory);
    venue.setUp();
  }

  @AfterEach
  void removeNamespaces() throws Exception {
    if (venue != null) {
      venue.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ip length > 576", "ip dscp != 0"})
  void alertsCrossAnUplinkThatDrops(String match) throws Exception {
    runScript(
        "nat",
        "nft 'table ip edge { chain transit { type filter hook forward priority 0; %s drop; }; }'"
            .formatted(match));
    venue.startNodes(SCREEN, RELAY, CELL_GUARD);
    exchangeAlerts(CELL_GUARD);
  }

  @Test
  void relayAnswersFromItsSecondaryAddress() throws Exception {
    runScript(
        RELAY,
        "ip address flush dev wan0; for host in 6 7 8; do ip address add 198.51.100.$host/24 dev wan0; done");
    venue.startNodes(SCREEN, RELAY, CELL_GUARD);
    exchangeAlerts(CELL_GUARD);
  }

  @Test
  void screenIgnoresAnAddressWithoutBroadcast() throws Exception {
    runScript(SCREEN, "ip address add 192.168.7.0/31 dev eth0");
    venue.startNodes(SCREEN, RELAY, CELL_GUARD);
    exchangeAlerts(CELL_GUARD);
  }

  /** Without its broadcast route, a subnet cannot be bound. */
  @Test
  void screenUsesASubnetThatItCouldNotBindAtFirst() throws Exception {
    String route = "broadcast 10.45.0.255 dev eth0 table local";
    runScript(SCREEN, "ip address add 192.168.7.4/24 dev eth0; ip route delete " + route);
    venue.startNodes(SCREEN, RELAY, CELL_GUARD);
    assertThat(venue.getFile(SCREEN, "log")).content().contains("ignoring a subnet");
    runScript(SCREEN, "ip route add " + route);
    exchangeAlerts(CELL_GUARD);
  }

  @Test
  void screenIgnoresASubnetThatBothItsRadioAndItsLanHave() throws Exception {
    runScript(
        SCREEN, "ip address add 169.254.1.4/16 dev eth0; ip address add 169.254.2.4/16 dev wlan0");
    runScript(3, "ip address add 169.254.2.3/16 dev wlan0");
    venue.startNodes(3, SCREEN);
    exchangeAlerts(3);
    assertThat(venue.call(SCREEN, "get_neighbors").findValuesAsText("medium"))
        .containsExactly("radio");
    assertThat(runScript(SCREEN, "ss -uan")).doesNotContain("169.254.");
  }

  @Test
  void screenKeepsItsLanSubnetAlthoughItsRadioAlsoHasIt() throws Exception {
    runScript(
        SCREEN,
        "ip address add 192.168.7.4/24 dev eth0; ip address add 10.45.0.99/24 dev wlan0 metric 600");
    venue.startNodes(SCREEN, RELAY, CELL_GUARD);
    exchangeAlerts(CELL_GUARD);
    assertThat(runScript(SCREEN, "ss -uan")).doesNotContain("10.45.0.99");
  }

  @Test
  void screenCatchesUpOverALanWithASmallMtu() throws Exception {
    runScript(
        SCREEN,
        "nft 'table ip lan { chain in { type filter hook input priority 0; iif eth0 ip length > 576 drop; }; }'");
    venue.startNodes(RELAY, CELL_GUARD);
    venue.call(CELL_GUARD, "submit_alert", "text", "x".repeat(700));
    waitUntil(
        "the relay has the alert",
        () -> venue.call(RELAY, "get_counters").get("counters").get("alert_stored").asInt() == 1);
    venue.startNodes(SCREEN);
    waitUntil(
        "the screen hears the relay",
        () -> venue.call(SCREEN, "get_neighbors").findValuesAsText("verified").contains("true"));
    // The deadline of a saved alert.
    Thread.sleep(5000);
    List<String> texts = venue.call(SCREEN, "read_alerts").findValuesAsText("text");
    assertThat(texts).hasSize(1);
  }

  @Test
  void nodesFindTheirCommonSubnetAndRebindWithoutAnOutage() throws Exception {
    for (int id : new int[] {3, SCREEN}) {
      runScript(
          id,
          "ip address flush dev wlan0; ip address add 192.168.%d.1/24 dev wlan0; ip address add 10.44.0.%<d/16 dev wlan0"
              .formatted(id));
    }
    venue.startNodes(3, SCREEN);
    long changeCount = countInterfaceChanges();
    runScript(3, "ip address add 192.168.9.1/24 dev wlan0; ip link set wlan0 mtu 1600");
    waitUntil(
        "the guard has bound its new address",
        () -> runScript(3, "ss -uan").contains("192.168.9.1:8701"));
    exchangeAlerts(3);
    assertThat(countInterfaceChanges()).isEqualTo(changeCount);
    assertThat(venue.getFile(3, "log")).content().doesNotContain("Address already in use");
  }

  private long countInterfaceChanges() throws Exception {
    return venue.call(3, "get_counters").get("counters").get("interface_changes").asLong();
  }

  private String runScript(Object namespace, String script) throws Exception {
    return venue.getNamespaces().runScript(namespace.toString(), script);
  }

  private void exchangeAlerts(int guardId) throws Exception {
    int[] deviceIds = {guardId, SCREEN};
    for (int id : deviceIds) {
      venue.call(id, "submit_alert", "text", "x".repeat(700));
    }
    for (int id : deviceIds) {
      waitUntil(
          "device " + id + " has both alerts",
          () -> venue.call(id, "read_alerts").findValuesAsText("text").size() == 2);
    }
  }
}
