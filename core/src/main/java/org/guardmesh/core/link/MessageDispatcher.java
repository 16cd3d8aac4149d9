package org.guardmesh.core.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.OpenedDatagram;
import org.jspecify.annotations.Nullable;

/** Passes each message to the service that registered its type. */
final class MessageDispatcher {
  private static final int MAX_BUFFERED_COUNT = 256;

  private record Delivery(LinkLayer.Handler<Message> handler, Neighbor sender, Message message) {}

  private record RecoveryRegistration<M extends Message>(
      MessageType<M> type, LinkLayer.RecoveryHandler<M> handler) {
    void dispatch(Medium medium, long address, OpenedDatagram datagram) {
      M message = datagram.findMessage(type);
      if (message != null) {
        handler.onMessage(medium, address, message);
      }
    }
  }

  // Parallel arrays by type code, because the common case reads only the handler.
  private final LinkLayer.@Nullable Handler<?>[] handlers =
      new LinkLayer.Handler<?>[MessageType.CODE_COUNT];
  private final MessageType<?>[] types = new MessageType<?>[MessageType.CODE_COUNT];
  private final LinkLayer.@Nullable Handler<?>[] replaySafeHandlers =
      new LinkLayer.Handler<?>[MessageType.CODE_COUNT];

  private final List<RecoveryRegistration<?>> recoveryRegistrations = new ArrayList<>();
  private final Counters<LinkCounter> counters;
  private final boolean[] isBuffered = new boolean[MessageType.CODE_COUNT];
  private final List<Delivery> buffered = new ArrayList<>(0);
  private boolean isPassive;

  MessageDispatcher(NodeContext context) {
    counters = context.getCounters(LinkCounter.class);
  }

  /**
   * Registers {@code handler} for datagrams that are provably recent, and {@code replaySafeHandler}
   * for the others.
   */
  <M extends Message> void register(
      MessageType<M> type,
      LinkLayer.Handler<M> handler,
      LinkLayer.@Nullable Handler<M> replaySafeHandler) {
    if (handlers[type.code()] != null) {
      throw new IllegalStateException("message type " + type.code() + " has a handler");
    }
    handlers[type.code()] = handler;
    types[type.code()] = type;
    replaySafeHandlers[type.code()] = replaySafeHandler;
  }

  <M extends Message> void registerRecovery(
      MessageType<M> type, LinkLayer.RecoveryHandler<M> handler) {
    recoveryRegistrations.add(new RecoveryRegistration<>(type, handler));
  }

  boolean isPassive() {
    return isPassive;
  }

  void enableBuffering(MessageType<?> type) {
    isBuffered[type.code()] = true;
  }

  void enterPassiveMode() {
    isPassive = true;
  }

  void leavePassiveMode(boolean deliversBuffered) {
    isPassive = false;
    if (deliversBuffered) {
      // Only a verified sender's message can date those of the others.
      buffered.sort(Comparator.comparing(delivery -> !delivery.sender().isVerified()));
      buffered.forEach(
          delivery -> delivery.handler().onMessage(delivery.sender(), delivery.message()));
    }
    buffered.clear();
  }

  @SuppressWarnings("unchecked") // register() pairs each handler with the decoder of its type.
  void dispatch(Neighbor sender, OpenedDatagram datagram, int index, boolean isFresh) {
    int code = datagram.getTypeCode(index);
    LinkLayer.Handler<?> handler = code < handlers.length ? handlers[code] : null;
    LinkLayer.Handler<?> selected = handler == null || isFresh ? handler : replaySafeHandlers[code];
    if (handler == null) {
      counters.increment(LinkCounter.MESSAGE_UNKNOWN_TYPE_DROPS);
    } else if (isPassive && (!isBuffered[code] || buffered.size() == MAX_BUFFERED_COUNT)) {
      counters.increment(LinkCounter.MESSAGE_UNVERIFIED_DROPS);
    } else if (selected == null) {
      counters.increment(
          sender.isVerified()
              ? LinkCounter.MESSAGE_STALE_DROPS
              : LinkCounter.MESSAGE_UNVERIFIED_DROPS);
    } else {
      try {
        Message decoded = datagram.findDecoded(index);
        Message message = decoded != null ? decoded : datagram.getMessage(index, types[code]);
        if (isPassive) {
          buffered.add(new Delivery((LinkLayer.Handler<Message>) selected, sender, message));
        } else {
          ((LinkLayer.Handler<Message>) selected).onMessage(sender, message);
        }
      } catch (MalformedException e) {
        counters.increment(LinkCounter.MALFORMED_DROPS);
      }
    }
  }

  void dispatchRecovery(Medium medium, long address, OpenedDatagram datagram) {
    recoveryRegistrations.forEach(entry -> entry.dispatch(medium, address, datagram));
  }
}
