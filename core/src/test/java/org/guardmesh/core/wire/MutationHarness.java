package org.guardmesh.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;

/**
 * Whole nodes that exchange alerts, video, voice and pings, and an enrolled, verified neighbor that
 * sends them mutated copies of their own messages. Random bytes would stop at the authentication
 * tag or at a message's first field.
 */
final class MutationHarness {
  /** The script bytes of one mutation: type, sample, operation, offset and value. */
  static final int MUTATION_BYTES = 5;

  private static final int STEP_MS = 20;
  private static final int SAMPLES_PER_TYPE = 4;
  private static final long MAX_STEP_ALLOCATION_BYTES = 32L << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final TestNetwork network = new TestNetwork(1);
  private final TestDevice cameraDevice = network.addDevice(1, Role.GUARD, Medium.RADIO);
  private final TreeMap<Integer, ArrayDeque<RawMessage>> samplesByCode = new TreeMap<>();
  private final TestDevice.LinkStack injector;
  private final MeshNode camera;
  private final MeshNode screen;
  private long frameNumber;

  MutationHarness() throws RefusedException {
    TestDevice forwarderDevice = network.addDevice(2, Role.GUARD, Medium.RADIO);
    TestDevice screenDevice = network.addDevice(3, Role.SCREEN, Medium.RADIO, Medium.LAN);
    TestDevice relayDevice = network.addDevice(4, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice bridgeDevice = network.addDevice(5, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    TestDevice injectorDevice = network.addDevice(6, Role.GUARD, Medium.RADIO, Medium.LAN);
    TestNetwork.Link lossy = new TestNetwork.Link(0.1, 300, 0);
    network.connect(Medium.RADIO, cameraDevice, forwarderDevice, lossy);
    network.connect(Medium.RADIO, forwarderDevice, screenDevice, lossy);
    network.connect(Medium.UPLINK, bridgeDevice, relayDevice, new TestNetwork.Link(0, 20_000, 0));
    for (TestDevice device : List.of(cameraDevice, forwarderDevice, screenDevice, bridgeDevice)) {
      network.connect(injectorDevice, device);
    }
    injector = injectorDevice.bootLinkStack();
    camera = cameraDevice.bootNode();
    screen = screenDevice.bootNode();
    relayDevice.bootNode();
    List<MeshNode> viewers = List.of(screen, forwarderDevice.bootNode(), bridgeDevice.bootNode());
    network.setObserver(this::recordSamples);
    network.runForMs(2000);

    camera.getAlerts().submitAlert(AlertApi.Draft.ofText("before", true));
    camera.getVideo().startPublishing("vp8");
    camera.getVoice().pressTalk("all", false);
    camera.getPing().sendPing(3, 1, new byte[32], true);
    viewers.forEach(viewer -> viewer.getVideo().watch(1));
    screen.getVideo().setPinned(1, true, failure -> {});
    screen.getVideo().watch(2);
    for (int step = 0; step < 60; step++) {
      if (step == 20) {
        // An empty disk starts the alert catch-up, whose messages become samples too.
        bridgeDevice.getFiles().clear();
        bridgeDevice.bootNode().getVideo().watch(1);
      }
      runStep();
    }
  }

  /** Returns the type codes that the nodes have sent so far. */
  Set<Integer> getSampledCodes() {
    return samplesByCode.keySet();
  }

  /** Sends the mutations that {@code script} describes, and checks that alerts still arrive. */
  void run(byte[] script) throws RefusedException {
    WireReader reader = new WireReader(script);
    while (reader.getRemaining() >= MUTATION_BYTES) {
      inject(mutate(reader));
    }
    String id = camera.getAlerts().submitAlert(AlertApi.Draft.ofText("after", true));
    network.runForMs(5000);
    assertThat(screen.getAlerts().readAlerts("", 100)).extracting(AlertApi.Entry::id).contains(id);
  }

  /** Sends one message to every node, and runs the venue for one step. */
  void inject(RawMessage message) throws RefusedException {
    for (Medium medium : List.of(Medium.RADIO, Medium.LAN)) {
      injector.link().broadcast(medium, TrafficClass.SIGNAL, message, Timer.NEVER);
    }
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    runStep();
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
        .as("bytes allocated after a message of type %d", message.code())
        .isLessThan(MAX_STEP_ALLOCATION_BYTES);
  }

  private RawMessage mutate(WireReader script) {
    List<Integer> codes = List.copyOf(samplesByCode.keySet());
    List<RawMessage> samples =
        List.copyOf(samplesByCode.get(codes.get(script.readU8() % codes.size())));
    RawMessage sample = samples.get(script.readU8() % samples.size());
    int operation = script.readU8() % 6;
    byte[] body = Arrays.copyOf(sample.body(), Math.max(1, sample.body().length));
    int offset = script.readU8() % body.length;
    int value = script.readU8();
    switch (operation) {
      case 0 -> body[offset] = (byte) value;
      case 1 -> body[offset] ^= (byte) (1 << (value % 8));
      case 2 -> Arrays.fill(body, offset, Math.min(body.length, offset + 1 + value % 8), (byte) -1);
      case 3 -> body = Arrays.copyOf(body, offset);
      case 4 -> body = insertLargeVarint(body, offset, 1 + value % 8);
      default -> {
        return new RawMessage(value % (MessageType.CODE_COUNT + 1), body);
      }
    }
    return new RawMessage(sample.code(), body);
  }

  private static byte[] insertLargeVarint(byte[] body, int offset, int extraBytes) {
    WireWriter writer = new WireWriter();
    writer.writeBytes(body, 0, offset);
    writer.writeVarint(Long.MAX_VALUE >>> (7 * (8 - extraBytes)));
    writer.writeBytes(body, offset + 1, body.length - offset - 1);
    writer.truncate(Math.min(writer.getSize(), Message.MAX_BODY_BYTES));
    return writer.toByteArray();
  }

  private void runStep() throws RefusedException {
    long nowUs = cameraDevice.getTimeUs();
    long reference = frameNumber % 20 == 0 ? VideoFrame.NO_REFERENCE : frameNumber - 1;
    camera
        .getVideo()
        .publishFrame(new VideoFrame(frameNumber, 0, reference, nowUs, new byte[1500]));
    try {
      camera.getVoice().sendVoice("all", new VoiceFrame(frameNumber, nowUs, new byte[80]));
    } catch (RefusedException e) {
      // A mutated claim may take the floor.
      camera.getVoice().pressTalk("all", false);
    }
    frameNumber++;
    network.runForMs(STEP_MS);
  }

  private void recordSamples(TestNetwork.Transmission transmission) {
    if (transmission.sender().getMember().id() == injector.context().getDeviceId()) {
      return;
    }
    // Addresses count from 0 in the order of addition, and the IDs here from 1.
    DatagramCodec codec = new DatagramCodec((int) transmission.address() + 1, new byte[16]);
    byte[] key = injector.keyring().getVenueKey(injector.keyring().getSendEpoch());
    OpenedDatagram datagram =
        codec.open(transmission.medium(), new Datagram(transmission.bytes()), key);
    for (int index = 0; datagram != null && index < datagram.getMessageCount(); index++) {
      int code = datagram.getTypeCode(index);
      ArrayDeque<RawMessage> samples =
          samplesByCode.computeIfAbsent(code, unused -> new ArrayDeque<>());
      samples.addFirst(datagram.getMessage(index, RawMessage.createType(code)));
      if (samples.size() > SAMPLES_PER_TYPE) {
        samples.removeLast();
      }
    }
  }
}
