package org.guardmesh.core.service.footage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Appends this device's frames to clips in batches, one write at a time. */
final class ClipWriter {
  /** The most that a crash loses, besides a write in progress. */
  private static final long FLUSH_INTERVAL_US = 500_000;

  private static final long IDLE_TIMEOUT_US = 1_500_000;

  /** Bounds the memory that a stalled, failing or full disk can hold: about 25 s of video. */
  private static final int MAX_PENDING_BYTES = 4 << 20;

  /** How long frames wait for free space before clips are evicted and photos refused. */
  private static final long DISK_FULL_TIMEOUT_US = 5_000_000;

  /** A disk that is full again this soon after an eviction is not waited for. */
  private static final long EVICTION_MEMORY_US = 30_000_000;

  private static final int FRAME_OVERHEAD_BYTES = 128;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record PendingFrame(
      ClipFrame frame, byte[] payload, Identity holder, Storage.Completion completion) {
    int getByteCount() {
      return payload.length + FRAME_OVERHEAD_BYTES;
    }

    boolean isVideo() {
      return frame.kind() == ClipFrame.Kind.VIDEO || frame.kind() == ClipFrame.Kind.FIRST_VIDEO;
    }

    boolean isEmergencySpeech() {
      // Calls, the other reserved talkgroups, are never stored.
      return frame.kind() == ClipFrame.Kind.VOICE
          && (Talkgroups.isReserved(frame.label()) || Talkgroups.isIncidentName(frame.label()));
    }

    boolean isKeyframe() {
      return isVideo() && frame.reference() == VideoFrame.NO_REFERENCE;
    }

    boolean isPhoto() {
      return frame.kind() == ClipFrame.Kind.PHOTO;
    }
  }

  /** The clip that frames are appended to. */
  private static final class OpenClip {
    final StoredClip clip;
    final Identity holder;
    int frameCount;
    int payloadBytes;

    OpenClip(StoredClip clip, Identity holder) {
      this.clip = clip;
      this.holder = holder;
    }

    boolean canAppend(PendingFrame next) {
      return !clip.isPhoto
          && !next.isPhoto()
          && next.holder.equals(holder)
          && Math.abs(next.frame.captureUs() - clip.startUs) < ClipManifest.MAX_DURATION_US
          && frameCount < ClipManifest.MAX_FRAME_COUNT
          && payloadBytes + next.payload.length <= ClipManifest.MAX_PAYLOAD_BYTES;
    }
  }

  private final NodeContext context;
  private final FootageStorage storage;
  private final ClipStore store;
  private final EmergencyMarker marker;
  private final Counters<FootageCounter> counters;
  private final Timer timer;
  private final long bootId;
  private final ArrayDeque<PendingFrame> pending = new ArrayDeque<>();
  private int pendingBytes;
  private @Nullable OpenClip open;
  private int nextIndex;
  private boolean isWriting;

  /** Makes the next clip skip an index, which tells the recorder that footage is missing. */
  private boolean hasDropped;

  private long lastFrameUs;

  /** The last write's failure. Its frames wait in memory for a retry. */
  private @Nullable IOException writeFailure;

  /** When the present series of failures for lack of space began. */
  private long diskFullSinceUs;

  private long immediateEvictionUntilUs = Long.MIN_VALUE;
  private @Nullable String error;

  ClipWriter(
      NodeContext context,
      FootageStorage storage,
      ClipStore store,
      BooleanSupplier hasOpenEmergency) {
    this.context = context;
    this.storage = storage;
    this.store = store;
    counters = context.getCounters(FootageCounter.class);
    timer = context.createTimer(this::onTimer);
    bootId = store.getBootId();
    marker = new EmergencyMarker(context, store, hasOpenEmergency, bootId);
    if (!store.getClips().isEmpty()) {
      // An emergency's pre-roll can be in the previous boot, even if this one captures nothing.
      lastFrameUs = context.getNowUs();
      timer.scheduleAt(lastFrameUs + FLUSH_INTERVAL_US);
    }
  }

  long getBootId() {
    return bootId;
  }

  boolean hasPendingEmergencySpeech() {
    return pending.stream().anyMatch(PendingFrame::isEmergencySpeech);
  }

  /** Returns the size of the frames that wait in memory after a failed write. */
  int getBlockedBytes() {
    return writeFailure == null ? 0 : pendingBytes;
  }

