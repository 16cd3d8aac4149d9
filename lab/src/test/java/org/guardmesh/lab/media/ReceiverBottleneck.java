package org.guardmesh.lab.media;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.WeakHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;

/**
 * Creates nodes that receive at a limited rate, through a tail-drop queue for each access class, in
 * strict priority. The limit adds no busy time, and hardly delays beacons.
 */
final class ReceiverBottleneck implements Protocol.Factory {
  private static final int HEADER_BYTES = 42;

  private record Arrival(long address, Datagram datagram) {}

  private final Map<byte[], AccessClass> accessClasses =
      Collections.synchronizedMap(new WeakHashMap<>());
  private final int queueCapacity;
  private final IntPredicate isLimited;
  private int rateKbps = Integer.MAX_VALUE;

  ReceiverBottleneck(int queueCapacity) {
    this(queueCapacity, deviceId -> true);
  }

  ReceiverBottleneck(int queueCapacity, IntPredicate isLimited) {
    this.isLimited = isLimited;
    this.queueCapacity = queueCapacity;
  }

  void setRateKbps(int rateKbps) {
    this.rateKbps = rateKbps;
  }

  @Override
  public Protocol create(
      NodeConfig config,
      Credentials credentials,
      Host host,
      Storage storage,
      ClientListener listener,
      byte[] entropy) {
    Object recordingHost =
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("send")) {
                accessClasses.put((byte[]) arguments[3], (AccessClass) arguments[2]);
              }
              return method.invoke(host, arguments);
            });
    Protocol node =
        new MeshNode(config, credentials, (Host) recordingHost, storage, listener, entropy);
    return isLimited.test(config.deviceId()) ? new LimitedNode(node, host) : node;
  }

  private final class LimitedNode extends ForwardingProtocol {
    private final Host host;
    private final List<Queue<Arrival>> queues =
        Stream.<Queue<Arrival>>generate(ArrayDeque::new)
            .limit(AccessClass.values().length)
            .toList();
    private long idleUs;

    LimitedNode(Protocol node, Host host) {
      super(node);
      this.host = host;
    }

    @Override
    public void onDatagram(Medium medium, long address, Datagram datagram, int signalDbm) {
      if (medium != Medium.RADIO) {
        super.onDatagram(medium, address, datagram, signalDbm);
        return;
      }
      Queue<Arrival> queue =
          queues.get(Objects.requireNonNull(accessClasses.get(datagram.getBytes())).ordinal());
      if (queue.size() < queueCapacity) {
        queue.add(new Arrival(address, datagram));
      }
    }

    @Override
    public long poll() {
      long nowUs = host.getTimeUs();
      for (Queue<Arrival> queue : queues) {
        while (idleUs <= nowUs && !queue.isEmpty()) {
          Arrival arrival = queue.remove();
          idleUs =
              nowUs + 8_000L * (arrival.datagram().getBytes().length + HEADER_BYTES) / rateKbps;
          super.onDatagram(
              Medium.RADIO, arrival.address(), arrival.datagram(), Host.SIGNAL_UNAVAILABLE);
        }
      }
      return Math.min(
          super.poll(), queues.stream().allMatch(Queue::isEmpty) ? Timer.NEVER : idleUs);
    }
  }
}
