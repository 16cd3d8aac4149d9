package org.guardmesh.core.routing;

import java.util.HashMap;
import java.util.Map;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** The message types that a flood or a routed packet can carry, each with a handler. */
final class PayloadRegistry<H> {
  private static final TrafficClass[] TRAFFIC_CLASSES = TrafficClass.values();

  private record Registration<H>(MessageType<?> type, H handler) {}

  private final Map<Integer, Registration<H>> registrations = new HashMap<>();

  void register(MessageType<?> type, H handler) {
    if (registrations.putIfAbsent(type.code(), new Registration<>(type, handler)) != null) {
      throw new IllegalStateException("payload type " + type.code() + " has a handler");
    }
  }

  @Nullable H findHandler(Payload payload) {
    Registration<H> registration = registrations.get(payload.code());
    return registration == null ? null : registration.handler();
  }

  /**
   * Returns the message of {@code payload}, or null if its type is not registered. Simulated nodes
   * share a decoded datagram, and its first receiver may have lacked the type.
   */
  @Nullable Message findMessage(Payload payload) {
    return payload.message() != null
        ? payload.message()
        : decodeBody(payload.code(), payload.body());
  }

  /** Reads a type code and a body of at most {@code maxBytes}, up to the end of {@code reader}. */
  Payload readPayload(WireReader reader, int maxBytes) {
    int code = reader.readU8();
    if (reader.getRemaining() > maxBytes) {
      throw new MalformedException(
          "payload of " + reader.getRemaining() + " bytes, over " + maxBytes);
    }
    byte[] body = reader.readBytes(reader.getRemaining());
    return new Payload(code, body, decodeBody(code, body));
  }

  private @Nullable Message decodeBody(int code, byte[] body) {
    Registration<H> registration = registrations.get(code);
    return registration == null ? null : registration.type().decoder().decode(new WireReader(body));
  }

  static TrafficClass readTrafficClass(WireReader reader) {
    return TRAFFIC_CLASSES[reader.readVarint(TRAFFIC_CLASSES.length - 1)];
  }
}
