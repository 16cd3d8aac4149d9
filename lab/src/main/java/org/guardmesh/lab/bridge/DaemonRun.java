package org.guardmesh.lab.bridge;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.guardmesh.emulator.AccessCategory;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.emulator.Network;
import org.guardmesh.emulator.PowerState;
import org.guardmesh.emulator.Receptions;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.client.NetworkScript;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.history.HistoryWriter;
import org.guardmesh.lab.report.RunReport;
import org.guardmesh.lab.report.VenueSurvey;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.VirtualClock;
import org.guardmesh.node.input.InputException;

/**
 * Runs an unmodified IP routing daemon for each device on the emulated radio, in real time. The
 * scenario's probes are UDP datagrams that the kernel forwards along the daemon's routes.
 */
public final class DaemonRun {
  private static final int ETHERNET_HEADER_BYTES = 14;

  /** The emulator adds the IPv4 and UDP headers to a payload's airtime itself. */
  private static final int COUNTED_HEADER_BYTES = ETHERNET_HEADER_BYTES + 28;

  private static final int PROBE_BYTES = 32;
  private static final int IPV6_ETHER_TYPE = 0x86dd;
  private static final long MAX_LAG_US = 5_000;
  private static final int MAX_STATION_COUNT = 1024;

  /** By the top three bits of the DSCP, as Linux's 802.11 stack maps them. */
  private static final List<AccessCategory> CATEGORIES =
      List.of(
          AccessCategory.BE,
          AccessCategory.BK,
          AccessCategory.BK,
          AccessCategory.BE,
          AccessCategory.VI,
          AccessCategory.VI,
          AccessCategory.VO,
          AccessCategory.VO);

  private final Scenario scenario;
  private final TapBridges bridges;
  private final HistorySink history;
  private final VirtualClock clock;
  private final Network<byte[]> network;
  private long originNs;
  private long deliveryCount;
  private long lateDeliveryCount;
  private long worstLagUs;

  private DaemonRun(Scenario scenario, TapBridges bridges, HistorySink history) {
    this.scenario = scenario;
    this.bridges = bridges;
    this.history = history;
    clock = new VirtualClock(scenario.getStartUs());
    network =
        new Network<>(
            scenario.createVenue(), scenario.seed(), scenario.getStartUs(), this::deliverFrame);
  }

  /**
   * Runs the shell command {@code daemonCommand} for each device, and reports as the simulator
   * does. It needs Linux, root, a C compiler and iproute2.
   */
  public static CheckResult execute(
      Scenario scenario, String daemonCommand, Path outputDirectory, PrintWriter out)
      throws IOException, InterruptedException {
    int stationCount = scenario.devices().size();
    if (stationCount > MAX_STATION_COUNT
        || !scenario.events().stream()
            .allMatch(
                each -> each instanceof Action.Ping || each instanceof Action.NetworkChange)) {
      throw new InputException(
          scenario.name()
              + ": a daemon runs on at most "
              + MAX_STATION_COUNT
              + " devices, with only ping events and changes to the network");
    }
    Path directory = Files.createDirectories(outputDirectory).toAbsolutePath();
    Checker checker = new Checker(scenario);
    VenueSurvey survey = new VenueSurvey();
    try (HistoryWriter writer = new HistoryWriter(directory.resolve(HistoryWriter.FILE_NAME));
        TapBridges bridges = new TapBridges(directory)) {
      bridges.start(
          StationScript.writeScript(directory, stationCount, daemonCommand), stationCount);
      DaemonRun run = new DaemonRun(scenario, bridges, writer.andThen(checker));
      run.clock.schedulePeriodically(0, 1_000_000, () -> survey.sampleLoad(scenario, run.network));
      run.scheduleScenario();
      run.runToEnd();
      out.printf(
          Locale.ROOT,
          "The emulator delivered %d of %d frames over %d ms late; the worst lag was %d ms.%n",
          run.lateDeliveryCount,
          run.deliveryCount,
          MAX_LAG_US / 1000,
          run.worstLagUs / 1000);
    }
    CheckResult result = checker.finish();
    RunReport.publish(scenario, result, survey, directory, out);
    return result;
  }

