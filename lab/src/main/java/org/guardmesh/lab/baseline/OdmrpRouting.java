package org.guardmesh.lab.baseline;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.guardmesh.core.platform.Medium;

/**
 * The On-Demand Multicast Routing Protocol (Lee, Su and Gerla), with hop-by-hop repair. Each camera
 * and each talk is one stream, with a {@link ForwardingGroup} and a {@link RepairBuffer}.
 */
final class OdmrpRouting implements Routing.Multicast {
  private static final long STREAM_TIMEOUT_US = 10_000_000;

  private record Stream(ForwardingGroup group, RepairBuffer buffer) {}

  private final Station station;
  private final Neighborhood neighborhood;
  private final Map<Integer, Stream> streamsById = new LinkedHashMap<>();
  private final Map<String, Stream> ownStreamsByGroup = new HashMap<>();
  private final List<Predicate<String>> memberships = new ArrayList<>();
  private Receiver receiver = (origin, port, body) -> {};
  private int nextStreamNumber;

  OdmrpRouting(Station station) {
    this.station = station;
    neighborhood = new Neighborhood(station, this::removeSilentStreams);
    nextStreamNumber = station.context.getRandom().nextInt(1 << 16);
  }

  private void removeSilentStreams() {
    long expiryUs = station.context.getNowUs() - STREAM_TIMEOUT_US;
    streamsById.values().removeIf(stream -> stream.group().isSilentSince(expiryUs));
  }

  private Stream getStream(int id) {
    return streamsById.computeIfAbsent(
        id,
        unused -> {
          ForwardingGroup group = new ForwardingGroup(id, station, neighborhood, this::isMember);
          return new Stream(group, new RepairBuffer(id, station, group, receiver));
        });
  }

  private boolean isMember(String groupName) {
    return memberships.stream().anyMatch(membership -> membership.test(groupName));
  }

  @Override
  public void onSignal(int sender, int signalDbm) {
    neighborhood.onSignal(sender, signalDbm);
  }

  @Override
  public void onControl(int sender, Medium medium, long address, Packet.Part part) {
    if (part instanceof Packet.StreamData data) {
      Stream stream = getStream(data.stream());
      if (!data.isRepair()) {
        stream.group().onData(sender);
      }
      stream.buffer().onData(data, stream.group().isUpstream(sender));
    } else if (part instanceof Packet.JoinQuery query) {
      getStream(query.stream()).group().onQuery(sender, query, isRelayFor(sender));
    } else if (part instanceof Packet.JoinReply reply) {
      Stream stream = getStream(reply.stream());
      ForwardingGroup group = stream.group();
      if (reply.isJoining()) {
        boolean wasForwarder = group.isForwarder();
        group.addChild(sender, medium);
        if (!wasForwarder) {
          stream.buffer().startForwarding(reply.nextSequence());
        }
      } else {
        group.removeChild(sender);
      }
    } else if (part instanceof Packet.RepairRequest request) {
      Stream stream = getStream(request.stream());
      stream
          .buffer()
          .onRepairRequest(medium, request.missingSequences(), stream.group().isChild(sender));
    } else if (part instanceof Packet.KeyframeRequest request) {
      getStream(request.stream()).buffer().requestKeyframe();
    } else {
      neighborhood.onHello(sender, medium, address, (Packet.Hello) part);
    }
  }

  @Override
  public boolean isRelayFor(int sender) {
    return station.settings.get(Setting.MPR_COVERAGE) == 0 || neighborhood.isSelectedBy(sender);
  }

  @Override
  public void setReceiver(Receiver receiver) {
    this.receiver = receiver;
  }

  @Override
  public void addMembership(Predicate<String> isMemberOfGroup) {
    memberships.add(isMemberOfGroup);
  }

  @Override
  public void refreshMemberships() {
    streamsById.values().forEach(stream -> stream.group().refreshMembership());
  }

  @Override
  public void openStream(String groupName) {
    if (!ownStreamsByGroup.containsKey(groupName)) {
      Stream stream = getStream(station.deviceId << 16 | (nextStreamNumber++ & 0xffff));
      ownStreamsByGroup.put(groupName, stream);
      stream.group().startQueries(groupName);
    }
  }

  @Override
  public void sendBurst(String groupName, Packet.Port port, List<byte[]> bodies) {
    openStream(groupName);
    Objects.requireNonNull(ownStreamsByGroup.get(groupName)).buffer().sendBurst(port, bodies);
  }

  @Override
  public void closeStream(String groupName) {
    Stream stream = ownStreamsByGroup.remove(groupName);
    if (stream != null) {
      stream.group().stopQueries();
    }
  }
}
