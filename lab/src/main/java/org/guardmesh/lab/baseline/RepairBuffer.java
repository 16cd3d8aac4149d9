package org.guardmesh.lab.baseline;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards one multicast stream and repairs it hop by hop.
 *
 * <p>A node requests missing packets from its upstream neighbor after a random delay, and every
 * third time from another neighbor, which may have overheard them. A repair is a broadcast, so it
 * also cancels the requests of other nodes. Frames are forwarded whole and in order, so that one
 * loss does not cause a request at every later hop.
 */
final class RepairBuffer {
  private static final int BUFFERED_PACKET_COUNT = 128;
  private static final int MAX_REQUESTED_COUNT = 16;

  /** A node that joins within this many packets fetches them all, to get the first keyframe. */
  private static final int STARTUP_PACKET_COUNT = 40;

  private static final long KEYFRAME_REQUEST_INTERVAL_US = 700_000;
  private static final int ATTEMPTS_PER_ALTERNATE = 3;
  private static final int ATTEMPTS_PER_BACKOFF_STEP = 4;
  private static final int MAX_SILENCE_REQUEST_COUNT = 4;

  /** A voice gap shows 200 ms after the capture, and playout must start within 400 ms. */
  private static final long VOICE_REPAIR_TIMEOUT_US = 150_000;

  private static final List<Medium> MEDIA = List.of(Medium.RADIO, Medium.LAN);

  private static final class BufferedPacket {
    Packet.StreamData data;
    long nextRadioRepairUs;

    BufferedPacket(Packet.StreamData data) {
      this.data = data;
    }
  }

  private final int stream;
  private final Station station;
  private final ForwardingGroup group;
  private final Routing.Receiver receiver;
  private final TreeMap<Integer, BufferedPacket> packets = new TreeMap<>();
  private final TreeMap<Integer, Long> deadlineUsByMissingSequence = new TreeMap<>();
  private final Timer requestTimer;
  private final Timer silenceTimer;
  private int latestSequence = -1;
  private int upstreamSequence = -1;
  private int releasedSequence = -1;
  private int abandonedSequence = -1;
  private long nextKeyframeRequestUs;
  private int attemptCount;
  private int silenceCount;
  private boolean isVoice;
  private boolean wasReceiver;

  RepairBuffer(int stream, Station station, ForwardingGroup group, Routing.Receiver receiver) {
    this.stream = stream;
    this.station = station;
    this.group = group;
    this.receiver = receiver;
    requestTimer = station.context.createTimer(this::requestMissingPackets);
    silenceTimer = station.context.createTimer(this::requestNextPackets);
  }

  private long getNowUs() {
    return station.context.getNowUs();
  }

  void sendBurst(Packet.Port port, List<byte[]> bodies) {
    int followerCount = bodies.size();
    for (byte[] body : bodies) {
      storePacket(
          new Packet.StreamData(
              stream, ++latestSequence, --followerCount, false, false, port, body));
    }
    releaseFrames();
  }

  /** Continues from where the first child is, so that a change of path loses nothing. */
  void startForwarding(int nextSequence) {
    if (isVoice) {
      return;
    }
    releasedSequence = Math.max(nextSequence - 1, latestSequence - STARTUP_PACKET_COUNT);
    latestSequence = Math.max(latestSequence, releasedSequence);
    wasReceiver = true;
    group.setNextSequence(releasedSequence + 1);
    addMissingRange(releasedSequence + 1, latestSequence);
    releaseFrames();
  }

  void onData(Packet.StreamData data, boolean isFromUpstream) {
    int sequence = data.sequence();
    if (isFromUpstream) {
      upstreamSequence = Math.max(upstreamSequence, sequence + data.followerCount());
    }
    if (group.isSource()
        || sequence <= latestSequence - BUFFERED_PACKET_COUNT
        || packets.containsKey(sequence)) {
      return;
    }
    storePacket(data);
    deadlineUsByMissingSequence.remove(sequence);
    if (!isVoice) {
      deliverData(data);
    }
    if (group.isReceiver()) {
      detectGaps(sequence, sequence + data.followerCount());
      if (isFromUpstream && data.isAfterLoss()) {
        deadlineUsByMissingSequence.headMap(sequence).clear();
        abandonedSequence = sequence - 1;
      }
      silenceCount = 0;
      silenceTimer.scheduleAt(getNowUs() + station.settings.getUs(Setting.RECOVERY_MS));
    }
    wasReceiver = group.isReceiver();
    latestSequence = Math.max(latestSequence, sequence + data.followerCount());
    releaseFrames();
  }

  private BufferedPacket storePacket(Packet.StreamData data) {
    isVoice = data.port() == Packet.Port.VOICE;
    BufferedPacket packet = new BufferedPacket(data);
    packets.put(data.sequence(), packet);
    if (packets.size() > BUFFERED_PACKET_COUNT) {
      packets.pollFirstEntry();
    }
    return packet;
  }

  private void detectGaps(int sequence, int frameEnd) {
    int start = latestSequence + 1;
    if (!wasReceiver) {
      start = sequence < STARTUP_PACKET_COUNT && !isVoice ? 0 : Math.max(start, sequence - 1);
    }
    addMissingRange(start, frameEnd);
  }

  private void addMissingRange(int first, int last) {
    long timeoutUs = station.settings.getUs(Setting.REPAIR_TIMEOUT_MS);
    long deadlineUs =
        getNowUs() + (isVoice ? Math.min(timeoutUs, VOICE_REPAIR_TIMEOUT_US) : timeoutUs);
    for (int missing = Math.max(first, last - 2 * STARTUP_PACKET_COUNT);
        missing <= last;
        missing++) {
      if (!packets.containsKey(missing)) {
        deadlineUsByMissingSequence.putIfAbsent(missing, deadlineUs);
      }
    }
    if (!deadlineUsByMissingSequence.isEmpty() && !requestTimer.isPending()) {
      attemptCount = 0;
      scheduleRequest();
    }
  }

