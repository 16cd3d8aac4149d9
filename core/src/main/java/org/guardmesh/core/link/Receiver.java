package org.guardmesh.core.link;

import java.util.function.Consumer;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.OpenedDatagram;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** The receive path: authentication, replay and age checks, link sensing, and dispatch. */
final class Receiver {

  private final Host host;
  private final int deviceId;
  private final long bootIdHigh;
  private final Keyring keyring;
  private final DatagramCodec codec;
  private final NeighborTable table;
  private final LoadMonitor load;
  private final Consumer<Neighbor> echoTrigger;
  private final Counters<LinkCounter> counters;
  private final MessageDispatcher dispatcher;
  private final HopLatency latency = new HopLatency();

  private LinkLayer.UnknownEpochListener unknownEpochListener =
      (medium, address, datagram) -> false;

  // Copies of the keyring's state. Reading the originals costs three cache misses for each
  // datagram.
  private Roster roster;
  private int cachedEpoch = -1;
  private byte @Nullable [] cachedKey;

  /** Creates the receive path; {@code echoTrigger} gets each neighbor that waits for an echo. */
  Receiver(
      NodeContext context,
      Keyring keyring,
      DatagramCodec codec,
      NeighborTable table,
      LoadMonitor load,
      MessageDispatcher dispatcher,
      Consumer<Neighbor> echoTrigger) {
    this.host = context.getHost();
    this.deviceId = context.getDeviceId();
    this.bootIdHigh = new WireReader(context.getBootId()).readLong();
    this.keyring = keyring;
    this.codec = codec;
    this.table = table;
    this.load = load;
    this.echoTrigger = echoTrigger;
    this.dispatcher = dispatcher;
    this.counters = context.getCounters(LinkCounter.class);
    roster = keyring.getRoster();
    keyring.setChangeListener(this::onKeyringChanged);
  }

  HopLatency getLatency() {
    return latency;
  }

  void setUnknownEpochListener(LinkLayer.UnknownEpochListener listener) {
    unknownEpochListener = listener;
  }

  void onDatagram(Medium medium, long address, Datagram datagram, int signalDbm) {
    int epoch = DatagramCodec.peekEpoch(datagram.getBytes());
    if (epoch < 0) {
      counters.increment(LinkCounter.DATAGRAM_FORMAT_DROPS);
      return;
    }
    boolean isRecovery = epoch == Keyring.RECOVERY_EPOCH;
    byte[] key = epoch == cachedEpoch ? cachedKey : findKey(epoch);
    if (key == null) {
      if (!unknownEpochListener.onUnknownEpoch(medium, address, datagram)) {
        counters.increment(LinkCounter.DATAGRAM_EPOCH_DROPS);
      }
      return;
    }
    try {
      OpenedDatagram opened = codec.open(medium, datagram, key);
      if (opened == null) {
        counters.increment(LinkCounter.DATAGRAM_AUTHENTICATION_DROPS);
      } else if (opened.getBootIdHigh() == bootIdHigh) {
        // A real socket also receives its own broadcasts.
        return;
      } else if (isRecovery) {
        dispatcher.dispatchRecovery(medium, address, opened);
      } else if (roster.isRevoked(opened.getSenderId())) {
        counters.increment(LinkCounter.DATAGRAM_REVOKED_DROPS);
      } else {
        // An equal key that a simulator's nodes share, so that later comparisons are by identity.
        cachedKey = opened.getKey();
        cachedEpoch = epoch;
        onOpened(medium, address, opened, datagram.getBytes().length, signalDbm);
      }
    } catch (MalformedException e) {
      counters.increment(LinkCounter.MALFORMED_DROPS);
    }
  }

  private void onKeyringChanged() {
    roster = keyring.getRoster();
    cachedEpoch = -1;
  }

  private byte @Nullable [] findKey(int epoch) {
    return epoch == Keyring.RECOVERY_EPOCH ? keyring.getRecoveryKey() : keyring.getVenueKey(epoch);
  }

  private void onOpened(
      Medium medium, long address, OpenedDatagram datagram, int length, int signalDbm) {
    long nowUs = host.getArrivalTimeUs();
    int airtimeUs = medium == Medium.RADIO ? Airtime.getFrameUs(length) : 0;
    if (medium == Medium.RADIO) {
      load.onHeard(datagram, airtimeUs, nowUs);
    }
    Neighbor sender = table.findOrAdd(medium, address, datagram, nowUs);
    if (sender == null) {
      counters.increment(LinkCounter.NEIGHBOR_TABLE_FULL_DROPS);
      return;
    }
    int gapCount = sender.countSkipped(datagram);
    if (!sender.acceptSequence(datagram)) {
      counters.increment(LinkCounter.DATAGRAM_REPLAY_DROPS);
      return;
    }
    if (medium == Medium.RADIO && sender.quality.getStableLevel() <= LinkQuality.FAIR_LEVEL) {
      load.onSequenceGap(gapCount, sender.getSilenceUs(), nowUs);
    }
    Echoes echoes = datagram.findMessage(Echoes.TYPE);
    boolean hasEcho =
        echoes != null
            && echoes.applyTo(sender, deviceId, bootIdHigh, datagram.getTimestampUs(), nowUs);
    Beacon beacon = datagram.findMessage(Beacon.TYPE);
    boolean isFresh = sender.onDatagram(datagram, beacon, address, airtimeUs, signalDbm, nowUs);
    if (medium == Medium.RADIO) {
      load.getDriverWindow().onHeard(sender.clock.getAccessDelayUs(), nowUs);
    }
    if (hasEcho && isFresh && medium == Medium.RADIO) {
      latency.onRoundTrip(sender.clock.getBestRoundTripUs(datagram.getTimestampUs(), nowUs));
    }
    if (beacon == null && !sender.isVerified() && medium == Medium.RADIO) {
      sender.getHandshake().onUnverifiedDatagram(datagram.getSequence(), nowUs);
    }
    for (int index = 0; index < datagram.getMessageCount(); index++) {
      int code = datagram.getTypeCode(index);
      if (code == Beacon.CODE) {
        if (isFresh || !sender.isVerified()) {
          sender.onBeacon(datagram.getMessage(index, Beacon.TYPE), load, nowUs);
        }
      } else if (code == LinkReport.CODE) {
        if (isFresh) {
          table.onReport(sender, datagram.getMessage(index, LinkReport.TYPE), nowUs);
          if (medium == Medium.RADIO && load.isQuiet()) {
            latency.onQuietDelay(sender.clock.getAccessDelayUs());
          }
        } else if (!sender.isVerified() && medium == Medium.RADIO) {
          table.updateNeed(sender, datagram.getMessage(index, LinkReport.TYPE), nowUs);
        }
      } else if (code != Echoes.CODE) {
        dispatcher.dispatch(sender, datagram, index, isFresh);
      }
    }
    if (sender.getHandshake().takeTrigger()) {
      echoTrigger.accept(sender);
    }
  }
}
