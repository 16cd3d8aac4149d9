package org.guardmesh.core.transport;

import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.service.video.VideoFrame;
import org.jspecify.annotations.Nullable;

/** Sends each complete chunk on the outlets that have leased its layer, if there is airtime. */
final class Forwarder {
  /** Load that enhancement leaves free for each other feed whose base layer passes to command. */
  private static final double TRANSIT_RESERVE = 0.15;

  private static final double MAX_TRANSIT_RESERVE = 0.45;

  private final Stream stream;
  private final Transport transport;
  private @Nullable LayerGovernor governor;

  Forwarder(Stream stream, Transport transport) {
    this.stream = stream;
    this.transport = transport;
  }

  void onComplete(Chunk chunk, long nowUs) {
    List<Leases.Lease> leases = stream.leases.getAll();
    for (int index = 0; index < leases.size(); index++) {
      Leases.Lease lease = leases.get(index);
      if (chunk.layer > lease.getLayer(nowUs)) {
        continue;
      }
      if (chunk.layer > 0 && chunk.layer > getAllowedLayer()) {
        transport.counters.increment(MediaCounter.MEDIA_DROPPED_SHED);
      } else {
        boolean isStaggered = !stream.isSource && lease.outlet.medium() == Medium.RADIO;
        stream.transmitter.forward(
            chunk, lease.outlet, nowUs + (isStaggered ? drawStaggerUs(chunk) : 0));
      }
    }
  }

  /** Returns the highest layer that this node's neighborhood has airtime for; at least 0. */
  int getAllowedLayer() {
    if (stream.isVoice) {
      return 0;
    }
    if (governor == null) {
      // The source adds layers one at a time; forwarders pass on what arrives until they must shed.
      governor =
          new LayerGovernor(
              transport, 0, VideoFrame.MAX_LAYER, stream.isSource ? 1 : VideoFrame.MAX_LAYER);
    }
    int transitCount = transport.transit.countOthers(stream.id, transport.getNowUs());
    governor.setReserve(Math.min(MAX_TRANSIT_RESERVE, TRANSIT_RESERVE * transitCount));
    return governor.getLayer();
  }

  /** Counts radio airtime of the stream that was sent or overheard here. */
  void addAirtime(long airtimeUs) {
    if (governor != null) {
      governor.addAirtime(airtimeUs);
    }
  }

  /** Siblings complete a chunk at the same instant, and may be hidden from each other. */
  private long drawStaggerUs(Chunk chunk) {
    long windowUs = 1_500 + 2 * chunk.getHeader().getBurstAirtimeUs();
    return 200
        + transport.channel.drawUs(
            (long) (windowUs / transport.link.getLoadMonitor().getAvailableShare()));
  }
}
