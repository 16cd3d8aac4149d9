package org.guardmesh.core.transport.offload;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Collectors;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.uplink.UplinkService;
import org.guardmesh.core.transport.coding.SlidingWindowCode;
import org.guardmesh.core.transport.message.BurstHeader;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.OffloadGrant;
import org.guardmesh.core.transport.message.OffloadRequest;
import org.guardmesh.core.transport.message.OffloadSymbol;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.jspecify.annotations.Nullable;

/**
 * Sends the base layer of a stream that the radio has refused to command over a choked uplink,
 * while the relay admits it. A repair's round trip would outlast a frame there, so parity replaces
 * acknowledgements. See journal/design/cell-offload.md.
 */
public final class OffloadSender {
  /** Outlasts several lost renewals, and ends when the cell's queue has grown by about as much. */
  private static final long GRANT_LIFETIME_US = 1_500_000;

  /** Parity for an older part would arrive after the part's deadline. */
  private static final long WINDOW_US = 850_000;

  private static final long SEND_DEADLINE_US = 100_000;

  /** The rate of a base layer of 300 kbps, until the stream's own is measured. */
  private static final double INITIAL_BYTES_PER_SECOND = 37_500;

  private static final double RATE_TIME_CONSTANT_US = 4_000_000;

  private record Part(byte[] bytes, long sentUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final UplinkService uplink;
  private final long stream;
  private final ArrayDeque<Part> window = new ArrayDeque<>(0);
  private @Nullable Neighbor relay;
  private @Nullable OffloadGrant grant;
  private long grantedUs = Timer.DISTANT_PAST_US;
  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private long measuredUs = Timer.DISTANT_PAST_US;
  private int nextIndex;
  private int nextSerial;
  private int parityCreditPercent;

  public OffloadSender(NodeContext context, LinkLayer link, UplinkService uplink, long stream) {
    this.context = context;
    this.link = link;
    this.uplink = uplink;
    this.stream = stream;
  }

  /** Sends an {@link OffloadRequest} with the next probes. It lapses unless it is repeated. */
  public void request(long rank) {
    int rate = (int) Math.min(OffloadRequest.MAX_BYTES_PER_SECOND, bytesPerSecond);
    uplink.attachToProbes(new OffloadRequest(stream, rank, rate));
  }

  public void onGrant(Neighbor sender, OffloadGrant newGrant) {
    Neighbor selected = uplink.findChokedRelay();
    if ((selected == null || selected.equals(sender))
        && (grant == null || !sender.equals(relay) || newGrant.timeUs() >= grant.timeUs())) {
      relay = sender;
      grant = newGrant;
      grantedUs = context.getNowUs();
    }
  }

  public boolean isAdmitted() {
    return grant != null
        && grant.isAdmitted()
        && context.getNowUs() - grantedUs < GRANT_LIFETIME_US
        && relay != null
        && relay.equals(uplink.findChokedRelay());
  }

  /** Sends a base chunk, if the stream {@link #isAdmitted}. */
  public void send(BurstHeader header, byte[] data) {
    if (relay == null || grant == null) {
      return;
    }
    long nowUs = context.getNowUs();
    measureRate(header.chunk(), nowUs);
    for (byte[] part : OffloadedChunk.split(header, data)) {
      sendSymbol(relay, nextIndex++, 0, part);
      window.add(new Part(part, nowUs));
      parityCreditPercent += grant.parityPercent();
    }
    while (window.size() > SlidingWindowCode.MAX_WINDOW_COUNT
        || nowUs - window.element().sentUs() > WINDOW_US) {
      window.remove();
    }
    List<byte[]> parts = window.stream().map(Part::bytes).collect(Collectors.toList());
    for (; parityCreditPercent > 0; parityCreditPercent -= 100) {
      byte[] parity = SlidingWindowCode.encodeParity(parts, nextSerial);
      context.getHost().onCodingOperation((long) parts.size() * parity.length);
      sendSymbol(relay, nextIndex - parts.size(), parts.size(), parity);
    }
    context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_CHUNKS_OFFLOADED);
  }

  /**
   * A gap in the chunks is time in which the stream was not offloaded, and does not count. Nor do
   * keyframes, whose queue is brief.
   */
  private void measureRate(ChunkHeader chunk, long nowUs) {
    if (nowUs - measuredUs < GRANT_LIFETIME_US && !chunk.isKeyframe()) {
      bytesPerSecond *= Math.exp((measuredUs - nowUs) / RATE_TIME_CONSTANT_US);
      bytesPerSecond += chunk.length() * 1e6 / RATE_TIME_CONSTANT_US;
    }
    measuredUs = nowUs;
  }

  private void sendSymbol(Neighbor peer, int index, int windowCount, byte[] payload) {
    link.unicast(
        peer,
        TrafficClass.OFFLOADED_VIDEO,
        new OffloadSymbol(stream, nextSerial++, index, windowCount, payload),
        context.getNowUs() + SEND_DEADLINE_US);
  }
}
