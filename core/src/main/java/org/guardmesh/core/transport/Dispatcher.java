package org.guardmesh.core.transport;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.routing.Flooder;

/** Passes each received media message to the parts of the stream that it concerns. */
final class Dispatcher {
  /** An uplink reorders the symbols of a burst by about this much. */
  private static final long UPLINK_BURST_US = 25_000;

  /** The usual time from the end of a custodian's burst to the start of its successor's. */
  private static final long HANDOVER_US = 1_500;

  private final Transport transport;
  private final ChannelAccess channel;
  private final int deviceId;

  Dispatcher(Transport transport) {
    this.transport = transport;
    channel = transport.channel;
    deviceId = transport.context.getDeviceId();
  }

  void register(LinkLayer link, Flooder flooder) {
    // A replayed symbol is harmless: it is either a duplicate or past its deadline.
    link.registerReplaySafe(Symbol.TYPE, this::onSymbol);
    link.register(Status.TYPE, this::onStatus);
    link.register(Join.TYPE, this::onJoin);
    link.register(RepairRequest.TYPE, this::onRepairRequest);
    link.register(Solicit.TYPE, this::onSolicit);
    link.register(Handoff.TYPE, this::onHandoff);
    flooder.register(
        Announcement.TYPE,
        (origin, copy, sender, senderCost, isFirstCopy) ->
            onAnnouncement(origin, copy, sender, senderCost));
  }

  private void onAnnouncement(int origin, Announcement copy, Neighbor sender, int senderCost) {
    Stream stream =
        origin == StreamId.getSource(copy.stream()) ? transport.findOrAdd(copy.stream()) : null;
    if (stream == null || stream.isSource) {
      return;
    }
    long nowUs = transport.getNowUs();
    if (!stream.isVoice && senderCost < 2 * Neighbor.UNIT_COST) {
      channel.onRival(nowUs);
    }
    stream.upstreams.onFloodCopy(
        stream.findOrAddUpstream(sender, nowUs), copy.version(), senderCost);
    boolean isNew = stream.mergeAnnouncement(copy, nowUs);
    stream.subscription.refresh(stream.getJoinSpreadUs());
    if (isNew) {
      transport.reportUpdate(stream);
    }
  }

  private void onSymbol(Neighbor sender, Symbol symbol) {
    long id = symbol.advert.stream();
    Stream stream = sender.isVerified() ? transport.findOrAdd(id) : transport.find(id);
    if (stream == null) {
      return;
    }
    long nowUs = transport.getNowUs();
    long burstEndUs = observeBurst(stream, sender.getMedium(), symbol, nowUs);
    long captureUs = stream.clock.boundCaptureUs(sender, symbol, nowUs);
    if (captureUs < nowUs - stream.getMaxAgeUs() || captureUs > nowUs) {
      transport.counters.increment(MediaCounter.MEDIA_DROPPED_STALE);
      return;
    }
    Chunk chunk = stream.findOrAddChunk(symbol.header.layer(), symbol.header.sequence(), nowUs);
    if (chunk == null) {
      return;
    }
    boolean wasEmpty = stream.getKnownSequence() < 0;
    if (stream.getLabel().isEmpty()) {
      stream.setLabel(symbol.label);
    }
    chunk.isOnLan |= sender.getMedium() == Medium.LAN;
    if (sender.isVerified()) {
      onAdvert(stream, sender, symbol.advert, nowUs).sentDataUs = nowUs;
      if (!stream.isVoice && chunk.layer == 0 && sender.getMedium() == Medium.RADIO) {
        transport.bottleneck.onBaseSymbol(sender);
      }
      if (symbol.custody != null) {
        stream.push.onCustody(sender, chunk, symbol.custody, burstEndUs, nowUs);
      }
    }
    if (!chunk.isComplete()) {
      chunk.addSymbol(sender, symbol, captureUs);
      chunk.expiryUs = chunk.getCaptureUs() + stream.getMaxAgeUs();
      if (chunk.isComplete()) {
        stream.onComplete(chunk, nowUs);
      } else {
        stream.repairer.onSymbol(chunk, burstEndUs, nowUs);
      }
    }
    if (wasEmpty && stream.getKnownSequence() >= 0) {
      transport.reportUpdate(stream);
    }
  }

