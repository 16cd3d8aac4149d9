package org.guardmesh.core.link;

import org.guardmesh.core.platform.Host;
import org.guardmesh.core.wire.Message;

/** A {@link Host} that implements this is told which messages its datagrams contain. */
public interface MessageObserver {
  MessageObserver NONE = new MessageObserver() {};

  static MessageObserver findObserver(Host host) {
    return host instanceof MessageObserver observer ? observer : NONE;
  }

  /** Reports the array that stands for {@code message} in the send queues. */
  default void onMessageEncoded(Message message, byte[] bytes) {}

  /** Reports that the array of an encoded message is part of the datagram that is sent next. */
  default void onMessagePacked(TrafficClass trafficClass, byte[] bytes) {}
}
