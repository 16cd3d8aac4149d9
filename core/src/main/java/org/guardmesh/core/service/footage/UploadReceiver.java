package org.guardmesh.core.service.footage;

import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;

/**
 * The recorder's side of uploads: downloads what the archive lacks of each offered clip, and signs.
 */
final class UploadReceiver {
  /** Other uploads leave one of these free for one with priority. */
  private static final int MAX_ACTIVE_COUNT = 4;

  /** An offer with its clip's start on this device's clock. */
  private record Job(int source, Backlog.Offer offer, long startUs) {}

  private final NodeContext context;
  private final UploadChannel channel;
  private final Keyring keyring;
  private final Downloader downloader;
  private final PhotoStore photos;
  private final Archive archive;
  private final Counters<FootageCounter> counters;

  /** Each source's latest offer, in order of arrival. */
  private final Map<Integer, Job> queued = new LinkedHashMap<>();

  private final Map<Integer, Job> active = new HashMap<>();

  UploadReceiver(
      NodeContext context,
      UploadChannel channel,
      Keyring keyring,
      Downloader downloader,
      PhotoStore photos,
      Archive archive) {
    this.context = context;
    this.channel = channel;
    this.keyring = keyring;
    this.downloader = downloader;
    this.photos = photos;
    this.archive = archive;
    counters = context.getCounters(FootageCounter.class);
  }

  void onBacklog(int source, Backlog backlog) {
    archive.storeBacklog(source, backlog);
    if (archive.getStatus().state() != RecorderStatus.State.RECORDING) {
      return;
    }
    Backlog.Offer offer = backlog.offer();
    if (offer != null && !active.containsKey(source)) {
      queued.put(source, new Job(source, offer, context.getNowUs() - offer.ageUs()));
      startJobs();
    }
  }

  private void startJobs() {
    while (!queued.isEmpty()) {
      Job job =
          Collections.min(
              queued.values(),
              Comparator.comparing((Job each) -> !each.offer.hasPriority())
                  .thenComparing(each -> !each.offer.isUrgent()));
      if (active.size() >= (job.offer.hasPriority() ? MAX_ACTIVE_COUNT : MAX_ACTIVE_COUNT - 1)) {
        return;
      }
      queued.remove(job.source);
      active.put(job.source, job);
      downloadPart(
          job,
          new ObjectKey.Manifest(job.offer.id()),
          bytes -> onManifest(job, ClipManifest.decode(bytes)));
    }
  }

  /** A failed job just ends, because the source repeats its offer. */
  private void downloadPart(Job job, ObjectKey key, Consumer<byte[]> handler) {
    downloader.downloadObject(
        job.source,
        key,
        job.offer.hasPriority(),
        bytes -> {
          if (bytes == null) {
            finishJob(job);
            return;
          }
          try {
            handler.accept(bytes);
          } catch (MalformedException exception) {
            counters.increment(FootageCounter.FOOTAGE_DROPPED_INVALID);
            channel.send(job.source, new ClipRejection(job.offer.id()), job.offer.hasPriority());
            finishJob(job);
          }
        });
  }

  private void onManifest(Job job, ClipManifest manifest) {
    BitSet missing = new BitSet();
    int missingBytes = 0;
    for (int index = 0; index < manifest.frames().size(); index++) {
      ClipFrame frame = manifest.frames().get(index);
      if (!archive.hasFrame(frame.hash())) {
        missing.set(index);
        missingBytes += frame.byteCount();
      }
    }
    if (missingBytes == 0) {
      storeClip(job, manifest, missing, new byte[0]);
    } else {
      downloadPart(
          job,
          new ObjectKey.Payloads(job.offer.id(), missing),
          bytes -> storeClip(job, manifest, missing, bytes));
    }
  }

  private void storeClip(Job job, ClipManifest manifest, BitSet missing, byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    Map<Long, byte[]> payloads = new LinkedHashMap<>();
    for (int index : missing.stream().toArray()) {
      ClipFrame frame = manifest.frames().get(index);
      byte[] payload = reader.readBytes(frame.byteCount());
      if (Hashes.hashFrame(job.source, frame.number(), payload) != frame.hash()) {
        throw new MalformedException("frame " + frame.number() + " does not match its hash");
      }
      payloads.put(frame.hash(), payload);
      if (frame.kind() == ClipFrame.Kind.PHOTO) {
        photos.addPhoto(payload, failure -> {});
      }
    }
    archive.storeClip(
        new Archive.Upload(job.source, manifest, job.startUs, job.offer.isAgeExact(), payloads),
        failure -> {
          if (failure == null) {
            counters.increment(FootageCounter.FOOTAGE_CLIPS_RECEIVED);
            counters.add(FootageCounter.FOOTAGE_BYTES_RECEIVED, bytes.length);
            channel.send(job.source, ClipReceipt.sign(keyring, manifest), job.offer.hasPriority());
          }
          finishJob(job);
        });
  }

  private void finishJob(Job job) {
    active.remove(job.source);
    startJobs();
  }
}
