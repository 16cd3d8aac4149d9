package org.guardmesh.core.service.footage;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.SframeKey;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Routes messages between two devices in an upload class, encrypted so that no forwarder reads
 * them.
 */
final class UploadChannel {
  /** A message code and body, in an SFrame under the two devices' pair key. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Envelope(byte[] sealed) implements Message {
    static final MessageType<Envelope> TYPE =
        new MessageType<>(105, reader -> new Envelope(reader.readBytes(reader.getRemaining())));

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeBytes(sealed);
    }
  }

  /** Receives one type of message from an authenticated {@code peer}. */
  interface Handler<M> {
    void onMessage(int peer, M message);
  }

  /** Each direction and boot has its own key, so that no counter is used twice. */
  private record KeyName(int peer, int sender, long keyId) {}

  private static final int MAX_KEY_COUNT = 32;
  private static final byte[] NO_METADATA = {};

  private final NodeContext context;
  private final Router router;
  private final Keyring keyring;
  private final Map<Integer, Handler<WireReader>> handlers = new HashMap<>();

  /** A recorder uploads to itself too. The queue keeps its handlers from calling each other. */
  private final ArrayDeque<byte[]> loopback = new ArrayDeque<>();

  private final Timer loopbackTimer;
  private final Map<KeyName, SframeKey> keys = new LruMap<>(MAX_KEY_COUNT);
  private long nextCounter;

  UploadChannel(NodeContext context, Router router, Keyring keyring) {
    this.context = context;
    this.router = router;
    this.keyring = keyring;
    loopbackTimer = context.createTimer(this::drainLoopback);
    router.register(
        Envelope.TYPE,
        (origin, envelope, hopCount) -> dispatch(origin, () -> decrypt(origin, envelope.sealed)));
  }

  <M extends Message> void register(MessageType<M> type, Handler<M> handler) {
    handlers.put(
        type.code(), (peer, reader) -> handler.onMessage(peer, type.decoder().decode(reader)));
  }

  boolean isReachable(int peer) {
    return peer == context.getDeviceId() || router.findRoute(peer) != null;
  }

  /** With {@code hasPriority}, the message precedes enhancement layers. */
  void send(int peer, Message message, boolean hasPriority) {
    WireWriter writer = new WireWriter();
    writer.writeU8(message.getType().code());
    message.encode(writer);
    if (peer == context.getDeviceId()) {
      loopback.add(writer.toByteArray());
      loopbackTimer.scheduleNoLaterThan(context.getNowUs());
      return;
    }
    SframeKey key =
        findKey(
            new KeyName(
                peer, context.getDeviceId(), new WireReader(context.getBootId()).readLong()));
    if (key != null) {
      router.send(
          peer,
          hasPriority ? TrafficClass.PRIORITY_UPLOAD : TrafficClass.UPLOAD,
          new Envelope(key.encrypt(nextCounter++, NO_METADATA, writer.toByteArray())));
    }
  }

  private byte[] decrypt(int peer, byte[] sealed) {
    SframeKey key =
        findKey(new KeyName(peer, peer, SframeKey.Header.decode(new WireReader(sealed)).keyId()));
    if (key == null) {
      throw new MalformedException("device " + peer + " is not enrolled");
    }
    return key.decrypt(NO_METADATA, sealed);
  }

  private @Nullable SframeKey findKey(KeyName name) {
    if (keyring.getRoster().isRevoked(name.peer)) {
      return null;
    }
    return keys.computeIfAbsent(
        name,
        unused -> {
          byte[] pairKey = keyring.derivePairKey(name.peer, "upload from " + name.sender);
          return pairKey == null ? null : new SframeKey(name.keyId, pairKey);
        });
  }

  private void drainLoopback() {
    while (!loopback.isEmpty()) {
      dispatch(context.getDeviceId(), loopback::remove);
    }
  }

  private void dispatch(int peer, Supplier<byte[]> plaintext) {
    try {
      WireReader reader = new WireReader(plaintext.get());
      Handler<WireReader> handler = handlers.get(reader.readU8());
      if (handler != null) {
        handler.onMessage(peer, reader);
      }
    } catch (MalformedException exception) {
      context.getCounters(FootageCounter.class).increment(FootageCounter.FOOTAGE_DROPPED_INVALID);
    }
  }
}
