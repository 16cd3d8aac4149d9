package org.guardmesh.core.service.footage;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this device's video, speech and photos on its disk until a recorder has signed for them,
 * and fetches other devices' photos. See docs/operating/evidence.md.
 */
public final class FootageService implements CaptureListener {
  /** About 3.7 hours of video at 1.2 Mbps, with speech. */
  public static final int DEFAULT_CAPACITY_MIB = 2048;

  /** About 800 by 600 pixels. In base64 it fits one API request. */
  public static final int MAX_PHOTO_BYTES = 48_000;

  /** Bounds the video that one evicted or damaged clip makes undecodable. */
  static final long MAX_KEYFRAME_INTERVAL_US = 60_000_000;

  /**
   * The state of this device's store.
   *
   * @param clipCount the clips that await upload, whose size is {@code byteCount}
   * @param evictedClipCount the clips that were deleted without a receipt since this boot
   * @param error why the last frames were not stored, or null
   */
  public record Status(
      int clipCount,
      long byteCount,
      long capacityBytes,
      long evictedClipCount,
      @Nullable String error) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final Flooder flooder;
  private final Keyring keyring;
  private final FootageStorage storage;
  private final Runnable keyframeRequester;
  private final UploadChannel channel;
  private final RecorderTable recorders;
  private final ClipStore clips;
  private final ClipWriter writer;
  private final Uploader uploader;
  private final Downloader downloader;
  private final PhotoStore photos;
  private final PhotoFetcher photoFetcher;
  private String codec = "";
  private boolean isFirstFrame;
  private boolean hasDroppedVideo;
  private long keyframeDueUs;
  private @Nullable Identity lastVideoHolder;

  /**
   * Opens the store, which holds at most {@code capacityBytes} of clips, and resumes its uploads.
   */
  public FootageService(
      NodeContext context,
      LinkLayer link,
      RoutingService routing,
      Keyring keyring,
      FootageStorage storage,
      long capacityBytes,
      BooleanSupplier hasOpenEmergency,
      Runnable keyframeRequester)
      throws IOException {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
    this.storage = storage;
    this.keyframeRequester = keyframeRequester;
    flooder = routing.getFlooder();
    channel = new UploadChannel(context, routing.getRouter(), keyring);
    recorders = new RecorderTable(context, link, flooder, keyring, new RecorderMarkers(storage));
    clips = new ClipStore(context, storage, capacityBytes);
    writer = new ClipWriter(context, storage, clips, hasOpenEmergency);
    uploader = new Uploader(context, channel, keyring, recorders, clips, writer);
    downloader = new Downloader(context, channel);
    photos = new PhotoStore(storage);
    photoFetcher = new PhotoFetcher(context, link, downloader, recorders, photos);
    BlockServer server = new BlockServer(context, channel, keyring, this::loadObject);
    channel.register(
        BlockRequest.TYPE,
        (peer, request) -> {
          if (uploader.acceptBlockRequest(peer, request)) {
            server.onRequest(peer, request);
          }
        });
  }

  /** Announces this screen as a recorder, and receives uploads into {@code archive}. */
  public FootageRequester startRecorder(Archive archive) {
    UploadReceiver receiver =
        new UploadReceiver(context, channel, keyring, downloader, photos, archive);
    FootageRequester requester = new FootageRequester(context, channel);
    channel.register(
        Backlog.TYPE,
        (source, backlog) -> {
          receiver.onBacklog(source, backlog);
          requester.onBacklog(source, backlog);
        });
    new RecorderAnnouncer(context, link, flooder, recorders, archive).start();
    return requester;
  }

  /** Returns the recorders that this device has heard of since it booted, by device ID. */
  public Map<Integer, RecorderStatus> getRecorders() {
    return recorders.getStatuses();
  }

  /** Returns whether all uploads go to recorders with lower IDs than this device's. */
  public boolean isExcludedFromUploads() {
    return recorders.listUploadTargets().stream().filter(id -> id < context.getDeviceId()).count()
        == RecorderTable.MAX_UPLOAD_TARGET_COUNT;
  }

  public Status getStatus() {
    List<StoredClip> awaiting = uploader.listAwaitingUpload();
    return new Status(
        awaiting.size() + (writer.getBlockedBytes() > 0 ? 1 : 0),
        awaiting.stream().mapToLong(clip -> clip.byteCount).sum() + writer.getBlockedBytes(),
        clips.getCapacityBytes(),
        context.getCounters(FootageCounter.class).get(FootageCounter.FOOTAGE_CLIPS_EVICTED),
        writer.getError());
  }

  /**
   * Stores a photo for an alert to refer to, and calls {@code completion} once it is synced.
   *
   * @throws RefusedException with the reason {@code invalid} or {@code too_large}
   */
  public void addPhoto(byte[] photo, Storage.Completion completion) throws RefusedException {
    checkPhoto(photo);
    addFrame(
        ClipFrame.Kind.PHOTO,
        0,
        VideoFrame.NO_REFERENCE,
        context.getNowUs(),
        "",
        photo,
        failure -> {
          if (failure == null) {
            photos.addPhoto(photo, completion);
          } else {
            completion.onComplete(failure);
          }
        });
  }

