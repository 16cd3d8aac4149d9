package org.guardmesh.core.routing;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Anti-entropy for the areas' records, after a restart, a partition or a lost flood. Members'
 * beacons carry a digest. A node whose own differs twice sends its versions, and gets the newer
 * records.
 */
final class AreaRepair implements LinkLayer.BeaconSource {
  private static final long DIGEST_INTERVAL_US = 2_000_000;

  /** A flood in flight explains a difference for this long. */
  private static final long MIN_DIFFERENCE_US = 1_000_000;

  private static final long REQUEST_INTERVAL_US = 3_000_000;
  private static final long MESSAGE_LIFETIME_US = 1_000_000;
  private static final int RECORDS_PER_SECOND = 8;
  private static final int RECORD_BURST = 48;

  /** A weaker link would lose most of an answer. */
  private static final int MAX_LINK_COST = 8 * Neighbor.UNIT_COST;

  /** A hash of the landmarks and sequence numbers of the sender's records. */
  private record Digest(int hash) implements Message {
    static final MessageType<Digest> TYPE =
        new MessageType<>(125, reader -> new Digest(reader.readU16()));

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU16(hash);
    }
  }

  /** All versions that the sender has of the landmarks {@code firstId} to {@code lastId}. */
  private record Request(int firstId, int lastId, Map<Integer, Integer> sequencesByLandmark)
      implements Message {
    static final MessageType<Request> TYPE = new MessageType<>(126, Request::decode);
    static final int MAX_VERSIONS = 300;

    boolean lacks(AreaRecord record) {
      Integer sequence = sequencesByLandmark.get(record.landmarkId());
      return sequence == null
          ? record.landmarkId() >= firstId && record.landmarkId() <= lastId
          : LinkStateRecord.isNewer(record.sequence(), sequence);
    }

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU16(firstId);
      writer.writeU16(lastId);
      sequencesByLandmark.forEach(
          (landmarkId, sequence) -> {
            writer.writeU16(landmarkId);
            writer.writeU16(sequence);
          });
    }

    private static Request decode(WireReader reader) {
      Request request = new Request(reader.readU16(), reader.readU16(), new TreeMap<>());
      while (reader.getRemaining() > 0) {
        request.sequencesByLandmark.put(reader.readU16(), reader.readU16());
      }
      return request;
    }
  }

  private final NodeContext context;
  private final LinkLayer link;
  private final Backbone backbone;
  private final AreaTable areas;
  private final TokenBucket budget = new TokenBucket(RECORDS_PER_SECOND, RECORD_BURST);
  private final Map<Medium, Long> digestUsByMedium = new EnumMap<>(Medium.class);

  /** The records that were sent within {@link #MESSAGE_LIFETIME_US}, which serve later requests. */
  private final Map<Integer, Long> sentUsByLandmark = new HashMap<>();

  private boolean isDifferent;
  private long nextComparisonUs = Timer.DISTANT_PAST_US;

  AreaRepair(NodeContext context, LinkLayer link, Backbone backbone, AreaTable areas) {
    this.context = context;
    this.link = link;
    this.backbone = backbone;
    this.areas = areas;
    link.register(Digest.TYPE, this::onDigest);
    link.register(Request.TYPE, this::onRequest);
  }

  @Override
  public void appendTo(Medium medium, List<Message> beacon) {
    long nowUs = context.getNowUs();
    if (!areas.isEmpty()
        && backbone.isBackbone()
        && nowUs - digestUsByMedium.getOrDefault(medium, Timer.DISTANT_PAST_US)
            >= DIGEST_INTERVAL_US) {
      digestUsByMedium.put(medium, nowUs);
      beacon.add(new Digest(computeHash()));
    }
  }

  private int computeHash() {
    int hash = 0;
    for (AreaRecord record : areas.listTransferableRecords()) {
      hash = (hash + (record.landmarkId() << Character.SIZE | record.sequence())) * 0x9e3779b9;
    }
    return hash >>> Character.SIZE;
  }

  private void onDigest(Neighbor sender, Digest digest) {
    long nowUs = context.getNowUs();
    if (nowUs < nextComparisonUs || sender.getStableCost() > MAX_LINK_COST) {
      return;
    }
    nextComparisonUs = nowUs + MIN_DIFFERENCE_US;
    boolean wasDifferent = isDifferent;
    isDifferent = digest.hash() != computeHash();
    if (isDifferent && (wasDifferent || areas.isEmpty())) {
      isDifferent = false;
      nextComparisonUs = nowUs + REQUEST_INTERVAL_US;
      link.unicast(sender, TrafficClass.CONTROL, createRequest(), nowUs + MESSAGE_LIFETIME_US);
    }
  }

  /** Of too many versions for one datagram, a request has a random range. */
  private Request createRequest() {
    List<AreaRecord> records = areas.listRecords();
    int pageCount = 1 + Math.max(0, records.size() - 1) / Request.MAX_VERSIONS;
    int from = context.getRandom().nextInt(pageCount) * Request.MAX_VERSIONS;
    int to = Math.min(records.size(), from + Request.MAX_VERSIONS);
    Map<Integer, Integer> versions = new TreeMap<>();
    records
        .subList(from, to)
        .forEach(record -> versions.put(record.landmarkId(), record.sequence()));
    return new Request(
        from == 0 ? 0 : records.get(from).landmarkId(),
        to == records.size() ? LinkStateRecord.MAX_ID : records.get(to).landmarkId() - 1,
        versions);
  }

  /**
   * The answer is a broadcast, because the neighbors of a restarted node have often restarted too.
   */
  private void onRequest(Neighbor sender, Request request) {
    long nowUs = context.getNowUs();
    sentUsByLandmark.values().removeIf(sentUs -> nowUs - sentUs >= MESSAGE_LIFETIME_US);
    for (AreaRecord record : areas.listTransferableRecords()) {
      if (request.lacks(record)
          && !sentUsByLandmark.containsKey(record.landmarkId())
          && budget.tryTake(1, nowUs)) {
        sentUsByLandmark.put(record.landmarkId(), nowUs);
        context.getCounters(RoutingCounter.class).increment(RoutingCounter.AREA_RECORDS_REPAIRED);
        link.broadcast(
            sender.getMedium(), TrafficClass.CONTROL, record, nowUs + MESSAGE_LIFETIME_US);
      }
    }
  }
}
