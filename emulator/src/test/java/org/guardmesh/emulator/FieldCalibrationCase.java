package org.guardmesh.emulator;

import static org.guardmesh.emulator.TestVenues.createGuard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Repeats one experiment of the ns-3 reference on the field profile, with ns-3's EDCA. */
final class FieldCalibrationCase {
  private static final int MAX_DISTANCE_M = 70;
  private static final int TRIAL_COUNT = 2000;
  private static final int SATURATED_QUEUE_LENGTH = 4;

  /** Ten correlation times, as in the reference, so that the trials' shadowing is independent. */
  private static final long TRIAL_INTERVAL_US = 10_000;

  private static final String TRIAL_CORRELATION_S = "0.001";

  /** A flow without a receiver has -1. A rate of 0 saturates the sender. */
  private record Flow(int sender, int receiver, double framesPerS) {
    static Flow parse(String text) {
      String[] parts = text.split("[>@/]", -1);
      return new Flow(
          Integer.parseInt(parts[0]),
          parts[1].equals("none") ? -1 : Integer.parseInt(parts[1]),
          parts[2].equals("saturated") ? 0 : Double.parseDouble(parts[2]));
    }
  }

  private record Offer(long timeUs, Flow flow) {}

  private final Map<String, String> parameters = new HashMap<>();
  private final Map<String, Double> metrics = new HashMap<>();
  private final int[][] receivedCounts = new int[MAX_DISTANCE_M + 1][MAX_DISTANCE_M + 1];
  private final int[] transmissionCounts = new int[MAX_DISTANCE_M + 1];
  private final boolean hasFading;
  private final long seed;
  private Network<String> network;

  private FieldCalibrationCase(String profile, String parameterText, long seed) {
    for (String entry : parameterText.split(";", -1)) {
      parameters.put(entry.split("=", -1)[0], entry.split("=", -1)[1]);
    }
    hasFading = profile.equals("c");
    this.seed = seed;
  }

  /** Returns the metrics by name. Those of the distance case end with "@" and the distance. */
  static Map<String, Double> measure(String profile, String name, String parameters, long seed) {
    FieldCalibrationCase experiment = new FieldCalibrationCase(profile, parameters, seed);
    switch (name) {
      case "distance" -> experiment.measureDistances();
      case "capture_order" -> experiment.measureCaptureOrder();
      default -> experiment.measureLayout();
    }
    return experiment.metrics;
  }

  private void measureDistances() {
    createNetwork(TestVenues.createGuardLine(MAX_DISTANCE_M + 1, 1));
    for (int trial = 1; trial <= TRIAL_COUNT; trial++) {
      sendFrame(0, Network.BROADCAST);
      network.advanceTo(trial * TRIAL_INTERVAL_US);
    }
    for (int station = 1; station <= MAX_DISTANCE_M; station++) {
      metrics.put("delivery_ratio@" + station, getDeliveryRatio(0, station));
      metrics.put(
          "sensed_ratio@" + station,
          (double) network.getMeshBusyUs(station) / network.getTransmitUs(0));
    }
  }

  private void measureCaptureOrder() {
    createNetwork(
        List.of(
            createGuard(0, 0), createGuard(-getInt("near_m"), 0), createGuard(getInt("far_m"), 0)));
    int nearOffsetUs = getInt("near_offset_us");
    int firstSender = nearOffsetUs <= 0 ? 1 : 2;
    for (int trial = 1; trial <= TRIAL_COUNT; trial++) {
      network.advanceTo(trial * TRIAL_INTERVAL_US);
      sendFrame(firstSender, Network.BROADCAST);
      network.advanceTo(network.getTimeUs() + Math.abs(nearOffsetUs));
      sendFrame(3 - firstSender, Network.BROADCAST);
    }
    network.advanceTo(network.getTimeUs() + TRIAL_INTERVAL_US);
    metrics.put("near_delivery_ratio", getDeliveryRatio(1, 0));
    metrics.put("far_delivery_ratio", getDeliveryRatio(2, 0));
  }

  private void measureLayout() {
    createNetwork(
        Arrays.stream(parameters.get("positions").split(" ", -1))
            .map(position -> position.split(":", -1))
            .map(pair -> createGuard(Double.parseDouble(pair[0]), Double.parseDouble(pair[1])))
            .toList());
    List<Flow> flows =
        Arrays.stream(parameters.get("flows").split(" ", -1)).map(Flow::parse).toList();
    long durationUs = getInt("duration_s") * 1_000_000L;
    for (Offer offer : drawOffers(flows, durationUs)) {
      network.advanceTo(offer.timeUs());
      Flow flow = offer.flow();
      int frameCount =
          flow.framesPerS() > 0
              ? 1
              : SATURATED_QUEUE_LENGTH - network.getQueueLength(flow.sender(), AccessCategory.BE);
      for (int index = 0; index < frameCount; index++) {
        sendFrame(flow.sender(), getInt("unicast") == 1 ? flow.receiver() : Network.BROADCAST);
      }
    }
    network.advanceTo(durationUs);
    for (int index = 0; index < flows.size() && flows.get(index).receiver() >= 0; index++) {
      Flow flow = flows.get(index);
      double bitCount =
          8.0 * getInt("payload_bytes") * receivedCounts[flow.sender()][flow.receiver()];
      metrics.put(
          "flow" + index + "_delivery_ratio", getDeliveryRatio(flow.sender(), flow.receiver()));
      metrics.put("flow" + index + "_goodput_mbps", bitCount / durationUs);
    }
  }

  /** A saturated sender refills its queue each millisecond. The others' arrivals are Poisson. */
  private List<Offer> drawOffers(List<Flow> flows, long durationUs) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Offer> offers = new ArrayList<>();
    for (Flow flow : flows) {
      double timeUs = 1000 * random.nextExponential();
      while (timeUs < durationUs) {
        offers.add(new Offer((long) timeUs, flow));
        timeUs += flow.framesPerS() > 0 ? 1e6 / flow.framesPerS() * random.nextExponential() : 1000;
      }
    }
    offers.sort(Comparator.comparingLong(Offer::timeUs));
    return offers;
  }

  private void createNetwork(List<Station> stations) {
    double correlationS =
        Double.parseDouble(parameters.getOrDefault("shadow_correlation_s", TRIAL_CORRELATION_S));
    Venue venue =
        TestVenues.createVenue(
            TestVenues.createField(hasFading ? 5 : 0, correlationS, hasFading ? 2 : 0), stations);
    network =
        new Network<>(
            venue,
            seed,
            0,
            (linkType, sender, payload, receptions) -> {
              for (int index = 0; index < receptions.getCount(); index++) {
                receivedCounts[sender][receptions.getStation(index)]++;
              }
            },
            null,
            AccessMode.EDCA);
    network.setObserver((linkType, sender, payload, sizeBytes) -> transmissionCounts[sender]++);
    TestVenues.powerOn(network, venue);
  }

  private void sendFrame(int sender, int destination) {
    network.send(
        sender, LinkType.RADIO, destination, AccessCategory.BE, "", getInt("payload_bytes"));
  }

  private double getDeliveryRatio(int sender, int receiver) {
    return (double) receivedCounts[sender][receiver] / transmissionCounts[sender];
  }

  private int getInt(String name) {
    return Integer.parseInt(parameters.get(name));
  }
}