  /** Returns the ID of the clip whose frames wait in memory after a failed write, or null. */
  @Nullable ClipId findBlockedClipId() {
    if (writeFailure == null) {
      return null;
    }
    if (open != null ? open.clip.isPhoto : pending.stream().allMatch(PendingFrame::isPhoto)) {
      return null;
    }
    ClipId id = open != null ? open.clip.id : getNextClipId(); // Open while a retry is in progress.
    // Other failures can leave a file with that ID, which would hide the loss of the later frames.
    return writeFailure instanceof FootageStorage.DiskFullException
        ? id
        : new ClipId(bootId, id.index() + 1);
  }

  private ClipId getNextClipId() {
    return new ClipId(bootId, nextIndex + (hasDropped ? 1 : 0));
  }

  boolean hasPendingFrames() {
    return !pending.isEmpty();
  }

  /** Returns the frames that are in memory and in no clip yet, as the range of the next clip. */
  Backlog.@Nullable Range findUnwrittenRange() {
    if (open != null || pending.stream().allMatch(PendingFrame::isPhoto)) {
      return null;
    }
    long nowUs = context.getNowUs();
    return new Backlog.Range(
        getNextClipId(),
        1,
        nowUs - pending.getFirst().frame.captureUs(),
        nowUs - pending.getLast().frame.captureUs());
  }

  /** Returns whether {@code clip} may still grow. */
  boolean isOpen(StoredClip clip) {
    return open != null && open.clip.equals(clip);
  }

  /** Returns why the last frames were dropped or are waiting, or null if they were stored. */
  @Nullable String getError() {
    return error;
  }

  /** Returns whether one of this device's emergencies has opened since the last call. */
  boolean pollNewEmergency() {
    updateEmergencyPeriod();
    return marker.pollNewEmergency();
  }

  void addFrame(ClipFrame frame, byte[] payload, Identity holder, Storage.Completion completion) {
    PendingFrame added = new PendingFrame(frame, payload, holder, completion);
    pending.add(added);
    pendingBytes += added.getByteCount();
    while (pendingBytes > MAX_PENDING_BYTES) {
      dropFrames(
          List.of(takeFrame()),
          writeFailure != null ? writeFailure : new IOException("the disk is too slow"));
    }
    lastFrameUs = context.getNowUs();
    updateEmergencyPeriod();
    timer.scheduleNoLaterThan(lastFrameUs + (added.isPhoto() ? 0 : FLUSH_INTERVAL_US));
  }

  private PendingFrame takeFrame() {
    pendingBytes -= pending.element().getByteCount();
    return pending.remove();
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    updateEmergencyPeriod();
    marker.markClips();
    flush();
    if (!isWriting && nowUs - lastFrameUs >= IDLE_TIMEOUT_US) {
      open = null;
    }
    if (isWriting || nowUs - lastFrameUs < EmergencyMarker.PRE_ROLL_US) {
      timer.scheduleAt(nowUs + FLUSH_INTERVAL_US);
    }
  }

  private void updateEmergencyPeriod() {
    marker.updatePeriod(pending.isEmpty() ? Long.MAX_VALUE : pending.element().frame.captureUs());
  }

  /** Starts writing the pending frames, unless a write is in progress. */
  private void flush() {
    while (!isWriting && !pending.isEmpty()) {
      writeBatch();
    }
  }

  /** Queues every pending frame for the disk at once, because no completion will run again. */
  void close() {
    while (!pending.isEmpty()) {
      writeBatch();
    }
  }

  private void writeBatch() {
    WireWriter bytes = new WireWriter();
    OpenClip current = open;
    if (current == null || hasDropped || !current.canAppend(pending.element())) {
      current = openClip(pending.element());
      ClipFile.writeHolder(bytes, current.holder);
    }
    StoredClip clip = current.clip;
    boolean isNewClip = current.frameCount == 0;
    List<PendingFrame> batch = new ArrayList<>();
    do {
      PendingFrame next = takeFrame();
      batch.add(next);
      ClipFile.writeFrame(bytes, clip.startUs, next.frame, next.payload);
      current.frameCount++;
      clip.mayHaveEmergencySpeech |= next.isEmergencySpeech();
      current.payloadBytes += next.payload.length;
      clip.endUs = Math.max(clip.endUs, next.frame.captureUs());
      if (next.isVideo() && clip.keyframeIndex == StoredClip.NO_INDEX) {
        store.onFirstPicture(clip, next.isKeyframe());
      }
    } while (!pending.isEmpty() && current.canAppend(pending.element()));
    marker.markClips();

    if (!store.reserveSpace(clip, bytes.getSize())) {
      abandonClip(clip, isNewClip);
      dropFrames(batch, new IOException("the footage store is full of more important footage"));
      return;
    }
    boolean hasRemainder = !pending.isEmpty();
    isWriting = true;
    storage.append(
        clip.getFileName(),
        bytes.toByteArray(),
        failure -> {
          isWriting = false;
          if (failure == null) {
            counters.add(FootageCounter.FOOTAGE_BYTES_STORED, bytes.getSize());
            onWritten(clip, batch);
            if (hasRemainder) {
              flush();
            }
          } else {
            store.addBytes(clip, -bytes.getSize());
            abandonClip(clip, isNewClip);
            onWriteFailed(clip, batch, failure);
          }
        });
  }

