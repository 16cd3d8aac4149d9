package org.guardmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

/** The field profile's device model, observed through nodes that send nothing by themselves. */
class FieldDeviceTest {
  private static final int LAN_DELAY_US = 201;

  private record Reception(long timeUs, int signalDbm) {}

  private final Map<Integer, Host> hosts = new HashMap<>();
  private final Map<Integer, Long> originsUs = new HashMap<>();
  private final Map<Integer, ClientListener> listeners = new HashMap<>();
  private final List<Reception> receptions = new ArrayList<>();
  private IntConsumer receptionListener = deviceId -> {};

  @Test
  void nodeSeesADatagramAfterAFixedAndAnExponentialDelay() {
    TestRun run = startRun("");
    for (int index = 1; index <= 1000; index++) {
      sendBroadcast(1, Medium.LAN);
      run.runUntil(index * 0.02);
      hosts.forEach((deviceId, host) -> originsUs.put(deviceId, host.getTimeUs()));
    }

    LongSummaryStatistics delaysUs =
        receptions.stream().mapToLong(each -> each.timeUs() - LAN_DELAY_US).summaryStatistics();
    assertThat(delaysUs.getCount()).isEqualTo(1000);
    assertThat(delaysUs.getMin()).isBetween(499L, 510L);
    assertThat(delaysUs.getAverage()).isCloseTo(1500, within(100.0));
  }

  @Test
  void onlyRadioDatagramsHaveASignalStrength() {
    TestRun run = startRun("");
    sendBroadcast(1, Medium.RADIO);
    run.runUntil(1);
    sendBroadcast(1, Medium.LAN);
    run.runUntil(2);

    assertThat(receptions.get(0).signalDbm()).isBetween(-71, -65);
    assertThat(receptions.get(1).signalDbm()).isEqualTo(Host.SIGNAL_UNAVAILABLE);
  }

  @Test
  void eachCodedMegabyteDelaysLaterInputsByOneAndAHalfMilliseconds() {
    TestRun run = startRun("");
    receptionListener = deviceId -> hosts.get(deviceId).onCodingOperation(100_000_000);
    sendBroadcast(1, Medium.LAN);
    sendBroadcast(1, Medium.LAN);
    run.runUntil(1);

    assertThat(receptions.get(1).timeUs() - receptions.get(0).timeUs())
        .isCloseTo(150_000, within(30L));
  }

  @Test
  void eachSignatureDelaysLaterInputsAndOutputsByOneMillisecond() {
    TestRun run = startRun("");
    receptionListener =
        deviceId -> {
          if (receptions.size() == 1) {
            IntStream.range(0, 100).forEach(unused -> hosts.get(deviceId).onSignatureOperation());
            sendBroadcast(deviceId, Medium.LAN);
          }
        };
    sendBroadcast(1, Medium.LAN);
    sendBroadcast(1, Medium.LAN);
    run.runUntil(1);

    assertThat(receptions).hasSize(3);
    long startUs = receptions.get(0).timeUs();
    assertThat(receptions.get(1).timeUs() - startUs).isCloseTo(100_000, within(20L));
    assertThat(receptions.get(2).timeUs() - startUs).isBetween(100_680L, 110_000L);
  }

  @Test
  void requestedKeyframeIsTheFirstFrameAfter60Milliseconds() {
    TestRun run = startRun("events: [{at_s: 0, action: publish, devices: 1, duration_s: 2}]");
    run.runUntil(1.01);
    listeners.get(1).onKeyframeRequest();
    run.runUntil(2);

    assertThat(run.getEvents(HistoryEvent.VideoCapture.class))
        .filteredOn(frame -> frame.ref() == null && frame.timeMs() > 1000)
        .extracting(HistoryEvent::timeMs)
        .containsExactly(1100.0);
  }

  private TestRun startRun(String events) {
    String header =
        """
        warmup_s: 2
        duration_s: 30
        profile: field
        radio: {shadow_sigma_db: 0, nakagami_m: 0}
        """;
    TestRun run =
        new TestRun(
            new TestVenue().addScreen(0, 0).addScreen(10, 0).parseScenario(header + events),
            (config, credentials, host, storage, listener, entropy) -> {
              hosts.put(config.deviceId(), host);
              listeners.put(config.deviceId(), listener);
              return interceptDatagrams(
                  config.deviceId(),
                  new MeshNode(config, credentials, host, storage, listener, entropy));
            });
    run.runUntil(0);
    hosts.forEach((deviceId, host) -> originsUs.put(deviceId, host.getTimeUs()));
    return run;
  }

  private Protocol interceptDatagrams(int deviceId, Protocol node) {
    return (Protocol)
        Proxy.newProxyInstance(
            Protocol.class.getClassLoader(),
            new Class<?>[] {Protocol.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "poll" -> Timer.NEVER;
                  case "onDatagram" -> {
                    long timeUs = hosts.get(deviceId).getTimeUs() - originsUs.get(deviceId);
                    receptions.add(new Reception(timeUs, (int) arguments[3]));
                    receptionListener.accept(deviceId);
                    yield null;
                  }
                  default -> method.invoke(node, arguments);
                });
  }

  private void sendBroadcast(int deviceId, Medium medium) {
    hosts.get(deviceId).send(medium, Host.BROADCAST, AccessClass.BE, new byte[10]);
    ((SimulatedDevice) hosts.get(deviceId)).requestPoll();
  }
}
