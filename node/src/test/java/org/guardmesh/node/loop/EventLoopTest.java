package org.guardmesh.node.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

@Gate
class EventLoopTest {
  private final EventLoop loop = new EventLoop();

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void defectInDatagramHandlerEndsTheLoop() throws IOException {
    AssertionError defect = new AssertionError("broken invariant");
    UdpSocket socket =
        new UdpSocket(
            loop,
            new InetSocketAddress(NetUtil.LOCALHOST4, 0),
            16,
            (datagram, sender) -> {
              throw defect;
            });
    socket.send(
        ByteBuffer.allocate(1), new InetSocketAddress(NetUtil.LOCALHOST4, socket.getLocalPort()));

    assertThatThrownBy(() -> IntStream.range(0, 60).forEach(attempt -> loop.runOnce(1_000_000)))
        .hasCause(defect);
  }

  @Test
  void floodedSocketDoesNotStarveTheCaller() throws IOException {
    List<Byte> received = new ArrayList<>();
    UdpSocket socket =
        new UdpSocket(
            loop,
            new InetSocketAddress(NetUtil.LOCALHOST4, 0),
            16,
            (datagram, sender) -> received.add(datagram.get()));
    for (byte index = 0; index < 100; index++) {
      socket.send(
          ByteBuffer.wrap(new byte[] {index}),
          new InetSocketAddress(NetUtil.LOCALHOST4, socket.getLocalPort()));
    }

    loop.runOnce(1_000_000);

    assertThat(received).isNotEmpty().hasSizeLessThan(100).isSorted();
  }
}
