package org.guardmesh.node.net;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.node.config.InterfaceSettings;
import org.guardmesh.node.loop.DatagramReceiver;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.NodeCounter;
import org.guardmesh.node.wifi.BeaconBatcher;
import org.guardmesh.node.wifi.DriverSampler;
import org.guardmesh.node.wifi.InjectionSocket;
import org.guardmesh.node.wifi.WifiDevice;
import org.jspecify.annotations.Nullable;

/**
 * The link of one medium, which follows the state, address and mode of its interface. A radio in
 * monitor mode uses injection, and every other interface uses UDP.
 */
final class ManagedInterface {
  /** What a link depends on. A monitor interface has no {@code bindings}. */
  private record Configuration(@Nullable WifiDevice device, List<InterfaceBinding> bindings) {}

  private final Medium medium;
  private final @Nullable String name;
  private final InterfaceSettings settings;
  private final EventLoop loop;
  private final LongSupplier clockUs;
  private final @Nullable BeaconBatcher batcher;
  private final Network.Receiver receiver;
  private final Counters<NodeCounter> counters;
  private @Nullable Configuration configuration;
  private @Nullable Link link;
  private int lastSignalDbm = Host.SIGNAL_UNAVAILABLE;
  private String loggedState = "";

  ManagedInterface(
      Medium medium,
      InterfaceSettings settings,
      EventLoop loop,
      LongSupplier clockUs,
      @Nullable BeaconBatcher batcher,
      Network.Receiver receiver,
      Counters<NodeCounter> counters) {
    this.medium = medium;
    name = settings.findInterfaceName(medium);
    this.settings = settings;
    this.loop = loop;
    this.clockUs = clockUs;
    this.batcher = batcher;
    this.receiver = receiver;
    this.counters = counters;
  }

  /** Returns the open link, or null while the interface is unavailable. */
  @Nullable Link getLink() {
    return link;
  }

  Network.InterfaceState getState() {
    return new Network.InterfaceState(
        medium,
        Objects.requireNonNullElse(name, "any"),
        link == null ? null : link.getAddress(),
        link == null ? List.of() : link.listBindErrors());
  }

  int getLastSignalDbm() {
    return lastSignalDbm;
  }

  /** Opens, closes or replaces the link if the interface has changed since the last call. */
  void refresh() {
    try {
      Configuration current = readConfiguration();
      if (link != null && !current.equals(configuration)) {
        closeLink();
        // A closed socket keeps its port until the next pass of the selector.
        loop.schedule(1, () -> loop.schedule(1, this::refresh));
      } else if (link == null) {
        link = openLink(current);
        configuration = current;
        logOpenState(link);
      } else {
        link.openMissingSockets();
        logOpenState(link);
      }
    } catch (IOException exception) {
      closeLink();
      logState("unavailable: " + exception.getMessage(), Log::warn);
    }
  }

  private Configuration readConfiguration() throws IOException {
    if (name == null) {
      List<InterfaceBinding> bindings = new ArrayList<>(List.of(InterfaceBinding.createWildcard()));
      if (settings.uplinkPort() != 0) {
        bindings.addAll(InterfaceBinding.listLocalBindings());
      }
      return new Configuration(null, bindings);
    }
    WifiDevice device = medium == Medium.RADIO ? WifiDevice.find(name) : null;
    boolean isMonitor = device != null && device.isMonitor();
    return new Configuration(device, isMonitor ? List.of() : listUsableBindings(name));
  }

  /**
   * Omits a further subnet that is the other interface's oldest, or that is link-local and on both
   * the radio and the LAN. A socket cannot tell on which interface a broadcast to such a subnet
   * arrived.
   */
  private List<InterfaceBinding> listUsableBindings(String interfaceName) throws IOException {
    List<InterfaceBinding> bindings = InterfaceBinding.lookUp(interfaceName, medium);
    String otherName = settings.findInterfaceName(medium == Medium.LAN ? Medium.RADIO : Medium.LAN);
    if (medium == Medium.UPLINK || otherName == null || bindings.size() == 1) {
      return bindings;
    }
    List<Integer> otherHosts = InterfaceBinding.listBroadcastHosts(otherName);
    List<InterfaceBinding> usableBindings = new ArrayList<>(bindings);
    usableBindings
        .subList(1, bindings.size())
        .removeIf(
            binding -> {
              int otherIndex = otherHosts.indexOf(binding.getBroadcastHost());
              return otherIndex == 0 || (otherIndex > 0 && binding.address().isLinkLocalAddress());
            });
    return usableBindings;
  }

  private Link openLink(Configuration current) throws IOException {
    WifiDevice device = current.device();
    if (current.bindings().isEmpty()) {
      Objects.requireNonNull(device);
      InjectionSocket socket =
          new InjectionSocket(
              loop,
              device,
              settings.broadcastMbps(),
              Objects.requireNonNull(batcher),
              this::onDatagram,
              counters);
      return new InjectionLink(device, socket, DriverSampler.start(device));
    }
    if (medium == Medium.UPLINK) {
      return new UplinkLink(
          loop, current.bindings(), settings.uplinkPort(), this::onDatagram, clockUs, counters);
    }
    return current.bindings().size() == 1
        ? openSubnet(device, current.bindings().get(0), this::onDatagram)
        : new MultiSubnetLink(
            current.bindings(),
            (binding, subnetReceiver) -> openSubnet(device, binding, subnetReceiver),
            this::onDatagram,
            clockUs);
  }

  private UdpLink openSubnet(
      @Nullable WifiDevice device, InterfaceBinding binding, DatagramReceiver subnetReceiver)
      throws IOException {
    UdpLink udpLink =
        new UdpLink(loop, medium, binding, settings.meshPort(), subnetReceiver, counters);
    if (batcher != null) {
      udpLink.startBatching(batcher);
    }
    if (device != null) {
      udpLink.startSignals(device);
    }
    if (medium == Medium.LAN) {
      udpLink.startFraming(new LanFramer(clockUs));
    }
    return udpLink;
  }

  private void closeLink() {
    if (link != null) {
      link.close();
    }
    link = null;
    configuration = null;
    lastSignalDbm = Host.SIGNAL_UNAVAILABLE;
  }

  private void logOpenState(Link openLink) {
    String state = "up at " + openLink.getAddress();
    List<String> errors = openLink.listBindErrors();
    if (errors.isEmpty()) {
      logState(state, Log::info);
    } else {
      logState(state + "; " + String.join("; ", errors) + "; retrying every second", Log::warn);
    }
  }

  private void logState(String state, Consumer<String> logger) {
    if (!state.equals(loggedState)) {
      loggedState = state;
      counters.increment(NodeCounter.INTERFACE_CHANGES);
      logger.accept(medium.name().toLowerCase(Locale.ROOT) + " interface " + state);
    }
  }

  private void onDatagram(long sender, byte[] bytes, int signalDbm) {
    lastSignalDbm = signalDbm;
    receiver.onDatagram(medium, sender, new Datagram(bytes), signalDbm);
  }

  void send(long address, AccessClass accessClass, byte[] bytes) {
    try {
      if (link == null) {
        counters.increment(NodeCounter.SEND_DROPPED_INTERFACE_DOWN);
      } else if (!link.send(address, accessClass, bytes)) {
        counters.increment(NodeCounter.SEND_DROPPED_BUFFER_FULL);
      }
    } catch (IOException exception) {
      counters.increment(NodeCounter.SEND_DROPPED_ERROR);
    }
  }
}
