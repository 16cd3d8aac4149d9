package org.guardmesh.core.service.privacy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.video.FixedCameraApi;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;
import org.jspecify.annotations.Nullable;

/** Encrypts video for the permitted viewers while the venue restricts watching. */
public final class PrivateVideo implements VideoApi, VideoApi.Listener {
  /**
   * Starts an encrypted payload, so that a viewer needs no agreement with the source on when the
   * restriction began. A plaintext that starts with these bytes is encrypted in any case.
   */
  static final long MARKER = 0xff_53_46_72_61_6d_65_01L;

  /** Merges the requests of the frames that arrive within this time. */
  private static final long KEYFRAME_REQUEST_DELAY_US = 100_000;

  private final Set<Integer> watchedSources = new LinkedHashSet<>();

  /** The sources of which a frame was lost here, so that only a keyframe can be decoded. */
  private final Set<Integer> interruptedSources = new HashSet<>();

  private final Set<Integer> pendingKeyframeRequests = new LinkedHashSet<>();
  private final Timer keyframeTimer;
  private boolean isWatchingPermitted;

  /** When watching was last forbidden. The cache can hold older frames that were already shown. */
  private long forbiddenUs = Timer.DISTANT_PAST_US;

  private final NodeContext context;
  private final Directory directory;
  private final Encryptor encryptor;
  private final Decryptor decryptor;
  private final VideoApi.Listener listener;

  @SuppressWarnings("NullAway.Init") // The two refer to each other, so attach sets it.
  private VideoApi mesh;

  PrivateVideo(
      NodeContext context,
      Directory directory,
      Encryptor encryptor,
      Decryptor decryptor,
      VideoApi.Listener listener) {
    this.context = context;
    this.directory = directory;
    this.encryptor = encryptor;
    this.decryptor = decryptor;
    this.listener = listener;
    this.keyframeTimer = context.createTimer(this::sendKeyframeRequests);
  }

  void attach(VideoApi meshVideo) {
    mesh = meshVideo;
    isWatchingPermitted = directory.mayWatch(context.getDeviceId());
    directory.addChangeListener(this::onDirectoryChanged);
  }

  @Override
  public void startPublishing(String codec) throws RefusedException {
    directory.checkNotSuspended(context.getDeviceId());
    directory.checkNotObserver(context.getDeviceId(), "publish video");
    mesh.startPublishing(codec);
    if (directory.isVideoRestricted()) {
      encryptor.prepareKey(KeyName.VIDEO);
    }
  }

  @Override
  public void publishFrame(VideoFrame frame) throws RefusedException {
    if (frame.layer() == 0 && frame.payload().length > VideoFrame.MAX_PAYLOAD_BYTES) {
      reportOversizedFrame();
    }
    mesh.publishFrame(encryptFrame(frame));
  }

  private VideoFrame encryptFrame(VideoFrame frame) throws RefusedException {
    PrivacyService.checkPayloadSize("video", frame.payload(), VideoFrame.MAX_PAYLOAD_BYTES);
    return replacePayload(frame, encryptIfRestricted(frame.number(), frame.payload()));
  }

  @Override
  public void publishPreview(Preview preview) throws RefusedException {
    PrivacyService.checkPayloadSize("preview", preview.payload(), Preview.MAX_PAYLOAD_BYTES);
    byte[] payload = encryptIfRestricted(getAuthenticatedNumber(preview), preview.payload());
    mesh.publishPreview(replacePayload(preview, payload));
  }

  private byte[] encryptIfRestricted(long number, byte[] plaintext) {
    if (!directory.isVideoRestricted() && !hasMarker(plaintext)) {
      return plaintext;
    }
    byte[] ciphertext = encryptor.encrypt(KeyName.VIDEO, number, plaintext);
    ByteBuffer payload = ByteBuffer.allocate(Long.BYTES + ciphertext.length);
    return payload.putLong(MARKER).put(ciphertext).array();
  }

  @Override
  public void reportOversizedFrame() {
    mesh.reportOversizedFrame();
  }

  @Override
  public void stopPublishing() {
    mesh.stopPublishing();
  }

  @Override
  public void watch(int source) {
    watchedSources.add(source);
    resetDelivery(source);
    mesh.watch(source);
  }

  @Override
  public void unwatch(int source) {
    watchedSources.remove(source);
    resetDelivery(source);
    mesh.unwatch(source);
  }

  @Override
  public void requestKeyframe(int source) {
    mesh.requestKeyframe(source);
  }

  @Override
  public void setPinned(int source, boolean isPinned, Storage.Completion completion)
      throws RefusedException {
    mesh.setPinned(source, isPinned, completion);
  }

  @Override
  public List<Integer> getPinnedSources() {
    return mesh.getPinnedSources();
  }

  @Override
  public List<Feed> getFeeds() {
    return mesh.getFeeds();
  }

