package org.guardmesh.lab.run;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.emulator.Network;
import org.guardmesh.emulator.Point;
import org.guardmesh.emulator.Station;
import org.guardmesh.emulator.Venue;

/**
 * Decides how much each host's {@link NetworkReplica} needs of a datagram. It follows the stations'
 * present positions and shadowing, and may name more hosts than necessary.
 */
final class InterestMap {
  /** What one host needs of a datagram. */
  enum Interest {
    NONE,
    /**
     * The {@link AirFrame}s of its exchange: the sender is too far to contend with the host's
     * radios, but it interferes at them, or defers senders that they sense.
     */
    INTERFERENCE,
    /**
     * The frame's size and time, with which it contends for the channel around the host's radios.
     */
    AIRTIME,
    /** The whole datagram, at once: a device of the host may receive or sense it. */
    PAYLOAD
  }

  private static final long CACHE_LIFETIME_US = 50_000;

  /** Covers two radios that approach each other at 60 m/s for {@link #CACHE_LIFETIME_US}. */
  private static final double MARGIN_M = 3;

  private final Network<?> network;
  private final Placement placement;
  private final double payloadRangeM;
  private final double airtimeRangeM;
  private final double interferenceRangeM;
  private final int[] radios;
  private final Interest[] lanInterests;
  private final Interest[] uplinkInterests;

  /** Indexed by sender, then by host. */
  private final Interest[][] radioInterests;

  private final long[] radioExpiriesUs;

  InterestMap(Venue venue, Network<?> network, Placement placement, int hostCount) {
    this.network = network;
    this.placement = placement;
    payloadRangeM = venue.radio().computeSenseRangeM();
    // The field profile's sense range has a margin for shadowing, and spans over three mean ranges.
    airtimeRangeM = venue.radio() instanceof FieldParameters ? payloadRangeM : 2 * payloadRangeM;
    interferenceRangeM = venue.radio().computeInterferenceRangeM();
    List<Station> stations = venue.stations();
    radios = IntStream.range(0, stations.size()).filter(i -> stations.get(i).hasRadio()).toArray();
    lanInterests = new Interest[hostCount];
    Arrays.fill(lanInterests, Interest.NONE);
    uplinkInterests = lanInterests.clone();
    // All guards of a cell share its queues, so one replica has to see every uplink datagram.
    uplinkInterests[0] = Interest.PAYLOAD;
    for (int station = 0; station < stations.size(); station++) {
      if (stations.get(station).isWired()) {
        lanInterests[placement.getHostIndex(station)] = Interest.PAYLOAD;
      }
    }
    radioInterests = new Interest[stations.size()][hostCount];
    radioExpiriesUs = new long[stations.size()];
    Arrays.fill(radioExpiriesUs, Long.MIN_VALUE);
  }

  /** Returns, indexed by host, the interest in a datagram that {@code sender} submits now. */
  Interest[] findInterests(int sender, LinkType linkType) {
    return switch (linkType) {
      case LAN -> lanInterests;
      case UPLINK -> uplinkInterests;
      case RADIO -> findRadioInterests(sender);
    };
  }

  private Interest[] findRadioInterests(int sender) {
    Interest[] interests = radioInterests[sender];
    if (network.getTimeUs() < radioExpiriesUs[sender]) {
      return interests;
    }
    radioExpiriesUs[sender] = network.getTimeUs() + CACHE_LIFETIME_US;
    Arrays.fill(interests, Interest.NONE);
    // The first host replays every frame, in its ReferenceModel.
    interests[0] = Interest.AIRTIME;
    Point origin = network.getPosition(sender);
    for (int station : radios) {
      int hostIndex = placement.getHostIndex(station);
      if (interests[hostIndex] != Interest.PAYLOAD) {
        Point position = network.getPosition(station);
        double distanceM = origin.getDistanceM(position.xM(), position.yM()) - MARGIN_M;
        if (distanceM <= payloadRangeM && network.canSense(sender, station)) {
          interests[hostIndex] = Interest.PAYLOAD;
        } else if (distanceM <= airtimeRangeM) {
          interests[hostIndex] = Interest.AIRTIME;
        } else if (distanceM <= interferenceRangeM && interests[hostIndex] == Interest.NONE) {
          interests[hostIndex] = Interest.INTERFERENCE;
        }
      }
    }
    return interests;
  }
}
