package org.guardmesh.core.link;

import java.util.ArrayList;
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
  private final boolean[] isReplaySafe = new boolean[MessageType.CODE_COUNT];

  private final List<RecoveryRegistration<?>> recoveryRegistrations = new ArrayList<>();
  private final Counters<LinkCounter> counters;

  MessageDispatcher(NodeContext context) {
    counters = context.getCounters(LinkCounter.class);
  }

  <M extends Message> void register(
      MessageType<M> type, LinkLayer.Handler<M> handler, boolean toleratesReplays) {
    if (handlers[type.code()] != null) {
      throw new IllegalStateException("message type " + type.code() + " has a handler");
    }
    handlers[type.code()] = handler;
    types[type.code()] = type;
    isReplaySafe[type.code()] = toleratesReplays;
  }

  <M extends Message> void registerRecovery(
      MessageType<M> type, LinkLayer.RecoveryHandler<M> handler) {
    recoveryRegistrations.add(new RecoveryRegistration<>(type, handler));
  }

  @SuppressWarnings("unchecked") // register() pairs each handler with the decoder of its type.
  void dispatch(Neighbor sender, OpenedDatagram datagram, int index, boolean isFresh) {
    int code = datagram.getTypeCode(index);
    LinkLayer.Handler<?> handler = code < handlers.length ? handlers[code] : null;
    if (handler == null) {
      counters.increment(LinkCounter.MESSAGE_UNKNOWN_TYPE_DROPS);
    } else if (!isFresh && !isReplaySafe[code]) {
      counters.increment(
          sender.isVerified()
              ? LinkCounter.MESSAGE_STALE_DROPS
              : LinkCounter.MESSAGE_UNVERIFIED_DROPS);
    } else {
      try {
        Message decoded = datagram.findDecoded(index);
        Message message = decoded != null ? decoded : datagram.getMessage(index, types[code]);
        ((LinkLayer.Handler<Message>) handler).onMessage(sender, message);
      } catch (MalformedException e) {
        counters.increment(LinkCounter.MALFORMED_DROPS);
      }
    }
  }

  void dispatchRecovery(Medium medium, long address, OpenedDatagram datagram) {
    recoveryRegistrations.forEach(entry -> entry.dispatch(medium, address, datagram));
  }
}