  @Override
  public FixedCameraApi getFixedCameras() {
    return new EncryptedCameras();
  }

  private final class EncryptedCameras implements FixedCameraApi {
    @Override
    public void setCameras(List<FixedCamera> cameras, String codec) throws RefusedException {
      mesh.getFixedCameras().setCameras(cameras, codec);
    }

    @Override
    public List<FixedCamera> listCameras() {
      return mesh.getFixedCameras().listCameras();
    }

    @Override
    public void publishFrame(int source, VideoFrame frame) throws RefusedException {
      mesh.getFixedCameras().publishFrame(source, encryptFrame(frame));
    }
  }

  @Override
  public void onCameraDemand(int source, boolean isDemanded) {
    listener.onCameraDemand(source, isDemanded);
  }

  @Override
  public void onVideoFrame(int source, VideoFrame frame) {
    decryptIfMarked(
        source,
        frame.number(),
        frame.payload(),
        frame.getDeadlineUs(),
        plaintext -> onDecrypted(source, frame, plaintext));
  }

  @Override
  public void onPreview(int source, Preview preview) {
    decryptIfMarked(
        source,
        getAuthenticatedNumber(preview),
        preview.payload(),
        preview.getDeadlineUs(),
        plaintext -> {
          if (plaintext != null && preview.captureTimeUs() > forbiddenUs) {
            listener.onPreview(source, replacePayload(preview, plaintext));
          }
        });
  }

  private void decryptIfMarked(
      int source, long number, byte[] payload, long deadlineUs, Decryptor.Receiver receiver) {
    if (hasMarker(payload)) {
      byte[] ciphertext = Arrays.copyOfRange(payload, Long.BYTES, payload.length);
      decryptor.decrypt(source, KeyName.VIDEO, number, ciphertext, deadlineUs, receiver);
      return;
    }
    if (decryptor.discardFrames(source, KeyName.VIDEO)) {
      interruptFeed(source, "waiting_for_keyframe");
    }
    receiver.onPlaintext(payload);
  }

  @Override
  public void onPreviewRequest() {
    listener.onPreviewRequest();
  }

  @Override
  public void onVideoRefused(int source, String reason) {
    listener.onVideoRefused(source, reason);
  }

  @Override
  public void onKeyframeRequest() {
    listener.onKeyframeRequest();
  }

  private void onDecrypted(int source, VideoFrame frame, byte @Nullable [] plaintext) {
    if (plaintext != null) {
      deliverFrame(source, replacePayload(frame, plaintext));
    } else {
      interruptFeed(source, "no_key");
    }
  }

  private void interruptFeed(int source, String reason) {
    if (interruptedSources.add(source)) {
      listener.onVideoRefused(source, reason);
    }
  }

  private void deliverFrame(int source, VideoFrame frame) {
    if (frame.captureTimeUs() <= forbiddenUs) {
      interruptFeed(source, "waiting_for_keyframe");
    } else if (frame.isKeyframe()) {
      interruptedSources.remove(source);
    }
    if (interruptedSources.contains(source)) {
      // A listener must not call the video service.
      pendingKeyframeRequests.add(source);
      keyframeTimer.scheduleNoLaterThan(context.getNowUs() + KEYFRAME_REQUEST_DELAY_US);
    } else {
      listener.onVideoFrame(source, frame);
    }
  }

  private void sendKeyframeRequests() {
    pendingKeyframeRequests.retainAll(interruptedSources);
    pendingKeyframeRequests.forEach(mesh::requestKeyframe);
    pendingKeyframeRequests.clear();
  }

  private void resetDelivery(int source) {
    decryptor.discardFrames(source, KeyName.VIDEO);
    interruptedSources.remove(source);
  }

  /** The video service checks the permission when a watch starts, so each watch starts again. */
  private void onDirectoryChanged() {
    if (isWatchingPermitted != directory.mayWatch(context.getDeviceId())) {
      isWatchingPermitted = !isWatchingPermitted;
      if (!isWatchingPermitted) {
        forbiddenUs = context.getNowUs();
      }
      for (int source : new ArrayList<>(watchedSources)) {
        unwatch(source);
        watch(source);
      }
    }
  }

  private static boolean hasMarker(byte[] payload) {
    return payload.length >= Long.BYTES && ByteBuffer.wrap(payload).getLong() == MARKER;
  }

  private static VideoFrame replacePayload(VideoFrame frame, byte[] payload) {
    return new VideoFrame(
        frame.number(), frame.layer(), frame.reference(), frame.captureTimeUs(), payload);
  }

  private static Preview replacePayload(Preview preview, byte[] payload) {
    return new Preview(preview.number(), preview.captureTimeUs(), payload);
  }

  /** Negative, so that a preview's ciphertext cannot pass for a frame's, or the reverse. */
  private static long getAuthenticatedNumber(Preview preview) {
    return ~preview.number();
  }
}
