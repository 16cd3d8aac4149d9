package org.guardmesh.system.audio;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.gateway.audio.VoiceEncoder;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.gateway.client.NodeConnection;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.system.console.Percentiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures the delay that a gateway process adds to eight G.711 patches at once: between each RTP
 * packet and the same frame at another client of the gateway's node. It runs when named.
 */
class RadioPatchBenchmark implements NodeConnection.Listener {
  private static final int SCREEN = 2;
  private static final int PRESS_COUNT = 4;
  private static final int PRESS_FRAME_COUNT = 200;
  private static final List<String> TALKGROUPS =
      IntStream.range(0, 8).mapToObj(index -> "zone-" + index).toList();

  private record Arrival(long number, long timeUs) {}

  private final Map<String, List<Arrival>> wallArrivals = new ConcurrentHashMap<>();
  private final List<RadioPeer> radios = new ArrayList<>();

  @Override
  public void onConnected() {}

  @Override
  public void onFrame(MediaFrames.Message frame) {
    if (frame instanceof MediaFrames.Voice voice) {
      wallArrivals
          .computeIfAbsent(voice.talkgroup(), name -> new CopyOnWriteArrayList<>())
          .add(new Arrival(voice.frame().number(), DeviceClock.getLocalTimeUs()));
    }
  }

  @Test
  void measureAddedDelay(@TempDir Path directory) throws Exception {
    List<Member> members =
        List.of(
            new Member(1, "Guard", Role.GUARD, new Position(0, 0), TALKGROUPS),
            new Member(SCREEN, "Screen", Role.SCREEN, new Position(1, 0), TALKGROUPS));
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (LocalNodes nodes = new LocalNodes(directory, members, id -> "lan_interface = lo")) {
      Process gateway = startGateway(nodes.getConfigFile(SCREEN).resolveSibling("gateway.yaml"));
      try {
        EventLoop loop = loops.next();
        NodeConnection wall =
            new NodeConnection(loop, NodeSettings.read(nodes.getConfigFile(SCREEN)), "wall", this);
        loop.execute(wall::open);
        Thread.sleep(5_000);
        loop.execute(() -> wall.send("listen"));
        SocketClient guard = nodes.connect(1);
        guard.call("listen");

        measureFromRadios(guard, gateway);
        measureToRadios(nodes);
      } finally {
        gateway.destroyForcibly();
        radios.forEach(RadioPeer::close);
        loops.shutdownGracefully().sync();
      }
    }
  }

  private Process startGateway(Path file) throws Exception {
    List<String> patches = new ArrayList<>();
    for (String talkgroup : TALKGROUPS) {
      radios.add(new RadioPeer());
      patches.add(radios.get(radios.size() - 1).formatPatch(talkgroup, talkgroup) + "}");
    }
    Files.writeString(file, "radio: {patches: " + patches + "}");
    Process gateway =
        new ProcessBuilder(GatewayProcesses.createCommand(List.of("gateway", file.toString())))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(gateway.inputReader().readLine()).isEqualTo("ready");
    return gateway;
  }

  private void measureFromRadios(SocketClient guard, Process gateway) throws Exception {
    List<Long> sendTimesUs = new ArrayList<>();
    Duration startCpuTime = gateway.info().totalCpuDuration().orElseThrow();
    for (int press = 0; press < PRESS_COUNT; press++) {
      long startUs = DeviceClock.getLocalTimeUs();
      for (int frame = 0; frame < PRESS_FRAME_COUNT; frame++) {
        LockSupport.parkNanos(
            1_000 * (startUs + frame * VoiceEncoder.FRAME_US - DeviceClock.getLocalTimeUs()));
        sendTimesUs.add(DeviceClock.getLocalTimeUs());
        for (RadioPeer radio : radios) {
          radio.sendTone();
        }
      }
      Thread.sleep(2_000);
    }
    Duration cpuTime = gateway.info().totalCpuDuration().orElseThrow().minus(startCpuTime);
    DoubleStream.Builder allDelaysMs = DoubleStream.builder();
    DoubleStream.Builder firstDelaysMs = DoubleStream.builder();
    for (List<Arrival> arrivals : wallArrivals.values()) {
      for (Arrival arrival : arrivals) {
        // Every packet is loud, so a patch numbers all of them.
        int index = (int) arrival.number();
        double delayMs = (arrival.timeUs() - sendTimesUs.get(index)) / 1e3;
        allDelaysMs.add(delayMs);
        if (index % PRESS_FRAME_COUNT == 0) {
          firstDelaysMs.add(delayMs);
        }
      }
    }
    Percentiles.printDistribution("from the radios, all frames", allDelaysMs.build().toArray());
    Percentiles.printDistribution("from the radios, first frames", firstDelaysMs.build().toArray());
    System.out.printf(
        Locale.ROOT,
        "the guard has %d of %d frames; the gateway took %.0f%% of a core%n",
        guard.getVoiceFrames().size(),
        sendTimesUs.size() * radios.size(),
        100.0 * cpuTime.toNanos() / (1e3 * sendTimesUs.size() * VoiceEncoder.FRAME_US));
  }

  private void measureToRadios(LocalNodes nodes) throws Exception {
    wallArrivals.clear();
    List<ToneTalker> talkers = new ArrayList<>();
    for (String talkgroup : TALKGROUPS) {
      talkers.add(new ToneTalker(nodes.connect(1), talkgroup, false, 500));
    }
    Thread.sleep(10_000);
    for (ToneTalker talker : talkers) {
      talker.close();
    }
    Thread.sleep(1_000);
    DoubleStream.Builder delaysMs = DoubleStream.builder();
    int missingCount = 0;
    for (int patch = 0; patch < radios.size(); patch++) {
      List<Arrival> expected = wallArrivals.get(TALKGROUPS.get(patch));
      List<RadioPeer.Arrival> arrivals = radios.get(patch).getArrivals();
      missingCount += expected.size() - arrivals.size();
      for (int index = 0; index < arrivals.size(); index++) {
        delaysMs.add((arrivals.get(index).timeUs() - expected.get(index).timeUs()) / 1e3);
      }
    }
    Percentiles.printDistribution("to the radios", delaysMs.build().toArray());
    System.out.println("the radios lack " + missingCount + " frames");
  }
}
