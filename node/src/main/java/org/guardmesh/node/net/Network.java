package org.guardmesh.node.net;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;
import org.jspecify.annotations.Nullable;

/** A {@link Host} of the node process: real interfaces and clocks, or the emulator's. */
public interface Network extends Host {
  /** Handles a received datagram; see {@link Protocol#onDatagram}. */
  interface Receiver {
    void onDatagram(Medium medium, long address, Datagram datagram, int signalDbm);
  }

  /**
   * The state of one interface.
   *
   * @param address null while the interface is down
   * @param bindErrors a message for each further address that is not bound although it is up
   */
  record InterfaceState(
      Medium medium, String name, @Nullable String address, List<String> bindErrors) {
    public InterfaceState(Medium medium, String name, @Nullable String address) {
      this(medium, name, address, List.of());
    }
  }

  /** Transmits what {@link #send} has batched. The driver calls it after each poll. */
  default void flush() {}

  Set<Medium> getMedia();

  List<Long> getRelayAddresses();

  List<InterfaceState> getInterfaceStates();

  /** Returns the configuration of the enrolled device on these interfaces. */
  default NodeConfig createNodeConfig(Credentials credentials) {
    Member member = credentials.getMember();
    return new NodeConfig(
        member.id(),
        member.name(),
        member.role(),
        member.talkgroups(),
        member.post(),
        getMedia(),
        getRelayAddresses());
  }

  @Override
  default int getRadioQueueLength(AccessClass accessClass) {
    return UNAVAILABLE;
  }

  @Override
  default long getRadioBusyUs() {
    return UNAVAILABLE;
  }

  /** Returns the received power of the latest radio frame, or {@link #SIGNAL_UNAVAILABLE}. */
  default int getLastSignalDbm() {
    return SIGNAL_UNAVAILABLE;
  }

  /** Opens the sockets. They stay open until {@code loop} closes. */
  void start(EventLoop loop, Receiver receiver, Counters<NodeCounter> counters) throws IOException;
}