  /** Forwards the frames before the first gap under repair. Voice is also played in that order. */
  private void releaseFrames() {
    while (!deadlineUsByMissingSequence.isEmpty()
        && deadlineUsByMissingSequence.firstEntry().getValue() <= getNowUs()) {
      abandonedSequence = deadlineUsByMissingSequence.pollFirstEntry().getKey();
      if (!isVoice && group.isForwarder()) {
        requestKeyframe();
      }
    }
    if (deadlineUsByMissingSequence.isEmpty()) {
      requestTimer.cancel();
    }
    Integer gap = deadlineUsByMissingSequence.higherKey(releasedSequence);
    for (BufferedPacket packet : packets.tailMap(releasedSequence, false).values()) {
      if (gap != null && packet.data.sequence() + packet.data.followerCount() >= gap) {
        return;
      }
      packet.data =
          packet.data.toForwarded(
              releasedSequence < abandonedSequence && abandonedSequence < packet.data.sequence());
      releasedSequence = packet.data.sequence();
      group.setNextSequence(releasedSequence + 1);
      forwardPacket(packet);
      if (isVoice) {
        deliverData(packet.data);
      }
    }
  }

  private void deliverData(Packet.StreamData data) {
    receiver.onMessage(Packet.getOrigin(stream), data.port(), data.body());
  }

  private void forwardPacket(BufferedPacket packet) {
    for (Medium medium : MEDIA) {
      if (group.isForwarding(medium)) {
        station.counters.increment(BaselineCounter.MULTICAST_FORWARDS);
        transmitPacket(packet, packet.data, medium);
      }
    }
  }

  private void transmitPacket(BufferedPacket packet, Packet.StreamData data, Medium medium) {
    station.broadcastStreamData(medium, data);
    if (medium == Medium.RADIO) {
      packet.nextRadioRepairUs =
          getNowUs()
              + station.settings.getUs(Setting.DATA_JITTER_MS)
              + station.settings.getUs(Setting.REPAIR_MS) / 4;
    }
  }

  private void scheduleRequest() {
    long intervalUs =
        station.settings.getUs(group.isForwarder() ? Setting.REPAIR_MS : Setting.LEAF_REPAIR_MS)
            * (1 + attemptCount / ATTEMPTS_PER_BACKOFF_STEP);
    if (isVoice) {
      intervalUs = Math.min(intervalUs, VOICE_REPAIR_TIMEOUT_US / 3);
    }
    requestTimer.scheduleAt(getNowUs() + intervalUs / 2 + station.drawUs(intervalUs));
  }

  private void requestMissingPackets() {
    releaseFrames();
    if (deadlineUsByMissingSequence.isEmpty() || !group.isReceiver()) {
      return;
    }
    scheduleRequest();
    // An overheard frame may not have reached the upstream neighbor yet, so its request waits.
    int limit = ++attemptCount < ATTEMPTS_PER_ALTERNATE ? upstreamSequence : latestSequence;
    sendRequest(
        attemptCount % ATTEMPTS_PER_ALTERNATE != 0
            ? group.getUpstream()
            : group.drawAlternateLink(),
        deadlineUsByMissingSequence.headMap(limit, true).keySet().stream()
            .mapToInt(Integer::intValue));
  }

  /**
   * A blocked link leaves no gap to detect, so a forwarder asks another neighbor for new packets.
   */
  private void requestNextPackets() {
    if (group.isForwarder() && !isVoice && silenceCount++ < MAX_SILENCE_REQUEST_COUNT) {
      silenceTimer.scheduleAt(getNowUs() + station.settings.getUs(Setting.RECOVERY_MS) / 2);
      sendRequest(
          group.drawAlternateLink(), IntStream.iterate(latestSequence + 1, next -> next + 1));
    }
  }

  private void sendRequest(Neighborhood.@Nullable Link link, IntStream missingSequences) {
    int[] sequences = missingSequences.limit(MAX_REQUESTED_COUNT).toArray();
    if (link != null && sequences.length > 0) {
      station.counters.increment(BaselineCounter.MULTICAST_REPAIR_REQUESTS);
      station.unicastControl(link, new Packet.RepairRequest(stream, sequences));
    }
  }

  void requestKeyframe() {
    if (getNowUs() < nextKeyframeRequestUs) {
      return;
    }
    nextKeyframeRequestUs = getNowUs() + KEYFRAME_REQUEST_INTERVAL_US;
    Neighborhood.Link upstream = group.getUpstream();
    if (group.isSource()) {
      receiver.onMessage(station.deviceId, Packet.Port.KEYFRAME_REQUEST, new byte[0]);
    } else if (upstream != null) {
      station.unicastControl(upstream, new Packet.KeyframeRequest(stream));
    }
  }

  void onRepairRequest(Medium medium, int[] sequences, boolean isFromChild) {
    // Behind a backlog, the requested packet may still be queued, and repairs would feed
    // congestion.
    boolean isRadioIdle =
        isVoice
            || station.context.getHost().getRadioQueueLength(Packet.Port.VIDEO.accessClass) <= 1;
    for (int sequence : sequences) {
      BufferedPacket packet = packets.get(sequence);
      if (packet == null && sequence <= releasedSequence && isFromChild) {
        addMissingRange(sequence, sequence);
      } else if (packet != null
          && (medium == Medium.LAN || (isRadioIdle && getNowUs() >= packet.nextRadioRepairUs))) {
        station.counters.increment(BaselineCounter.MULTICAST_REPAIRS);
        transmitPacket(packet, packet.data.toRepair(), medium);
      }
    }
  }
}
