package org.guardmesh.lab.airtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.guardmesh.core.link.MessageObserver;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * The contents of one device's encrypted datagrams. The maps are keyed by array identity, and
 * weakly, because the queues drop messages and datagrams without notice.
 */
public final class DatagramLabels implements MessageObserver {
  /** One message of a datagram. */
  record Part(Purpose purpose, int byteCount) {}

  record Label(List<Part> parts, boolean isBroadcast) {}

  private final Map<byte[], String> purposesByMessage = new WeakHashMap<>();
  private final Map<byte[], Label> labelsByDatagram = new WeakHashMap<>();
  private final List<Part> pendingParts = new ArrayList<>();

  @Override
  public void onMessageEncoded(Message message, byte[] bytes) {
    purposesByMessage.put(bytes, message.getPurpose());
  }

  @Override
  public void onMessagePacked(TrafficClass trafficClass, byte[] bytes) {
    String message = purposesByMessage.getOrDefault(bytes, Purpose.UNLABELED.message());
    pendingParts.add(new Part(new Purpose(trafficClass.name(), message), bytes.length));
  }

  /** Labels {@code datagram} with the messages packed since the previous call. */
  public void onDatagramSent(byte[] datagram, boolean isRadio, boolean isBroadcast) {
    if (isRadio && !labelsByDatagram.containsKey(datagram)) {
      if (pendingParts.isEmpty()) {
        pendingParts.add(new Part(Purpose.UNLABELED, Math.max(datagram.length, 1)));
      }
      labelsByDatagram.put(datagram, new Label(List.copyOf(pendingParts), isBroadcast));
    }
    pendingParts.clear();
  }

  @Nullable Label findLabel(byte[] datagram) {
    return labelsByDatagram.get(datagram);
  }
}