  /** Records what a symbol reveals about the channel, and returns when its burst ends. */
  private long observeBurst(Stream stream, Medium medium, Symbol symbol, long nowUs) {
    if (medium != Medium.RADIO) {
      return medium == Medium.UPLINK
          ? nowUs + UPLINK_BURST_US
          : nowUs + symbol.remaining * ChunkHeader.FULL_SYMBOL_US;
    }
    ChunkHeader header = symbol.header;
    long endUs = channel.estimateBurstEndUs(header, symbol.remaining, nowUs);
    if (stream.isVoice) {
      return endUs;
    }
    stream.forwarder.addAirtime(header.getSymbolAirtimeUs());
    if (!stream.isSource) {
      channel.onRival(nowUs);
    }
    if (symbol.remaining > 0) {
      channel.onBurst(endUs);
    }
    Custody custody = symbol.custody;
    if (custody != null && header.layer() == 0 && symbol.remaining == 0) {
      transport.transit.add(stream.id, nowUs);
    }
    if (custody != null && custody.cost() < transport.gradient.getCost(custody.route())) {
      // The next custodian is hidden from this node, but not from this node's candidates.
      channel.onPushAhead(endUs + HANDOVER_US + header.getBurstAirtimeUs());
    }
    return endUs;
  }

  private Upstream onAdvert(Stream stream, Neighbor sender, Advert advert, long nowUs) {
    Upstream entry = stream.findOrAddUpstream(sender, nowUs);
    entry.onAdvert(advert, nowUs);
    entry.setChild(advert.parent() == deviceId, nowUs);
    if (!stream.isSource) {
      stream.mergeAdvert(advert, nowUs);
      if (stream.isActive(nowUs)) {
        stream.repairer.scan(nowUs);
        stream.subscription.onAdvert(entry, advert, nowUs);
      }
    }
    return entry;
  }

  private void onStatus(Neighbor sender, Status status) {
    Stream stream = transport.find(status.advert().stream());
    if (stream != null) {
      long nowUs = transport.getNowUs();
      onAdvert(stream, sender, status.advert(), nowUs);
      stream.responder.onStatusOverheard(status.advert());
      stream.repairer.onStatus(status.advert(), nowUs);
    }
  }

  private void onJoin(Neighbor sender, Join join) {
    Stream stream = transport.find(join.stream());
    if (stream == null) {
      return;
    }
    long nowUs = transport.getNowUs();
    if (join.layer() == Join.LEAVE) {
      if (join.parent() == deviceId) {
        stream.leases.shorten(Outlet.toward(sender), nowUs);
      }
      return;
    }
    if (join.parent() != deviceId) {
      stream.subscription.onJoinOverheard(sender, join, nowUs);
      return;
    }
    stream.repeatSuspension(nowUs);
    boolean wasActive = stream.isActive(nowUs);
    stream.leases.renew(
        Outlet.toward(sender),
        Math.min(join.layer(), stream.getMaxLayer()),
        nowUs,
        transport.context.getRandom());
    if (!stream.isSource) {
      stream.repairer.require(join.fromSequence(), wasActive);
      stream.subscription.onChildJoined(sender, nowUs);
    }
    stream.responder.onJoin(sender, nowUs);
  }

  private void onRepairRequest(Neighbor sender, RepairRequest request) {
    long nowUs = transport.getNowUs();
    Stream stream = transport.find(request.stream());
    if (request.holder() != deviceId) {
      if (sender.getMedium() == Medium.RADIO && !StreamId.isVoice(request.stream())) {
        // The request doubles as a clear-to-send: the holder may be hidden from this node.
        channel.onBurst(nowUs + 300 + request.count() * ChunkHeader.FULL_SYMBOL_US);
      }
      if (stream != null) {
        stream.repairer.onRequestOverheard(sender, request, nowUs);
      }
    } else if (stream != null && request.count() > 0) {
      Chunk chunk = stream.findComplete(request.layer(), request.sequence());
      if (chunk != null) {
        stream.transmitter.repair(chunk, Outlet.toward(sender), request.count(), nowUs);
      }
    }
  }

  private void onSolicit(Neighbor sender, Solicit solicit) {
    Stream stream = transport.find(solicit.stream());
    if (stream != null) {
      long nowUs = transport.getNowUs();
      stream.repeatSuspension(nowUs);
      stream.responder.onSolicit(sender, solicit, nowUs);
      stream.repairer.onSolicitOverheard(nowUs);
      stream.subscription.onSolicitOverheard(solicit, nowUs);
    }
  }

  private void onHandoff(Neighbor sender, Handoff handoff) {
    boolean isOffer = handoff.custody().getRank(deviceId) >= 0;
    Stream stream =
        isOffer ? transport.findOrAdd(handoff.stream()) : transport.find(handoff.stream());
    if (stream == null) {
      return;
    }
    long nowUs = transport.getNowUs();
    Chunk chunk =
        isOffer
            ? stream.findOrAddChunk(handoff.layer(), handoff.sequence(), nowUs)
            : stream.window.find(handoff.layer(), handoff.sequence());
    if (chunk != null) {
      stream.push.onCustody(sender, chunk, handoff.custody(), nowUs, nowUs);
      if (isOffer && !chunk.isComplete()) {
        stream.findOrAddUpstream(sender, nowUs).onHeard();
        stream.repairer.onSymbol(chunk, nowUs, nowUs);
      }
    }
  }
}