  /** Checks the size and the first bytes of {@code photo}. */
  public static void checkPhoto(byte[] photo) throws RefusedException {
    if (photo.length > MAX_PHOTO_BYTES) {
      throw new RefusedException(
          "too_large", "the photo has " + photo.length + " bytes; the limit is " + MAX_PHOTO_BYTES);
    }
    if (photo.length < 3 || new WireReader(photo).readUnsigned(3) != 0xffd8ff) {
      throw new RefusedException("invalid", "the photo is not a JPEG file");
    }
  }

  /**
   * Passes the photo that {@code source} took to {@code callback}, or null if no reachable device
   * has it.
   *
   * @throws RefusedException with the reason {@code rate_limit}
   */
  public void fetchPhoto(PhotoId id, int source, Consumer<byte @Nullable []> callback)
      throws RefusedException {
    photoFetcher.fetchPhoto(id, source, callback);
  }

  /** Queues the frames that are still in memory for the disk, before a shutdown. */
  public void close() {
    writer.close();
  }

  @Override
  public void onCameraStarted(String newCodec) {
    codec = newCodec;
    isFirstFrame = true;
  }

  @Override
  public void onVideoCaptured(VideoFrame frame) {
    long nowUs = context.getNowUs();
    // An emergency must not depend on a long pre-roll, which a full store evicts first.
    boolean needsOwnKeyframe =
        writer.pollNewEmergency()
            && keyframeDueUs - nowUs < MAX_KEYFRAME_INTERVAL_US - ClipManifest.MAX_DURATION_US;
    // An export can start the next holder's file only at a keyframe.
    Identity holder = keyring.getDirectory().getIdentity(context.getDeviceId());
    boolean hasNewHolder = lastVideoHolder != null && !holder.equals(lastVideoHolder);
    lastVideoHolder = holder;
    if (clips.pollKeyframeNeeded()
        || hasNewHolder
        || needsOwnKeyframe
        || frame.isKeyframe()
        || nowUs >= keyframeDueUs) {
      keyframeDueUs = nowUs + MAX_KEYFRAME_INTERVAL_US;
      if (!frame.isKeyframe()) {
        keyframeRequester.run();
      }
    }
    addFrame(
        isFirstFrame ? ClipFrame.Kind.FIRST_VIDEO : ClipFrame.Kind.VIDEO,
        frame.number(),
        frame.reference(),
        frame.captureTimeUs(),
        codec,
        frame.payload(),
        this::onVideoStored);
    isFirstFrame = false;
  }

  /** The frames that are stored after a dropped one are undecodable until the next keyframe. */
  private void onVideoStored(@Nullable IOException failure) {
    if (hasDroppedVideo && failure == null) {
      keyframeDueUs = context.getNowUs();
    }
    hasDroppedVideo = failure != null;
  }

  @Override
  public boolean isStoringFootage() {
    return writer.getError() == null;
  }

  /** Private speech is not stored, because the recorder may not be in its audience. */
  @Override
  public void onVoiceCaptured(String talkgroup, VoiceFrame frame) {
    if (!keyring.getRoster().isPrivate(talkgroup)) {
      addFrame(
          ClipFrame.Kind.VOICE,
          frame.number(),
          VideoFrame.NO_REFERENCE,
          frame.captureTimeUs(),
          talkgroup,
          frame.payload(),
          failure -> {});
    }
  }

  @Override
  public void onMediaDiscarded(Discard discard) {
    addFrame(
        discard.isVoice() ? ClipFrame.Kind.DISCARDED_VOICE : ClipFrame.Kind.DISCARDED_VIDEO,
        context.getNowUs(), // The number makes the marker's hash unique.
        Math.max(0, discard.endUs() - discard.startUs()),
        discard.endUs(),
        ClipFrame.toLabel(discard.cause()),
        new byte[1],
        failure -> {});
  }

  private void addFrame(
      ClipFrame.Kind kind,
      long number,
      long reference,
      long captureUs,
      String label,
      byte[] payload,
      Storage.Completion completion) {
    int source = context.getDeviceId();
    long hash = Hashes.hashFrame(source, number, payload);
    recorders.onFrameCaptured();
    writer.addFrame(
        new ClipFrame(kind, number, reference, captureUs, label, payload.length, hash),
        payload,
        keyring.getDirectory().getIdentity(source),
        completion);
    uploader.startPolling();
  }

  private void loadObject(ObjectKey key, Consumer<byte @Nullable []> callback) {
    if (key instanceof ObjectKey.Photo photo) {
      photos.readPhoto(photo.id(), callback);
    } else if (key instanceof ObjectKey.Manifest manifest) {
      loadClip(manifest.id(), file -> file.manifest().encode(), callback);
    } else if (key instanceof ObjectKey.Payloads payloads) {
      loadClip(payloads.id(), file -> file.joinPayloads(payloads.indexes()), callback);
    }
  }

  private void loadClip(
      ClipId id, Function<ClipFile, byte[]> encoder, Consumer<byte @Nullable []> callback) {
    StoredClip clip = clips.findClip(id);
    if (clip == null || writer.isOpen(clip)) {
      callback.accept(null);
      return;
    }
    storage.readFileAsync(
        clip.getFileName(),
        bytes -> {
          if (bytes == null) {
            clip.readFailureCount++;
            callback.accept(null);
          } else {
            ClipFile file = ClipFile.parse(clip, bytes);
            clip.manifestHash = ClipReceipt.hashManifest(file.manifest());
            callback.accept(encoder.apply(file));
          }
        });
  }
}
