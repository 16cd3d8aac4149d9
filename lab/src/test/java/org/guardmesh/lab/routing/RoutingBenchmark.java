package org.guardmesh.lab.routing;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.emulator.Point;
import org.guardmesh.lab.baseline.Protocols;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.sim.ProcessingDelay;
import org.guardmesh.lab.sim.Simulation;

/**
 * Measures links, floods, unicast and the command gradient in simulated time, by adding synthetic
 * traffic between random devices to a scenario without restarts. docs/internals/routing.md has the
 * command.
 *
 * <p>The system properties {@code floods}, {@code packets} and {@code queries} are rates for the
 * venue, and {@code frames} is the rate of full-size broadcasts for each device, all per second.
 */
final class RoutingBenchmark {
  private static final int FRAME_BYTES = 1300;
  private static final int SMALL_BYTES = 60;
  private static final int QUERY_COUNT = 48;
  private static final int MAX_PATH_HOPS = 120;
  private static final double MAX_HOP_M = 50;
  private static final long DRAIN_US = 1_000_000;

  private record Sample(int serial, int size) implements Message {
    static final MessageType<Sample> TYPE =
        new MessageType<>(31, reader -> new Sample(reader.readInt(), reader.getRemaining()));

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeInt(serial);
      writer.writeBytes(new byte[size]);
    }
  }

  private final Scenario scenario;
  private final Checker checker;
  private final Simulation simulation;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Device> radios;
  private final Map<Integer, Integer> stations;
  private final List<Long> sentUsBySerial = new ArrayList<>();

  /** For each frame and receiver, the names of the predictions that a reception confirms. */
  private final Map<Long, List<String>> predictions = new HashMap<>();

  private final Map<String, long[]> deliveries = new TreeMap<>();
  private final Map<String, List<Double>> samples = new TreeMap<>();

  private RoutingBenchmark(Scenario scenario) {
    this.scenario = scenario;
    checker = new Checker(scenario);
    simulation =
        new Simulation(
            scenario,
            Protocols.getFactory(System.getProperty("protocol", "guardmesh")),
            checker,
            ProcessingDelay.of(scenario.getProfile()),
            1);
    stations = scenario.createStationIndexes();
    radios = scenario.devices().stream().filter(Device::hasRadio).toList();
  }

  public static void main(String[] arguments) {
    Scenario scenario = ScenarioReader.readScenario(Path.of(arguments[0]));
    new RoutingBenchmark(scenario.withSeed(Long.getLong("seed", 1))).run();
  }

  private void run() {
    simulation.runUntil(scenario.getStartUs() + 1_100_000);
    scenario.devices().forEach(device -> instrument(getNode(device.id())));
    simulation.runUntil(0);
    Map<String, Long> countersAtStart = simulation.getTotalCounters();
    schedule(Integer.getInteger("frames", 0) * radios.size(), this::sendFrame);
    schedule(Integer.getInteger("floods", 0), this::sendFlood);
    schedule(Integer.getInteger("packets", 0), this::sendPacket);
    schedule(Integer.getInteger("queries", 0), this::queryRoutes);
    schedule(200, this::inspect);
    simulation.run();
    checker.finish().metrics().forEach((name, value) -> print("metric %s %.4f", name, value));
    simulation
        .getTotalCounters()
        .forEach(
            (name, value) ->
                print("counter %s %d", name, value - countersAtStart.getOrDefault(name, 0L)));
    deliveries.forEach(
        (name, counts) ->
            print("delivery %s %.3f of %d", name, 1.0 * counts[1] / counts[0], counts[0]));
    samples.forEach(RoutingBenchmark::printSummary);
  }

  private void instrument(MeshNode node) {
    int deviceId = node.getContext().getDeviceId();
    node.getLink()
        .registerReplaySafe(
            Sample.TYPE,
            (sender, sample) ->
                predictions
                    .getOrDefault(toKey(sample.serial(), deviceId), List.of())
                    .forEach(name -> deliveries.get(name)[1]++));
    node.getRouting()
        .getFlooder()
        .register(
            Sample.TYPE,
            (origin, sample, sender, cost, isFirstCopy) -> {
              if (isFirstCopy) {
                addSample("flood_ms", getAgeMs(sample));
              }
            });
    node.getRouting()
        .getRouter()
        .register(
            Sample.TYPE,
            (origin, sample, hopCount) -> {
              addSample("packet_ms", getAgeMs(sample));
              addSample("packet_hops", hopCount);
            });
  }

  /** Applies {@code action} to random nodes, as a Poisson process of {@code ratePerS}. */
  private void schedule(int ratePerS, Consumer<MeshNode> action) {
    double timeUs =
        simulation.getClock().getTimeUs() + 1 + random.nextExponential() * 1e6 / ratePerS;
    if (timeUs < (double) (scenario.getEndUs() - DRAIN_US)) {
      simulation
          .getClock()
          .schedule(
              (long) timeUs,
              () -> {
                int deviceId = drawDeviceId();
                action.accept(getNode(deviceId));
                simulation.requestPoll(deviceId);
                schedule(ratePerS, action);
              });
    }
  }

  private void sendFrame(MeshNode node) {
    Sample sample = createSample(FRAME_BYTES);
    if (sample.serial() % 8 == 0) {
      Neighbor nextHop = node.getCommandGradient().getNextHop();
      for (Neighbor neighbor : node.getLink().getNeighbors(Medium.RADIO)) {
        List<String> names = new ArrayList<>();
        names.add("cost_" + toBucket(neighbor.getCost()));
        names.add("stable_cost_" + toBucket(neighbor.getStableCost()));
        names.add("predicted_0." + Math.min(9, (int) (10 * neighbor.getDeliveryRatio())) + "5");
        if (neighbor.equals(nextHop)) {
          names.add("next_hop_to_command");
        }
        names.forEach(name -> deliveries.computeIfAbsent(name, unused -> new long[2])[0]++);
        predictions.put(toKey(sample.serial(), neighbor.getId()), names);
      }
    }
    long deadlineUs = node.getContext().getNowUs() + DRAIN_US;
    node.getLink().broadcast(Medium.RADIO, TrafficClass.BULK, sample, deadlineUs);
  }

  private void sendFlood(MeshNode node) {
    node.getRouting()
        .getFlooder()
        .flood(TrafficClass.ALERT, createSample(SMALL_BYTES), Flooder.UNLIMITED_HOPS);
  }

  private void sendPacket(MeshNode node) {
    node.getRouting()
        .getRouter()
        .send(drawDeviceId(), TrafficClass.SIGNAL, createSample(SMALL_BYTES));
  }

  /** Times a burst of route queries in this thread's CPU time. */
  private void queryRoutes(MeshNode node) {
    int[] destinations = IntStream.generate(this::drawDeviceId).limit(QUERY_COUNT).toArray();
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int destination : destinations) {
      node.getRouting().getRouter().findRoute(destination);
    }
    addSample(
        "query_burst_cpu_us",
        (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 1000);
  }

  /** Samples a node's state, and follows its next hops for as long as they are within range. */
  private void inspect(MeshNode start) {
    addSample("backbone_share", start.getRouting().isBackbone() ? 1 : 0);
    addSample("neighbors", start.getLink().getNeighbors(Medium.RADIO).size());
    MeshNode node = start;
    int hopCount = 0;
    while (!node.getCommandGradient().isCommand()) {
      Neighbor nextHop = node.getCommandGradient().getNextHop();
      if (nextHop == null
          || getNode(nextHop.getId()) == null
          || ++hopCount > MAX_PATH_HOPS
          || isOutOfRange(node, nextHop)) {
        addSample("command_path_loop_share", hopCount > MAX_PATH_HOPS ? 1 : 0);
        addSample("command_path_broken_at_s", (double) simulation.getClock().getTimeUs() / 1e6);
        return;
      }
      node = getNode(nextHop.getId());
    }
    addSample("command_path_hops", hopCount);
  }

  private boolean isOutOfRange(MeshNode node, Neighbor neighbor) {
    Point from = simulation.getNetwork().getPosition(stations.get(node.getContext().getDeviceId()));
    Point to = simulation.getNetwork().getPosition(stations.get(neighbor.getId()));
    return neighbor.getMedium() == Medium.RADIO
        && Math.hypot(from.xM() - to.xM(), from.yM() - to.yM()) > MAX_HOP_M;
  }

  private Sample createSample(int size) {
    sentUsBySerial.add(simulation.getClock().getTimeUs());
    return new Sample(sentUsBySerial.size() - 1, size);
  }

  private double getAgeMs(Sample sample) {
    return (double) (simulation.getClock().getTimeUs() - sentUsBySerial.get(sample.serial()))
        / 1000;
  }

  private void addSample(String name, double value) {
    samples.computeIfAbsent(name, unused -> new ArrayList<>()).add(value);
  }

  private int drawDeviceId() {
    int deviceId = radios.get(random.nextInt(radios.size())).id();
    return getNode(deviceId) == null ? drawDeviceId() : deviceId;
  }

  private MeshNode getNode(int deviceId) {
    return (MeshNode) simulation.findNode(deviceId);
  }

  private static long toKey(int serial, int deviceId) {
    return (long) serial << Integer.SIZE | deviceId;
  }

  private static String toBucket(int cost) {
    int bucket = cost == 24 ? cost : Math.min(512, Integer.highestOneBit(cost));
    return (bucket < 100 ? "0" : "") + bucket;
  }

  private static void printSummary(String name, List<Double> values) {
    values.sort(null);
    print(
        "sample %s count %d mean %.2f p50 %.1f p99 %.1f",
        name,
        values.size(),
        values.stream().mapToDouble(Double::doubleValue).average().orElseThrow(),
        values.get(values.size() / 2),
        values.get(values.size() * 99 / 100));
  }

  private static void print(String format, Object... values) {
    System.out.println(String.format(Locale.ROOT, format, values));
  }
}
