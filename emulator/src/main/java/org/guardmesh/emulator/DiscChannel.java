package org.guardmesh.emulator;

import java.util.SplittableRandom;

/** The ideal profile's physical layer: any two frames that overlap at a radio are lost there. */
final class DiscChannel implements Channel {
  private final DiscPropagation propagation;
  private final Transceiver<?>[] transceivers;
  private final SplittableRandom random;

  DiscChannel(DiscPropagation propagation, Transceiver<?>[] transceivers, SplittableRandom random) {
    this.propagation = propagation;
    this.transceivers = transceivers;
    this.random = random;
  }

  @Override
  public void startFrame(int sender, int rateMbps, int frameBits) {
    Transceiver<?> radio = transceivers[sender];
    propagation.updateLinks(sender, radio.links, radio.transmitStartUs);
  }

  @Override
  public void detectFrame(int sender, long timeUs) {
    Transceiver<?> radio = transceivers[sender];
    int[] neighbors = radio.links.stations;
    for (int i = 0; i < radio.links.count; i++) {
      transceivers[neighbors[i]].senseFrame(
          sender, radio.transmitStartUs, radio.transmitEndUs, timeUs);
    }
  }

  @Override
  public void endFrame(int sender, Receptions decoders) {
    LinkTable links = transceivers[sender].links;
    long endUs = transceivers[sender].transmitEndUs;
    for (int i = 0; i < links.count; i++) {
      Transceiver<?> neighbor = transceivers[links.stations[i]];
      if (neighbor.receivingFrom == sender) {
        neighbor.receivingFrom = Transceiver.NONE;
        if (neighbor.isReceptionCorrupt
            || (random.nextInt() & (LinkTable.ALWAYS_LOST - 1)) < links.lossThresholds[i]) {
          neighbor.deferUntil(endUs + Timing.EIFS_US);
        } else {
          decoders.add(links.stations[i], Receptions.NO_SIGNAL);
        }
      }
    }
  }
}
