package org.guardmesh.core.link;

import java.util.Objects;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.WireWriter;

/** Seals datagrams and hands them to the host. All of a node's interfaces share one. */
final class DatagramSender {
  private final Host host;
  private final Keyring keyring;
  private final DatagramCodec codec;
  private final Counters<SchedulerCounter> counters;
  private final WireWriter buffer = new WireWriter();

  DatagramSender(NodeContext context, Keyring keyring, DatagramCodec codec) {
    this.host = context.getHost();
    this.keyring = keyring;
    this.codec = codec;
    this.counters = context.getCounters(SchedulerCounter.class);
  }

  /** Returns the buffer of the next datagram's messages, emptied. */
  WireWriter resetBuffer() {
    buffer.truncate(0);
    return buffer;
  }

  /** Returns how long a burst must pause so that its timestamps stay close to the clock. */
  long getTimestampWaitUs(long nowUs) {
    long leadUs = codec.getLastTimestampUs() - nowUs;
    return leadUs < ClockBound.MAX_TIMESTAMP_LEAD_US / 2 ? 0 : leadUs;
  }

  /** Returns the buffer as a datagram under the current key. */
  byte[] seal(Medium medium, int destinationId, int sequence, boolean isDeferrable) {
    int epoch = keyring.getSendEpoch();
    return codec.seal(
        medium,
        destinationId,
        sequence,
        epoch,
        getKey(epoch),
        host.getTimeUs(),
        buffer,
        isDeferrable);
  }

  /** Sends {@code messages} in one datagram at once, to any device at {@code address}. */
  void sendUnqueued(Medium medium, long address, Message... messages) {
    sendUnqueued(medium, address, keyring.getSendEpoch(), messages);
  }

  /** Does the same under the key of {@code epoch}. */
  void sendUnqueued(Medium medium, long address, int epoch, Message... messages) {
    long nowUs = host.getTimeUs();
    if (codec.getLastTimestampUs() - nowUs >= ClockBound.MAX_TIMESTAMP_LEAD_US) {
      counters.increment(SchedulerCounter.SEND_QUEUE_FULL_DROPS);
      return;
    }
    resetBuffer();
    for (Message message : messages) {
      DatagramCodec.writeMessage(buffer, message);
    }
    byte[] datagram =
        codec.seal(medium, DatagramCodec.ANY_DEVICE, 0, epoch, getKey(epoch), nowUs, buffer);
    // A neighbor without the current key can read nothing else, so video must not delay recovery.
    boolean isRecovery = epoch == Keyring.RECOVERY_EPOCH;
    transmit(medium, address, isRecovery ? AccessClass.VI : AccessClass.BE, datagram);
  }

  private byte[] getKey(int epoch) {
    return epoch == Keyring.RECOVERY_EPOCH
        ? keyring.getRecoveryKey()
        : Objects.requireNonNull(keyring.getVenueKey(epoch), "key of the send epoch");
  }

  void transmit(Medium medium, long address, AccessClass accessClass, byte[] datagram) {
    counters.increment(SchedulerCounter.DATAGRAMS_SENT);
    counters.add(SchedulerCounter.BYTES_SENT, datagram.length);
    host.send(medium, address, accessClass, datagram);
  }
}
