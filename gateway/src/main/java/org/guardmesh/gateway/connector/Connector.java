package org.guardmesh.gateway.connector;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.doctor.Doctor;

/**
 * A link between a node and another system or device. Creating one only validates its settings,
 * because {@code guardmesh doctor} creates it too.
 */
public interface Connector {
  /**
   * Starts the connector. It is called on {@code loop}, which no other connector uses.
   *
   * @throws IOException if it cannot run, as when its port is in use
   */
  void start(EventLoop loop, NodeSettings node) throws IOException;

  /** Releases what the end of the event loop does not, such as threads and child processes. */
  default void stop() {}

  /** Runs the checks of {@code guardmesh doctor}, while another process may run the connector. */
  List<Doctor.Finding> examine(NodeSettings node);
}
