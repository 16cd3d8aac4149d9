package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a subscription gets of the emergencies that were raised or resolved during a pause. */
final class PausedEmergencyTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestDevice device = network.addGuards(1).get(0);
  private final AlertClient screen =
      new AlertClient(network.addDevice(2, Role.SCREEN, Medium.RADIO));
  private final SessionClient guard = new SessionClient(device);
  private final List<String> urgentTexts = new ArrayList<>();

  @BeforeEach
  void connectDevices() {
    network.connect(device, screen.getDevice());
    network.runForMs(2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1500, 3000, 10_000, 60_000})
  void omitsAQueuedEmergencyWhoseResolutionWasDropped(int pauseMs) throws Exception {
    subscribeAlerts();
    device.pause();
    String id = raiseEmergency("resolved");
    raiseEmergency("open");
    network.runForMs(100);
    resolveBehindAFullSocketBuffer(id, pauseMs);

    dispatchEventsForMs(400);

    assertThat(urgentTexts).containsExactly("open");
  }

  @Test
  void omitsAnEarlierEmergencyFromASubscriptionThatStartsAfterThePause() throws Exception {
    String id = raiseEmergency("resolved");
    raiseEmergency("open");
    network.runForMs(1000);
    device.pause();
    resolveBehindAFullSocketBuffer(id, 5000);

    subscribeAlerts();
    dispatchEventsForMs(400);

    assertThat(urgentTexts).containsExactly("open");
  }

  @Test
  void delaysNoEmergencyThatIsRaisedLater() throws Exception {
    subscribeAlerts();
    device.pause();
    network.runForMs(5000);
    device.resume();
    dispatchEventsForMs(400);

    raiseEmergency("later");
    dispatchEventsForMs(30);

    assertThat(urgentTexts).containsExactly("later");
  }

  @Test
  void raisesAnEmergencyBetweenRepeatedPauses() throws Exception {
    subscribeAlerts();
    device.pause();
    raiseEmergency("open");

    for (int index = 0; index < 2; index++) {
      network.runForMs(1300);
      device.resume();
      dispatchEventsForMs(250);
      device.pause();
    }

    assertThat(urgentTexts).containsExactly("open");
  }

  private String raiseEmergency(String text) throws Exception {
    return screen.getAlerts().submitAlert(Draft.ofText(text, true));
  }

  /** Resolves {@code id} while the guard receives nothing, and resumes the guard. */
  private void resolveBehindAFullSocketBuffer(String id, int pauseMs) throws Exception {
    network.setLink(Medium.RADIO, screen.getDevice(), device, null);
    screen.send(AlertApi.Kind.RESOLVE, id);
    network.runForMs(pauseMs);
    network.connect(device, screen.getDevice());
    device.resume();
  }

  private void subscribeAlerts() {
    SessionListener listener =
        new SessionListener() {
          @Override
          public void onUrgentAlerts(List<AlertApi.Entry> entries) {
            entries.forEach(entry -> urgentTexts.add(entry.content().text()));
          }
        };
    guard.getSessions().open(listener).subscribeAlerts("");
  }

  private void dispatchEventsForMs(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      guard.getSessions().dispatchEvents();
      network.runForMs(10);
    }
  }
}
