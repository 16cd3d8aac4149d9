package org.guardmesh.system.cost;

import java.io.Serializable;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeConfig;

/** The inputs of one simulated boot. Times are on the device's clock, and count from the boot. */
@SuppressWarnings("serial") // A stored trace fits only the build that recorded it.
final class DeviceTrace implements Serializable {
  /** A received datagram, with the interface signals at its arrival. */
  record Arrival(
      long timeUs,
      Medium medium,
      int sender,
      byte[] bytes,
      int signalDbm,
      long radioBusyUs,
      boolean isUplinkAttached)
      implements Serializable {}

  final int deviceId;
  final Set<Medium> media;
  final List<Long> relayIds;
  final byte[] credentials;
  final byte[] entropy;
  final long bootClockUs;
  final long bootWallTimeMs;
  final List<Arrival> arrivals = new ArrayList<>();
  final List<Long> watchTimesUs = new ArrayList<>();

  /** The scenario's time 0. */
  long scenarioStartUs;

  long sentDatagramCount;
  long shownFrameCount;

  DeviceTrace(NodeConfig config, Credentials credentials, Host host, byte[] entropy) {
    deviceId = config.deviceId();
    media = Set.copyOf(config.media());
    relayIds = List.copyOf(config.relayAddresses());
    this.credentials = credentials.encode();
    this.entropy = entropy.clone();
    bootClockUs = host.getTimeUs();
    bootWallTimeMs = host.getWallTimeMs();
  }

  /** Returns a proxy of {@code node} that adds each received datagram to {@link #arrivals}. */
  Protocol recordArrivals(Protocol node, Host host) {
    return (Protocol)
        Proxy.newProxyInstance(
            Protocol.class.getClassLoader(),
            new Class<?>[] {Protocol.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("onDatagram")) {
                arrivals.add(
                    new Arrival(
                        host.getTimeUs() - bootClockUs,
                        (Medium) arguments[0],
                        Math.toIntExact((Long) arguments[1]),
                        ((Datagram) arguments[2]).getBytes(),
                        (Integer) arguments[3],
                        host.getRadioBusyUs(),
                        host.isUplinkAttached()));
              }
              return method.invoke(node, arguments);
            });
  }
}
