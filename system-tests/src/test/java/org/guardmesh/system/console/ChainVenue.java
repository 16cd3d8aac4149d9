package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.run.Cluster;
import org.guardmesh.lab.run.Endpoint;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.system.testing.Polling;
import org.jspecify.annotations.Nullable;

/**
 * Real node processes on the default emulated radio, whose range is 25 m. The sender is three hops
 * from the screen and from the responder.
 *
 * <pre>
 *            2            5 screen
 * 1 sender       4 bridge
 *            3            6 responder
 * 0 m       16 m   32 m   48 m
 * </pre>
 */
final class ChainVenue implements AutoCloseable {
  static final int SENDER = 1;
  static final int FORWARDER = 2;
  static final int BRIDGE = 4;
  static final int SCREEN = 5;
  static final int RESPONDER = 6;

  private static final int DURATION_S = 3600;

  private final Cluster cluster;

  ChainVenue(Path directory) throws IOException {
    List<Device> devices =
        List.of(
            createDevice(SENDER, 0, 0),
            createDevice(FORWARDER, 16, 2),
            createDevice(3, 16, -2),
            createDevice(BRIDGE, 32, 0),
            createDevice(SCREEN, 48, 2),
            createDevice(RESPONDER, 48, -2));
    String yaml = "{name: chain, seed: 1, warmup_s: 0, duration_s: " + DURATION_S + "}";
    cluster = Cluster.start(ScenarioReader.parseScenario(yaml, devices, List.of()), directory);
  }

  void openConsole(Browser browser, int deviceId) throws IOException {
    Endpoint endpoint = cluster.getEndpoint(deviceId);
    browser.openConsole(endpoint.port(), endpoint.token());
  }

  /** Waits until the sender's ping of the screen is answered over three hops. */
  void waitForRoute() throws IOException {
    Endpoint endpoint = cluster.getEndpoint(SENDER);
    ApiClient client = new ApiClient(endpoint.getUri("").toString(), endpoint.token());
    Polling.waitUntil(
        () -> {
          try {
            assertThat(client.post("/ping", Map.of("target", SCREEN)))
                .containsEntry("hop_count", 3);
          } catch (IOException failure) {
            throw new AssertionError(failure);
          }
        });
  }

  /** Moves the only link between the two ends out of everyone's range, or back. */
  void setBridgeInRange(boolean isInRange) {
    List<Double> offsetM = List.of(0.0, isInRange ? -200.0 : 200.0);
    cluster.scheduleAction(
        new Action.Move(cluster.getTimeS(), DeviceIds.of(BRIDGE), 0.001, offsetM, null, null, 0));
  }

  /** Gives foreign traffic {@code share} of the airtime in the whole venue from now on. */
  void startJamming(double share) {
    cluster.scheduleAction(new Action.Jam(cluster.getTimeS(), 24, 0, 60, share, DURATION_S));
  }

  /** Kills a node with SIGKILL, and restarts it after {@code downS} unless that is null. */
  void killNode(int deviceId, @Nullable Double downS) {
    cluster.scheduleAction(
        new Action.Crash(cluster.getTimeS(), DeviceIds.of(deviceId), downS, Disk.KEEP));
  }

  @Override
  public void close() {
    cluster.close();
  }

  private static Device createDevice(int id, double xM, double yM) {
    Role role = id == SCREEN ? Role.SCREEN : Role.GUARD;
    String name = id == SCREEN ? "control" : "guard-" + id;
    return new Device(id, name, role, xM, yM, true, List.of("gate", "all"));
  }
}
