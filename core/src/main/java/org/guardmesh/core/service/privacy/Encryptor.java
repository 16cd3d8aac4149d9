package org.guardmesh.core.service.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.SframeKey;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.TokenBucket;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.wire.WireReader;

/**
 * Encrypts this device's frames for their audience. The source makes each key and wraps it for each
 * member, so a change of the audience needs neither the venue authority nor a group agreement: the
 * next frame has a new key.
 */
final class Encryptor {
  /** The members of a larger audience request the key, since few of them watch any one feed. */
  private static final int MAX_PUSHED_AUDIENCE = 4 * KeyGrant.MAX_RECIPIENT_COUNT;

  /** A stream that starts within this time of a key's creation reuses it, and sends no grant. */
  private static final long KEY_REUSE_US = 600_000_000;

  private static final int MAX_KEY_COUNT = 512;

  private static final class SendKey {
    final KeyName name;
    final byte[] baseKey;
    final SframeKey cipher;
    final List<Integer> audience;
    final long createdUs;
    long nextCounter;
    boolean isAudienceCurrent = true;

    SendKey(KeyName name, byte[] baseKey, List<Integer> audience, long createdUs) {
      this.name = name;
      this.baseKey = baseKey;
      this.cipher = new SframeKey(name.keyId(), baseKey);
      this.audience = audience;
      this.createdUs = createdUs;
    }
  }

  private final NodeContext context;
  private final RoutingService routing;
  private final Keyring keyring;
  private final Directory directory;
  private final Decryptor decryptor;
  private final Counters<PrivacyCounter> counters;
  private final TokenBucket replyBudget = new TokenBucket(200, 400);
  private final Map<String, KeyName> currentNamesByLabel = new HashMap<>();

  /** Oldest first. A replaced key stays, for the requests of members that are slightly behind. */
  private final Map<KeyName, SendKey> keys = new LinkedHashMap<>();

  private long createdCount;

  Encryptor(NodeContext context, RoutingService routing, Keyring keyring, Decryptor decryptor) {
    this.context = context;
    this.routing = routing;
    this.keyring = keyring;
    this.directory = keyring.getDirectory();
    this.decryptor = decryptor;
    this.counters = context.getCounters(PrivacyCounter.class);
    directory.addChangeListener(() -> keys.values().forEach(key -> key.isAudienceCurrent = false));
    routing
        .getRouter()
        .register(KeyRequest.TYPE, (origin, request, hopCount) -> onRequest(origin, request));
  }

  /**
   * Distributes the key of a stream that is about to start, so that it precedes the first frame.
   */
  void prepareKey(String label) {
    SendKey key = keys.get(currentNamesByLabel.get(label));
    if (key != null && context.getNowUs() - key.createdUs > KEY_REUSE_US) {
      currentNamesByLabel.remove(label);
    }
    obtainKey(label);
  }

  byte[] encrypt(String label, long frameNumber, byte[] payload) {
    SendKey key = obtainKey(label);
    return key.cipher.encrypt(key.nextCounter++, KeyName.createMetadata(frameNumber), payload);
  }

  private SendKey obtainKey(String label) {
    SendKey key = keys.get(currentNamesByLabel.get(label));
    if (key != null && key.isAudienceCurrent) {
      return key;
    }
    List<Integer> audience = new ArrayList<>();
    for (Member member : keyring.getRoster().listMembers()) {
      if (member.id() != context.getDeviceId() && isInAudience(member.id(), label)) {
        audience.add(member.id());
      }
    }
    if (key == null || !key.audience.equals(audience)) {
      return createKey(label, audience);
    }
    key.isAudienceCurrent = true;
    return key;
  }

  private boolean isInAudience(int deviceId, String label) {
    if (directory.isAudienceUnknown() && !keyring.isCommand(deviceId)) {
      return false;
    }
    return label.equals(KeyName.VIDEO)
        ? directory.mayWatch(deviceId)
        : directory.mayListenToPrivateLabel(deviceId, label);
  }

  /** The boot ID has 128 random bits, so no key and counter repeat after a restart. */
  private SendKey createKey(String label, List<Integer> audience) {
    String purpose = "media key " + Arrays.toString(context.getBootId()) + createdCount++;
    WireReader secret = new WireReader(keyring.deriveLocalKey(purpose));
    KeyName name = new KeyName(context.getDeviceId(), label, secret.readInt() >>> 1);
    SendKey key =
        new SendKey(name, secret.readBytes(SframeKey.KEY_BYTES), audience, context.getNowUs());
    keys.put(name, key);
    currentNamesByLabel.put(label, name);
    if (keys.size() > MAX_KEY_COUNT) {
      KeyName oldest = keys.keySet().iterator().next();
      keys.remove(oldest);
      currentNamesByLabel.remove(oldest.label(), oldest);
    }
    counters.increment(PrivacyCounter.MEDIA_KEYS_CREATED);
    // A client may watch its own device's camera.
    decryptor.addKey(name, key.baseKey);
    pushKey(key);
    return key;
  }

  private void pushKey(SendKey key) {
    List<Integer> audience = key.audience;
    if (audience.size() == 1) {
      sendGrant(key, audience.get(0));
    } else if (audience.size() <= MAX_PUSHED_AUDIENCE) {
      for (int start = 0; start < audience.size(); start += KeyGrant.MAX_RECIPIENT_COUNT) {
        int end = Math.min(audience.size(), start + KeyGrant.MAX_RECIPIENT_COUNT);
        KeyGrant grant =
            KeyGrant.create(keyring, key.name, key.baseKey, audience.subList(start, end));
        routing.getFlooder().flood(TrafficClass.CONTROL, grant, Flooder.UNLIMITED_HOPS);
      }
    }
  }

  /** The request is not signed: only the device that it names can unwrap the reply. */
  private void onRequest(int requesterId, KeyRequest request) {
    SendKey key = keys.get(request.name());
    if (key != null
        && key.audience.contains(requesterId)
        && isInAudience(requesterId, key.name.label())
        && replyBudget.tryTake(1, context.getNowUs())) {
      sendGrant(key, requesterId);
    } else {
      counters.increment(PrivacyCounter.MEDIA_KEY_REQUESTS_REFUSED);
    }
  }

  private void sendGrant(SendKey key, int recipientId) {
    KeyGrant grant = KeyGrant.create(keyring, key.name, key.baseKey, List.of(recipientId));
    routing.getRouter().send(recipientId, TrafficClass.CONTROL, grant);
  }
}