  private OpenClip openClip(PendingFrame first) {
    if (hasDropped) {
      hasDropped = false;
      nextIndex++;
    }
    long startUs = first.frame.captureUs();
    long startWallMs = context.getHost().getWallTimeMs() - (context.getNowUs() - startUs) / 1000;
    StoredClip clip =
        new StoredClip(
            store.getNextSequence(),
            new ClipId(bootId, nextIndex++),
            startUs,
            startWallMs,
            first.isPhoto());
    store.addClip(clip);
    open = new OpenClip(clip, first.holder);
    return open;
  }

  private void onWritten(StoredClip clip, List<PendingFrame> batch) {
    error = null;
    writeFailure = null;
    if (batch.stream().anyMatch(PendingFrame::isKeyframe)) {
      store.onKeyframeStored(clip);
    }
    if (clip.isPhoto) {
      open = null;
    }
    batch.forEach(written -> written.completion.onComplete(null));
  }

  /** No failure but a lasting lack of space may cost stored footage. */
  private void onWriteFailed(StoredClip clip, List<PendingFrame> batch, IOException failure) {
    boolean wasDiskFull = writeFailure instanceof FootageStorage.DiskFullException;
    writeFailure = failure;
    if (!(failure instanceof FootageStorage.DiskFullException cause)) {
      error = String.valueOf(failure.getMessage());
      requeueFrames(batch);
      refusePhotos(failure);
      return;
    }
    long nowUs = context.getNowUs();
    diskFullSinceUs = wasDiskFull ? diskFullSinceUs : nowUs;
    boolean isLasting =
        nowUs - diskFullSinceUs >= DISK_FULL_TIMEOUT_US || nowUs < immediateEvictionUntilUs;
    if (isLasting && store.evictClips(clip, cause.getMissingBytes(), getEvictionLimit(clip))) {
      immediateEvictionUntilUs = nowUs + EVICTION_MEMORY_US;
      requeueFrames(batch);
      flush();
    } else if (isLasting && !clip.isEmergency && marker.hasEmergencySince(clip)) {
      dropFrames(batch, cause); // The emergency's frames behind them can evict more.
      flush();
    } else {
      error = String.valueOf(cause.getMessage());
      requeueFrames(batch);
      if (isLasting) {
        refusePhotos(cause);
      }
    }
  }

  /** Photos and emergency footage yield to a full disk only when the memory is filling up too. */
  private StoredClip.Priority getEvictionLimit(StoredClip writer) {
    return pendingBytes > MAX_PENDING_BYTES / 2
        ? writer.getContentPriority()
        : StoredClip.Priority.ROUTINE;
  }

  private void requeueFrames(List<PendingFrame> batch) {
    for (int index = batch.size() - 1; index >= 0; index--) {
      pending.addFirst(batch.get(index));
      pendingBytes += batch.get(index).getByteCount();
    }
  }

  /** A client waits for the result of each photo. It is told, so the footage has no gap. */
  private void refusePhotos(IOException cause) {
    List<PendingFrame> photos =
        pending.stream().filter(PendingFrame::isPhoto).collect(Collectors.toList());
    pending.removeIf(PendingFrame::isPhoto);
    photos.forEach(photo -> pendingBytes -= photo.getByteCount());
    photos.forEach(photo -> photo.completion.onComplete(cause));
  }

  /** Closes a clip whose tail may be garbage, and deletes it if it has no synced frame. */
  private void abandonClip(StoredClip clip, boolean isNewClip) {
    open = null;
    if (isNewClip) {
      store.deleteClip(clip);
      nextIndex--;
    }
  }

  private void dropFrames(List<PendingFrame> frames, IOException cause) {
    hasDropped = true;
    for (PendingFrame dropped : frames) {
      long captureUs = dropped.frame.captureUs();
      store
          .getDroppedClips()
          .addClip(
              new ClipId(bootId, nextIndex), captureUs, captureUs, dropped.isEmergencySpeech());
    }
    error = String.valueOf(cause.getMessage());
    counters.add(FootageCounter.FOOTAGE_FRAMES_DROPPED, frames.size());
    frames.forEach(dropped -> dropped.completion.onComplete(cause));
  }
}
