package org.guardmesh.node.rtp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.session.ProtocolEvents;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.node.config.RtpSettings;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.storage.DataDirectory;
import org.guardmesh.node.storage.FileStorage;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lone node with a virtual clock receives a camera's continuous audio on a loopback socket. */
@Gate
public class VoiceInputTest {
  private static final int FRAME_US = 20_000;
  private static final int FRAME_COUNT = 70 * 50;

  private long nowUs;

  @Test
  void continuousAudioOutlastsTheTalkTimeLimit(@TempDir Path directory) throws IOException {
    EventLoop loop = new EventLoop();
    InetSocketAddress address;
    try (DatagramSocket probe = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) probe.getLocalSocketAddress();
    }
    try (DataDirectory data = DataDirectory.open(directory);
        FileStorage storage = data.openStorage(loop);
        DatagramSocket camera = new DatagramSocket()) {
      ProtocolEvents events = new ProtocolEvents();
      MeshNode mesh = bootNode(storage, events, () -> nowUs);
      Sessions sessions = new Sessions(mesh, events);
      List<Long> capturedNumbers = new ArrayList<>();
      sessions.addCaptureListener((talkgroup, frame) -> capturedNumbers.add(frame.number()));
      RtpGateway.start(
          new RtpSettings(
              null, new RtpSettings.VoiceSource(address, "north"), Set.of(), List.of(), List.of()),
          sessions,
          mesh.getContext(),
          loop);

      for (int index = 0; index < FRAME_COUNT; index++) {
        nowUs += FRAME_US;
        byte[] packet =
            ByteBuffer.allocate(14)
                .putShort((short) 0x806f)
                .putShort((short) index)
                .putInt(960 * index)
                .putInt(1)
                .array();
        camera.send(new DatagramPacket(packet, packet.length, address));
        loop.runOnce(1_000_000);
        mesh.poll();
        sessions.dispatchEvents();
      }

      assertThat(mesh.getCounters().get("rtp_frames_in")).isGreaterThan(FRAME_COUNT - 25);
      assertThat(capturedNumbers)
          .isEqualTo(LongStream.range(0, capturedNumbers.size()).boxed().toList());
    } finally {
      loop.close();
    }
  }

  public static MeshNode bootNode(Storage storage, ProtocolEvents events, LongSupplier clockUs) {
    return bootNode(VenueAuthority.create(new byte[32]), storage, events, clockUs);
  }

  public static MeshNode bootNode(
      VenueAuthority authority, Storage storage, ProtocolEvents events, LongSupplier clockUs) {
    Member member = new Member(1, "camera", Role.GUARD, new Position(0, 0), List.of("north"));
    authority.enroll(List.of(member));
    Host host =
        (Host)
            Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (proxy, method, arguments) ->
                    Map.of(
                            long.class,
                            clockUs.getAsLong(),
                            int.class,
                            Host.UNAVAILABLE,
                            boolean.class,
                            false)
                        .get(method.getReturnType()));
    NodeConfig config =
        new NodeConfig(1, "", Role.GUARD, member.talkgroups(), member.post(), Set.of(), List.of());
    return new MeshNode(config, authority.issueCredentials(1), host, storage, events, new byte[32]);
  }
}
