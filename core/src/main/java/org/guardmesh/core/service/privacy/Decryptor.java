package org.guardmesh.core.service.privacy;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.SframeKey;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.service.video.FeedId;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Holds the keys that sources have granted to this device, and decrypts their frames. A frame that
 * precedes its key waits, with the later frames of its stream, while the key is requested.
 */
final class Decryptor {
  /** Receives the outcome of one frame. */
  interface Receiver {
    /** Called with null if the frame is not authentic, or its key did not arrive in time. */
    void onPlaintext(byte @Nullable [] plaintext);
  }

  private static final int MAX_KEY_COUNT = 512;
  private static final int MAX_QUEUED_FRAMES = 128;
  private static final long MAX_WAIT_US = 800_000;
  private static final long REQUEST_INTERVAL_US = 100_000;
  private static final long MAX_REQUEST_INTERVAL_US = 800_000;

  private static final class ReceiveKey {
    final SframeKey cipher;
    long nextCounter;

    ReceiveKey(SframeKey cipher) {
      this.cipher = cipher;
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Frame(
      KeyName keyName, long counter, long number, byte[] bytes, long expiryUs, Receiver receiver) {}

  private record StreamName(int source, String label) {}

  private static final class FrameQueue {
    final ArrayDeque<Frame> frames = new ArrayDeque<>();
    long nextRequestUs;
    long requestIntervalUs = REQUEST_INTERVAL_US;
  }

  private final NodeContext context;
  private final Router router;
  private final Keyring keyring;
  private final Counters<PrivacyCounter> counters;
  private final Timer timer;

  /** Least recently used first. An evicted key is requested again. */
  private final Map<KeyName, ReceiveKey> keys = new LinkedHashMap<>(0, 0.75f, true);

  private final Map<StreamName, FrameQueue> queues = new LinkedHashMap<>();

  Decryptor(NodeContext context, RoutingService routing, Keyring keyring) {
    this.context = context;
    this.router = routing.getRouter();
    this.keyring = keyring;
    this.counters = context.getCounters(PrivacyCounter.class);
    this.timer = context.createTimer(this::drainQueues);
    router.register(KeyGrant.TYPE, (origin, grant, hopCount) -> onGrant(grant));
    routing
        .getFlooder()
        .register(KeyGrant.TYPE, (origin, grant, sender, cost, isFirstCopy) -> onGrant(grant));
  }

  void addKey(KeyName name, byte[] baseKey) {
    keys.put(name, new ReceiveKey(new SframeKey(name.keyId(), baseKey)));
    if (keys.size() > MAX_KEY_COUNT) {
      keys.remove(keys.keySet().iterator().next());
    }
    timer.scheduleAt(context.getNowUs());
  }

  /**
   * Passes the plaintext of {@code bytes} to {@code receiver}, now or by {@code deadlineUs}. A
   * fixed camera has its device's key.
   */
  void decrypt(
      int source,
      String label,
      long frameNumber,
      byte[] bytes,
      long deadlineUs,
      Receiver receiver) {
    SframeKey.Header header;
    try {
      header = SframeKey.Header.decode(new WireReader(bytes));
    } catch (MalformedException truncated) {
      counters.increment(PrivacyCounter.MEDIA_DROPPED_NOT_AUTHENTIC);
      receiver.onPlaintext(null);
      return;
    }
    KeyName keyName = new KeyName(FeedId.getDeviceId(source), label, (int) header.keyId());
    long expiryUs = Math.min(deadlineUs, context.getNowUs() + MAX_WAIT_US);
    StreamName stream = new StreamName(source, label);
    FrameQueue queue = queues.computeIfAbsent(stream, unused -> new FrameQueue());
    queue.frames.add(new Frame(keyName, header.counter(), frameNumber, bytes, expiryUs, receiver));
    if (drainQueue(queue)) {
      queues.remove(stream);
    }
  }

  /**
   * Discards a stream's waiting frames without telling their receivers, and returns if it had any.
   */
  boolean discardFrames(int source, String label) {
    return !queues.isEmpty() && queues.remove(new StreamName(source, label)) != null;
  }

  private void onGrant(KeyGrant grant) {
    if (!grant.wrappedKeysByRecipient().containsKey(context.getDeviceId())
        || keys.containsKey(grant.name())) {
      return;
    }
    byte[] baseKey = grant.unwrapKey(keyring, context.getDeviceId());
    if (baseKey == null) {
      counters.increment(PrivacyCounter.MEDIA_KEY_DROPPED_INVALID);
    } else {
      addKey(grant.name(), baseKey);
    }
  }

  private void drainQueues() {
    queues.values().removeIf(this::drainQueue);
  }

  /**
   * Handles frames up to the first that can still wait for its key, and returns if none is left.
   */
  private boolean drainQueue(FrameQueue queue) {
    long nowUs = context.getNowUs();
    for (Frame frame = queue.frames.peek(); frame != null; frame = queue.frames.peek()) {
      ReceiveKey key = keys.get(frame.keyName());
      boolean isExpired = nowUs > frame.expiryUs() || queue.frames.size() > MAX_QUEUED_FRAMES;
      if (key == null && !isExpired) {
        requestKey(frame.keyName(), queue);
        timer.scheduleNoLaterThan(Math.min(queue.nextRequestUs, frame.expiryUs() + 1));
        return false;
      }
      queue.frames.remove();
      if (key == null || isExpired) {
        counters.increment(PrivacyCounter.MEDIA_DROPPED_NO_KEY);
        frame.receiver().onPlaintext(null);
      } else {
        frame.receiver().onPlaintext(decryptFrame(frame, key));
      }
    }
    return true;
  }

  private void requestKey(KeyName name, FrameQueue queue) {
    if (context.getNowUs() >= queue.nextRequestUs) {
      queue.nextRequestUs = context.getNowUs() + queue.requestIntervalUs;
      queue.requestIntervalUs = Math.min(MAX_REQUEST_INTERVAL_US, queue.requestIntervalUs * 3 / 2);
      counters.increment(PrivacyCounter.MEDIA_KEY_REQUESTS);
      router.send(name.source(), TrafficClass.CONTROL, new KeyRequest(name));
    }
  }

  private byte @Nullable [] decryptFrame(Frame frame, ReceiveKey key) {
    // A repeated watch delivers cached video again, so only voice has a replay check.
    if (frame.counter() < key.nextCounter && !frame.keyName().label().equals(KeyName.VIDEO)) {
      counters.increment(PrivacyCounter.MEDIA_DROPPED_NOT_AUTHENTIC);
      return null;
    }
    try {
      byte[] plaintext = key.cipher.decrypt(KeyName.createMetadata(frame.number()), frame.bytes());
      key.nextCounter = frame.counter() + 1;
      return plaintext;
    } catch (MalformedException altered) {
      counters.increment(PrivacyCounter.MEDIA_DROPPED_NOT_AUTHENTIC);
      return null;
    }
  }
}
