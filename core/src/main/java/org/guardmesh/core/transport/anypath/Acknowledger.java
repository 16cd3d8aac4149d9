package org.guardmesh.core.transport.anypath;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.AnypathGradient;
import org.guardmesh.core.transport.message.AnypathFrame;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.PartAcknowledgement;
import org.guardmesh.core.transport.message.Symbol;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.wire.Message;

/**
 * Keeps the {@link PartTable}s of all recent layers, and exchanges acknowledgements of them. They
 * ride on any broadcast, and get their own frame only if no other has told a sender in time.
 */
final class Acknowledger {
  private static final long QUIET_BACKOFF_US = 1_000;

  /** The datagrams of one burst would all carry the same acknowledgements. */
  private static final long PIGGYBACK_SPACING_US = 10_000;

  /** A part whose sender has yet to learn that it has passed. */
  private record Debt(PartTable table, int sequence, int part, int senderCost) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final AnypathGradient gradient;
  private final ChannelTiming timing;
  private final Timer timer;
  private final List<PartTable> tables = new ArrayList<>(0);
  private final List<Debt> debts = new ArrayList<>(0);
  private long sentUs = Timer.DISTANT_PAST_US;

  Acknowledger(
      NodeContext context, LinkLayer link, AnypathGradient gradient, ChannelTiming timing) {
    this.context = context;
    this.link = link;
    this.gradient = gradient;
    this.timing = timing;
    timer = context.createTimer(this::sendFrame);
    link.addPiggybackSource(this::piggyback);
  }

  /** Includes {@code table} in the acknowledgements for as long as its parts are heard. */
  void add(PartTable table) {
    if (!tables.contains(table)) {
      tables.add(table);
    }
  }

  /** Applies the acknowledgements of a neighbor's frame. */
  void merge(AnypathFrame frame) {
    for (PartAcknowledgement acknowledgement : frame.acknowledgements()) {
      for (int index = 0; index < tables.size(); index++) {
        PartTable table = tables.get(index);
        if (table.matches(acknowledgement)) {
          table.merge(acknowledgement, frame.cost());
          if (!debts.isEmpty()) {
            debts.removeIf(
                debt ->
                    debt.table().equals(table)
                        && frame.cost() < debt.senderCost()
                        && (acknowledgement.getParts(debt.sequence()) >> debt.part() & 1) != 0);
          }
        }
      }
    }
  }

  /** Acknowledges {@code part}, which a node of {@code senderCost} has sent, by {@code timeUs}. */
  void schedule(PartTable table, Symbol part, int senderCost, long timeUs) {
    if (debts.isEmpty()) {
      timer.cancel();
    }
    debts.add(new Debt(table, part.getBurst().chunk().sequence(), part.getIndex(), senderCost));
    timer.scheduleNoLaterThan(timeUs);
  }

  /** Returns the acknowledgements for a frame of {@code cost}, the most recently heard first. */
  List<PartAcknowledgement> takeAcknowledgements(int cost, long nowUs) {
    debts.clear();
    return createAcknowledgements(cost, nowUs);
  }

  /** A candidate that has missed the forwarder's copy would otherwise send a duplicate. */
  private void piggyback(Predicate<Message> datagram) {
    long nowUs = context.getNowUs();
    if (tables.isEmpty() || gradient.isStandby() || nowUs - sentUs <= PIGGYBACK_SPACING_US) {
      return;
    }
    int cost = gradient.getCost();
    List<PartAcknowledgement> acknowledgements = createAcknowledgements(cost, nowUs);
    if (!acknowledgements.isEmpty()
        && !datagram.test(new AnypathFrame(cost, 0, 0, 0, null, acknowledgements))) {
      sentUs = Timer.DISTANT_PAST_US;
    }
  }

  private List<PartAcknowledgement> createAcknowledgements(int cost, long nowUs) {
    sentUs = nowUs;
    tables.removeIf(table -> nowUs - table.getLastHeardUs() > MediaProfile.VIDEO.maxAgeUs());
    tables.sort(Comparator.comparingLong(table -> -table.getLastHeardUs()));
    List<PartAcknowledgement> acknowledgements = new ArrayList<>();
    for (PartTable table : tables) {
      PartAcknowledgement acknowledgement = table.createAcknowledgement(cost, nowUs);
      if (acknowledgement != null) {
        acknowledgements.add(acknowledgement);
      }
    }
    return acknowledgements;
  }

  private void sendFrame() {
    long nowUs = context.getNowUs();
    if (debts.isEmpty()) {
      return;
    }
    if (nowUs < timing.getBurstEndUs()) {
      timer.scheduleAt(timing.getBurstEndUs() + timing.drawUs(QUIET_BACKOFF_US));
      return;
    }
    context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_ACKNOWLEDGEMENTS_SENT);
    int cost = gradient.getCost();
    for (Debt debt : debts) {
      // A node that is no closer than the sender vouches for the closer one that it has heard.
      cost = Math.min(cost, debt.senderCost() - 1);
    }
    link.broadcast(
        Medium.RADIO,
        TrafficClass.VIDEO_SIGNAL,
        new AnypathFrame(cost, 0, 0, 0, null, takeAcknowledgements(cost, nowUs)),
        nowUs + HoldOff.MAX_US);
  }
}
