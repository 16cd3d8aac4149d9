package org.guardmesh.emulator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Runs one of the ns-3 calibration experiments on the model. */
final class CalibrationCase {
  private static final RadioParameters LOSSLESS =
      new RadioParameters(35, 35, 0, 0, 0, 0, 0, 13, true);
  private static final double SPACING_M = 30;
  private static final long WARMUP_US = 2_000_000;
  private static final long DRAIN_US = 2_000_000;

  private record Packet(AccessCategory category, long createdUs) {}

  private record Forward(long timeUs, int station, Packet packet) {}

  private final Map<String, String> parameters = new HashMap<>();
  private final String name;
  private final long seed;
  private final int payloadBytes;
  private final long endUs;
  private final List<AccessCategory> categories;
  private final ArrayDeque<Forward> forwards = new ArrayDeque<>();
  private final List<Long> latenciesUs = new ArrayList<>();
  private final int[] receivedByCategory = new int[AccessCategory.values().length];
  private Network<Packet> network;
  private int sink;
  private int transmissionCount;

  CalibrationCase(String name, String parameterList, long seed) {
    this.name = name;
    this.seed = seed;
    for (String pair : parameterList.split(";", -1)) {
      parameters.put(pair.split("=", -1)[0], pair.split("=", -1)[1]);
    }
    payloadBytes = getInt("payload_bytes");
    endUs = getInt("duration_s") * 1_000_000L;
    categories =
        Arrays.stream(parameters.get("class").split("\\+")).map(AccessCategory::valueOf).toList();
  }

  /** Returns the metrics by their names in the calibration file. */
  Map<String, Double> measure() {
    Map<String, Double> metrics = new HashMap<>();
    if (parameters.containsKey("senders")) {
      runSaturatedCell(getInt("senders"));
      metrics.put(
          "delivered_fraction",
          (double) Arrays.stream(receivedByCategory).sum() / transmissionCount);
      metrics.put("transmissions_per_s", transmissionCount * 1e6 / endUs);
    } else {
      int offeredCount =
          parameters.containsKey("hops") ? runChain(getInt("hops")) : runHiddenPair();
      Collections.sort(latenciesUs);
      metrics.put("delivered_fraction", (double) latenciesUs.size() / offeredCount);
      metrics.put("median_latency_ms", latenciesUs.get(latenciesUs.size() / 2) / 1000.0);
    }
    for (AccessCategory category : categories) {
      double mbps = 8.0 * payloadBytes * receivedByCategory[category.ordinal()] / endUs;
      metrics.put("goodput_" + category + "_mbps", mbps);
      metrics.merge("goodput_mbps", mbps, Double::sum);
    }
    return metrics;
  }

  private void runSaturatedCell(int senderCount) {
    createLine(senderCount + 1, 0, senderCount);
    network.setObserver(
        (linkType, sender, packet, sizeBytes) ->
            transmissionCount += isMeasured(network.getTimeUs()) ? 1 : 0);
    for (long timeUs = -WARMUP_US; timeUs <= endUs; timeUs += 2000) {
      network.advanceTo(timeUs);
      for (int sender = 0; sender < senderCount; sender++) {
        AccessCategory category = categories.get(sender % categories.size());
        while (network.getQueueLength(sender, category) < AccessQueue.CAPACITY) {
          send(sender, sink, new Packet(category, timeUs));
        }
      }
    }
  }

  private int runHiddenPair() {
    createLine(3, SPACING_M, 1);
    return runPoissonSources(2.0 * getInt("frames_per_s_each"), 0, 2);
  }

  private int runChain(int hopCount) {
    createLine(hopCount + 1, SPACING_M, hopCount);
    return runPoissonSources(
        parameters.containsKey("offered_mbps")
            ? getInt("offered_mbps") * 1e6 / 8 / payloadBytes
            : getInt("frames_per_s"),
        0);
  }

  /** Returns the number of packets offered in the measured interval. */
  private int runPoissonSources(double framesPerS, int... sources) {
    SplittableRandom random = new SplittableRandom(-seed);
    int offeredCount = 0;
    for (long timeUs = -WARMUP_US; timeUs < endUs + DRAIN_US; ) {
      forwardUntil(timeUs);
      int source = sources[random.nextInt(sources.length)];
      send(source, source + 1, new Packet(categories.get(0), timeUs));
      offeredCount += isMeasured(timeUs) ? 1 : 0;
      timeUs += Math.round(Distributions.toExponential(random.nextDouble(), 1e6 / framesPerS));
    }
    return offeredCount;
  }

  private void forwardUntil(long timeUs) {
    while (true) {
      long forwardUs = forwards.isEmpty() ? Network.NEVER : forwards.element().timeUs();
      long nextUs = Math.min(timeUs, Math.min(forwardUs, network.getNextEventUs()));
      network.advanceTo(nextUs);
      if (nextUs == forwardUs) {
        Forward forward = forwards.remove();
        send(forward.station(), forward.station() + 1, forward.packet());
      } else if (nextUs == timeUs) {
        return;
      }
    }
  }

  private void onDelivery(LinkType linkType, int sender, Packet packet, Receptions receptions) {
    int count = receptions.getCount();
    long timeUs = network.getTimeUs();
    for (int i = 0; i < count; i++) {
      if (receptions.getStation(i) == sink) {
        receivedByCategory[packet.category().ordinal()] += isMeasured(timeUs) ? 1 : 0;
        if (isMeasured(packet.createdUs())) {
          latenciesUs.add(timeUs - packet.createdUs());
        }
      } else if (parameters.containsKey("hops") && receptions.getStation(i) == sender + 1) {
        forwards.add(
            new Forward(timeUs + getInt("forward_delay_us"), receptions.getStation(i), packet));
      }
    }
  }

  private void createLine(int stationCount, double spacingM, int sinkIndex) {
    sink = sinkIndex;
    Venue venue =
        TestVenues.createVenue(LOSSLESS, TestVenues.createGuardLine(stationCount, spacingM));
    network = new Network<>(venue, seed, -WARMUP_US, this::onDelivery);
    TestVenues.powerOn(network, venue);
  }

  private void send(int sender, int addressee, Packet packet) {
    int destination = name.contains("unicast") ? addressee : Network.BROADCAST;
    network.send(sender, LinkType.RADIO, destination, packet.category(), packet, payloadBytes);
  }

  private boolean isMeasured(long timeUs) {
    return timeUs >= 0 && timeUs < endUs;
  }

  private int getInt(String parameter) {
    return Integer.parseInt(parameters.get(parameter));
  }
}
