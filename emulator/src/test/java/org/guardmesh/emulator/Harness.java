package org.guardmesh.emulator;

import java.util.ArrayList;
import java.util.List;

/** A powered network that records its deliveries. Payloads are their send times. */
final class Harness {
  record Delivery(
      long timeUs, LinkType linkType, int sender, int receiver, long sentUs, int signalDbm) {}

  final Network<Long> network;
  final List<Delivery> deliveries = new ArrayList<>();

  Harness(Venue venue, long seed) {
    network = new Network<>(venue, seed, 0, this::onDelivery);
    TestVenues.powerOn(network, venue);
  }

  Harness(RadioProfile radio, List<Station> stations) {
    this(TestVenues.createVenue(radio, stations), 1);
  }

  void send(int sender, LinkType linkType, int destination, int sizeBytes) {
    network.send(sender, linkType, destination, AccessCategory.BE, network.getTimeUs(), sizeBytes);
  }

  void broadcast(int sender) {
    send(sender, LinkType.RADIO, Network.BROADCAST, 100);
  }

  void advanceBy(long durationUs) {
    network.advanceTo(network.getTimeUs() + durationUs);
  }

  void repeat(int count, long intervalUs, Runnable action) {
    for (int i = 0; i < count; i++) {
      action.run();
      advanceBy(intervalUs);
    }
  }

  /** Sends one broadcast on a quiet channel and returns the stations that receive it. */
  List<Integer> findHearers(int sender) {
    deliveries.clear();
    broadcast(sender);
    advanceBy(1000);
    return deliveries.stream().map(Delivery::receiver).toList();
  }

  long countDeliveries(int receiver) {
    return deliveries.stream().filter(delivery -> delivery.receiver() == receiver).count();
  }

  private void onDelivery(LinkType linkType, int sender, Long sentUs, Receptions receptions) {
    int count = receptions.getCount();
    for (int i = 0; i < count; i++) {
      deliveries.add(
          new Delivery(
              network.getTimeUs(),
              linkType,
              sender,
              receptions.getStation(i),
              sentUs,
              receptions.getSignalDbm(i)));
    }
  }
}
