package org.guardmesh.core.transport.offload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.guardmesh.core.airtime.CellBottleneck;
import org.guardmesh.core.airtime.CellFlow;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.UplinkPacer;
import org.guardmesh.core.link.UplinkPort;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.transport.coding.SlidingWindowCode;
import org.guardmesh.core.transport.message.OffloadGrant;
import org.guardmesh.core.transport.message.OffloadRequest;
import org.guardmesh.core.transport.message.OffloadSymbol;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.message.Symbol;

/** A relay's side of offloading: answers the sources' requests, and decodes their chunks. */
public final class OffloadReceiver {
  /** Longer than the interval of a source's requests, with several of them lost. */
  private static final long REQUEST_TIMEOUT_US = 1_200_000;

  /** A stop's backoff outlasts a pause in the requests of up to this length. */
  private static final long RETENTION_US = 10_000_000;

  private static final int MAX_UNDATED_COUNT = 32;

  private final class Session {
    final long stream;
    final Neighbor guard;
    final CellFlow flow;
    final SlidingWindowCode code = new SlidingWindowCode();

    /** The chunks that have overtaken the echo that bounds their age. */
    final List<List<Symbol>> undatedChunks = new ArrayList<>(0);

    long heardUs;

    Session(long stream, Neighbor guard) {
      this.stream = stream;
      this.guard = guard;
      flow = new CellFlow(this::sendGrant);
    }

    void sendGrant() {
      port.sendKeepalive(
          guard,
          new OffloadGrant(
              stream,
              context.getNowUs(),
              flow.isAdmitted(),
              (int) Math.min(OffloadGrant.MAX_PARITY_PERCENT, 100 * flow.getParityShare())));
    }
  }

  private final NodeContext context;
  private final UplinkPort port;
  private final CommandGradient gradient;
  private final BiConsumer<Neighbor, List<Symbol>> chunkConsumer;
  private final CellBottleneck cell = new CellBottleneck();
  private final Map<Long, Session> sessionsByStream = new HashMap<>(0);

  /** {@code chunkConsumer} receives all symbols of each decoded chunk, and their sender. */
  public OffloadReceiver(
      NodeContext context,
      LinkLayer link,
      CommandGradient gradient,
      BiConsumer<Neighbor, List<Symbol>> chunkConsumer) {
    this.context = context;
    this.gradient = gradient;
    this.chunkConsumer = chunkConsumer;
    port = link.getUplinkPort();
    // A source's first requests precede its verification, which would cost a round trip.
    link.registerReplaySafe(OffloadRequest.TYPE, this::onRequest);
    link.registerReplaySafe(OffloadSymbol.TYPE, this::onSymbol);
  }

  /** Records a {@code symbol} that is not offloaded, and has just arrived from {@code guard}. */
  public void onOtherMedia(Neighbor guard, Symbol symbol) {
    if (guard.getDatagramAgeUs() >= UplinkPacer.FAST_ROUND_TRIP_US) {
      cell.onOtherMedia(symbol.getPayload().length, context.getNowUs());
    }
  }

  private void onRequest(Neighbor guard, OffloadRequest request) {
    if (guard.getMedium() != Medium.UPLINK
        || StreamId.getSource(request.stream()) != guard.getId()
        || !gradient.isCommand()) {
      return;
    }
    long nowUs = context.getNowUs();
    removeIdleSessions(nowUs);
    Session session =
        sessionsByStream.computeIfAbsent(request.stream(), stream -> new Session(stream, guard));
    session.heardUs = nowUs;
    session.flow.onRequest(
        request.rank(), request.bytesPerSecond(), guard.getAccessDelayUs(), nowUs);

    cell.add(session.flow);
    cell.update(port.hasOverdueAlerts(), !port.getBridges().isEmpty(), nowUs);
    session.sendGrant();
  }

  private void removeIdleSessions(long nowUs) {
    for (Session session : List.copyOf(sessionsByStream.values())) {
      if (session.guard.isRemoved() || nowUs - session.heardUs > REQUEST_TIMEOUT_US) {
        cell.remove(session.flow);
      }
      if (session.guard.isRemoved() || nowUs - session.heardUs > RETENTION_US) {
        sessionsByStream.remove(session.stream);
      }
    }
  }

  private void onSymbol(Neighbor guard, OffloadSymbol symbol) {
    Session session = sessionsByStream.get(symbol.stream());
    if (session == null || !session.guard.equals(guard)) {
      return;
    }
    long nowUs = context.getNowUs();
    byte[] payload = symbol.payload();
    session.heardUs = nowUs;
    session.flow.onSymbol(symbol.serial(), payload.length, guard.getAccessDelayUs(), nowUs);
    context.getHost().onCodingOperation((long) symbol.windowCount() * payload.length);
    List<Integer> solvedIndexes =
        symbol.windowCount() == 0
            ? session.code.addPart(symbol.index(), payload)
            : session.code.addParity(
                symbol.index(), symbol.windowCount(), symbol.serial(), payload);
    for (int index : solvedIndexes) {
      List<Symbol> symbols = OffloadedChunk.assemble(session.code, index);
      if (symbols != null
          && symbols.get(0).getBurst().advert().stream() == session.stream
          && session.undatedChunks.size() < MAX_UNDATED_COUNT) {
        session.undatedChunks.add(symbols);
      }
    }
    if (guard.isVerified()) {
      session.undatedChunks.forEach(symbols -> chunkConsumer.accept(guard, symbols));
      session.undatedChunks.clear();
    }
  }
}
