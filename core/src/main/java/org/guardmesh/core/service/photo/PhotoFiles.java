package org.guardmesh.core.service.photo;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.footage.PhotoId;
import org.jspecify.annotations.Nullable;

/** The verified photos of this node, in memory and in one file each. */
final class PhotoFiles {
  private static final String FILE_PREFIX = "order-photo-v1_";
  private static final long RETRY_INTERVAL_US = 5_000_000;

  private final Storage storage;
  private final NodeContext context;
  private final Counters<PhotoCounter> counters;
  private final Map<PhotoId, byte[]> photos = new LinkedHashMap<>();

  /** The photos that may have a file, also an unreadable, a partial or an erased one. */
  private final Set<PhotoId> fileIds = new LinkedHashSet<>();

  private final Set<PhotoId> syncedIds = new LinkedHashSet<>();
  private final Set<PhotoId> failedDeletionIds = new LinkedHashSet<>();
  private final Timer retryTimer;

  PhotoFiles(NodeContext context, Storage storage) {
    this.context = context;
    this.storage = storage;
    counters = context.getCounters(PhotoCounter.class);
    retryTimer =
        context.createTimer(() -> List.copyOf(failedDeletionIds).forEach(this::deleteFile));
    try {
      for (String name : storage.listFiles()) {
        PhotoId id =
            name.startsWith(FILE_PREFIX)
                ? PhotoId.parse(name.substring(FILE_PREFIX.length()))
                : null;
        if (id != null) {
          loadFile(id);
        }
      }
    } catch (IOException exception) {
      counters.increment(PhotoCounter.ORDER_PHOTO_DISK_FAILURES);
    }
  }

  private void loadFile(PhotoId id) {
    fileIds.add(id);
    try {
      byte[] photo = storage.readFile(FILE_PREFIX + id.hex());
      if (PhotoId.compute(photo).equals(id)) {
        photos.put(id, photo);
        syncedIds.add(id);
      }
    } catch (IOException exception) {
      counters.increment(PhotoCounter.ORDER_PHOTO_DISK_FAILURES);
    }
  }

  List<PhotoId> listIds() {
    return new ArrayList<>(fileIds);
  }

  byte @Nullable [] findPhoto(PhotoId id) {
    return photos.get(id);
  }

  /** Makes {@code photo} available at once, whether or not its write succeeds. */
  void addPhoto(PhotoId id, byte[] photo) {
    photos.put(id, photo);
    if (syncedIds.contains(id)) {
      return;
    }
    if (!fileIds.add(id) || failedDeletionIds.remove(id)) {
      storage.delete(FILE_PREFIX + id.hex(), failure -> {});
    }
    storage.append(
        FILE_PREFIX + id.hex(),
        photo,
        failure -> {
          if (failure != null) {
            counters.increment(PhotoCounter.ORDER_PHOTO_DISK_FAILURES);
          } else if (photos.containsKey(id)) {
            syncedIds.add(id);
          }
        });
  }

  void erasePhoto(PhotoId id) {
    photos.remove(id);
    syncedIds.remove(id);
    fileIds.remove(id);
    counters.increment(PhotoCounter.ORDER_PHOTO_ERASED);
    deleteFile(id);
  }

  private void deleteFile(PhotoId id) {
    failedDeletionIds.remove(id);
    storage.delete(
        FILE_PREFIX + id.hex(),
        failure -> {
          if (failure != null && !fileIds.contains(id)) {
            counters.increment(PhotoCounter.ORDER_PHOTO_DISK_FAILURES);
            failedDeletionIds.add(id);
            retryTimer.scheduleNoLaterThan(context.getNowUs() + RETRY_INTERVAL_US);
          }
        });
  }
}
