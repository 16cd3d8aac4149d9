package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** Devices that run only the link layer and routing, and record the notes that they receive. */
final class RoutingNetwork {
  /** Long enough for the backbone and link state of a small network to settle. */
  static final long SETTLE_MS = 10_000;

  /** A payload for floods and packets. */
  record Note(int value) implements Message {
    static final MessageType<Note> TYPE =
        new MessageType<>(31, reader -> new Note(reader.readInt()));

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeInt(value);
    }
  }

  /** One received copy of a flooded note. */
  record Copy(int value, int senderId, Medium medium, int senderCost) {}

  /** One device and what it received, over all of its boots. */
  static final class Node {
    final TestDevice device;
    final List<Integer> floodedValues = new ArrayList<>();
    final List<Copy> copies = new ArrayList<>();
    final List<Integer> routedValues = new ArrayList<>();
    boolean isNoteKnown = true;
    NodeContext context;
    RoutingService routing;

    Node(TestDevice device) {
      this.device = device;
    }

    void boot() {
      TestDevice.LinkStack stack = device.bootLinkStack();
      context = stack.context();
      routing = new RoutingService(context, stack.link(), TestNetwork.createSilentListener());
      if (isNoteKnown) {
        routing.getFlooder().register(Note.TYPE, this::onFlood);
        routing
            .getRouter()
            .register(Note.TYPE, (origin, note, hops) -> routedValues.add(note.value()));
      }
    }

    int getId() {
      return device.getMember().id();
    }

    void flood(int value) {
      routing.getFlooder().flood(TrafficClass.SIGNAL, new Note(value), Flooder.UNLIMITED_HOPS);
    }

    void send(int destination, int value) {
      routing.getRouter().send(destination, TrafficClass.BULK, new Note(value));
    }

    List<Integer> listDestinations() {
      return routing.listRoutes().stream().map(Route::destination).toList();
    }

    long getCounter(RoutingCounter counter) {
      return context.getCounters(RoutingCounter.class).get(counter);
    }

    private void onFlood(int origin, Note note, Neighbor sender, int cost, boolean isFirstCopy) {
      copies.add(new Copy(note.value(), sender.getId(), sender.getMedium(), cost));
      if (isFirstCopy) {
        floodedValues.add(note.value());
      }
    }
  }

  final TestNetwork links = new TestNetwork(1);
  final List<Node> nodes = new ArrayList<>();

  /** Adds a device whose ID is the next one from 1. */
  Node addNode(Role role, Medium... media) {
    Node node = new Node(links.addDevice(nodes.size() + 1, role, media));
    nodes.add(node);
    return node;
  }

  /** Adds guards in rows. Each hears the up to eight around it over {@code link}. */
  void addGrid(int columnCount, int rowCount, TestNetwork.Link link) {
    int firstIndex = nodes.size();
    for (int index = 0; index < columnCount * rowCount; index++) {
      Node node = addNode(Role.GUARD, Medium.RADIO);
      for (int other = 0; other < index; other++) {
        if (Math.abs(index % columnCount - other % columnCount) <= 1
            && index / columnCount - other / columnCount <= 1) {
          links.connect(Medium.RADIO, node.device, nodes.get(firstIndex + other).device, link);
        }
      }
    }
  }

  void addChain(int count) {
    addGrid(count, 1, TestNetwork.Link.CLEAN);
  }

  Node getNode(int deviceId) {
    return nodes.get(deviceId - 1);
  }

  /** Sets both directions of a radio link; null removes it. */
  void setLink(int firstId, int secondId, TestNetwork.Link link) {
    links.connect(Medium.RADIO, getNode(firstId).device, getNode(secondId).device, link);
  }

  void bootAndSettle() {
    nodes.forEach(Node::boot);
    runForMs(SETTLE_MS);
  }

  void runForMs(long durationMs) {
    links.runForMs(durationMs);
  }

  long sumCounter(RoutingCounter counter) {
    return nodes.stream().mapToLong(node -> node.getCounter(counter)).sum();
  }
}
