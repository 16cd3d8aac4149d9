package org.guardmesh.lab.sim;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.junit.jupiter.api.Test;

/**
 * Counts the distinct senders that each radio hears in a scenario's first 60 s, which is how long
 * Linux keeps a station entry.
 *
 * <pre>
 * mvn test -pl lab -am -Dtest=SenderCountBenchmark -Dsurefire.failIfNoSpecifiedTests=false
 * </pre>
 */
class SenderCountBenchmark {
  private final Map<Integer, Set<Object>> sendersByDevice = new ConcurrentHashMap<>();

  @Test
  void countSenders() {
    Scenario scenario =
        ScenarioReader.readScenario(
            Path.of(System.getProperty("scenario", "../scenarios/idle-field.yaml")));
    Protocol.Factory factory =
        (config, credentials, host, storage, listener, entropy) ->
            recordSenders(
                config.deviceId(),
                new MeshNode(config, credentials, host, storage, listener, entropy));
    new Simulation(scenario, factory, event -> {})
        .runUntil((long) (1e6 * (60 - scenario.warmupS())));

    int[] counts = sendersByDevice.values().stream().mapToInt(Set::size).sorted().toArray();
    System.out.printf(
        "senders: %d radios, median %d, p99 %d, maximum %d%n",
        counts.length,
        counts[counts.length / 2],
        counts[counts.length * 99 / 100],
        counts[counts.length - 1]);
    for (int limit : new int[] {32, 128, 255}) {
      System.out.printf(
          "senders: %d radios hear over %d%n",
          Arrays.stream(counts).filter(count -> count > limit).count(), limit);
    }
  }

  private Protocol recordSenders(int deviceId, Protocol node) {
    return (Protocol)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Protocol.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("onDatagram") && arguments[0] == Medium.RADIO) {
                sendersByDevice.computeIfAbsent(deviceId, id -> new HashSet<>()).add(arguments[1]);
              }
              return method.invoke(node, arguments);
            });
  }
}
