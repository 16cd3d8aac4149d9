package org.guardmesh.node.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Gate
final class LocalNodesTest {
  @Test
  void fixedPortStaysReservedWhileItsNodeIsDown(@TempDir Path directory) throws Exception {
    Member member = new Member(1, "Wall", Role.SCREEN, new Position(0, 0), List.of());
    try (LocalNodes nodes = new LocalNodes(directory, List.of(member), id -> "lan_interface = lo");
        Socket other = new Socket()) {
      int port = nodes.getPort(1);
      InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
      nodes.fixPorts();

      nodes.stopNode(1);
      assertThatThrownBy(() -> other.bind(address)).isInstanceOf(BindException.class);

      nodes.startNode(1);
      assertThat(nodes.getPort(1)).isEqualTo(port);
    }
  }
}