  private void scheduleScenario() {
    NetworkScript script = new NetworkScript(scenario, network, clock, history);
    script.start();
    for (int station = 0; station < scenario.devices().size(); station++) {
      script.setPowerState(station, PowerState.RUNNING);
    }
    Map<Integer, Integer> stations = scenario.createStationIndexes();
    for (Action action : scenario.events()) {
      if (action instanceof Action.Ping ping) {
        for (int pair = 0; pair < ping.devices().ids().size(); pair++) {
          int source = Objects.requireNonNull(stations.get(ping.devices().ids().get(pair)));
          int target = Objects.requireNonNull(stations.get(ping.targets().ids().get(pair)));
          scheduleProbe(ping, source, target, 0);
        }
      }
    }
  }

  private void scheduleProbe(Action.Ping ping, int source, int target, long sequence) {
    if (sequence * ping.intervalS() < ping.durationS()) {
      clock.schedule(
          Scenario.toMicroseconds(ping.atS() + sequence * ping.intervalS()),
          () -> {
            ByteBuffer probe = ByteBuffer.allocate(Integer.BYTES + PROBE_BYTES);
            probe
                .putInt(StationScript.toIpAddress(target))
                .putInt(getDeviceId(source))
                .putLong(sequence);
            bridges.write(source, true, probe.array());
            history.accept(
                new HistoryEvent.PingSend(
                    clock.getTimeMs(), getDeviceId(source), getDeviceId(target), sequence));
            scheduleProbe(ping, source, target, sequence + 1);
          });
    }
  }

  private void runToEnd() throws InterruptedException {
    originNs = System.nanoTime();
    while (clock.getTimeUs() < scenario.getEndUs()) {
      long nextUs =
          Math.min(network.getNextEventUs(), Math.min(clock.getNextTaskUs(), scenario.getEndUs()));
      TapBridges.Output output = bridges.exchange(nextUs - readRealTimeUs());
      long nowUs = Math.min(readRealTimeUs(), scenario.getEndUs());
      while (clock.getNextTaskUs() <= nowUs) {
        advanceTo(clock.getNextTaskUs());
        clock.runNextTask();
      }
      advanceTo(nowUs);
      if (output != null && output.isProbe()) {
        ByteBuffer probe = ByteBuffer.wrap(output.bytes());
        history.accept(
            new HistoryEvent.PingReceive(
                clock.getTimeMs(), getDeviceId(output.station()), probe.getInt(), probe.getLong()));
      } else if (output != null) {
        sendFrame(output.station(), output.bytes());
      }
    }
    history.accept(new HistoryEvent.End(clock.getTimeMs()));
  }

  private long readRealTimeUs() {
    return scenario.getStartUs() + (System.nanoTime() - originNs) / 1000;
  }

  private void advanceTo(long timeUs) {
    network.advanceTo(timeUs);
    clock.setTimeUs(timeUs);
  }

  private void sendFrame(int station, byte[] frame) {
    ByteBuffer bytes = ByteBuffer.wrap(frame);
    boolean isIpv6 = bytes.getChar(ETHERNET_HEADER_BYTES - 2) == IPV6_ETHER_TYPE;
    int precedence = (bytes.getChar(ETHERNET_HEADER_BYTES) >> (isIpv6 ? 9 : 5)) & 7;
    boolean isMulticast = (frame[0] & 1) == 1;
    network.send(
        station,
        LinkType.RADIO,
        isMulticast ? Network.BROADCAST : StationScript.readDestination(frame),
        CATEGORIES.get(precedence),
        frame,
        Math.max(frame.length - COUNTED_HEADER_BYTES, 0));
  }

  @SuppressWarnings("UnusedVariable") // The signature is the emulator's.
  private void deliverFrame(LinkType linkType, int sender, byte[] frame, Receptions receptions) {
    int count = receptions.getCount();
    if (network.getTimeUs() >= 0) {
      deliveryCount++;
      long lagUs = readRealTimeUs() - network.getTimeUs();
      lateDeliveryCount += lagUs > MAX_LAG_US ? 1 : 0;
      worstLagUs = Math.max(worstLagUs, lagUs);
    }
    for (int index = 0; index < count; index++) {
      bridges.write(receptions.getStation(index), false, frame);
    }
  }

  private int getDeviceId(int station) {
    return scenario.devices().get(station).id();
  }
}
