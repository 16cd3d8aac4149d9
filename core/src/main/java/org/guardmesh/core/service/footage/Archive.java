package org.guardmesh.core.service.footage;

import java.util.Map;
import org.guardmesh.core.platform.Storage;

/** A recorder's durable store, as the upload protocol needs it. The driver implements it. */
public interface Archive {
  /**
   * An uploaded clip.
   *
   * @param startUs its start on this device's monotonic clock, late by the offer's transit time
   * @param isTimeExact false if {@code startUs} relies on the source's wall clock across a restart
   * @param payloadsByHash the frames that the archive lacked
   */
  record Upload(
      int source,
      ClipManifest manifest,
      long startUs,
      boolean isTimeExact,
      Map<Long, byte[]> payloadsByHash) {}

  RecorderStatus getStatus();

  /** Returns true only if a frame with this {@link ClipFrame#hash} is synced. It may forget one. */
  boolean hasFrame(long hash);

  /** Stores what {@code source} has just reported. */
  void storeBacklog(int source, Backlog backlog);

  /** Stores a clip, and calls {@code completion} once it is synced. */
  void storeClip(Upload upload, Storage.Completion completion);
}
