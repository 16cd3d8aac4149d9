package org.guardmesh.core.service.footage;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/** The newest photos that this device took or fetched. The copy for the evidence is a clip. */
final class PhotoStore {
  private static final int MAX_PHOTO_COUNT = 256;
  private static final Pattern FILE_NAME = Pattern.compile("photo-v1_(\\d{10})_([0-9a-f]{32})");

  private final FootageStorage storage;

  /** From oldest to newest. */
  private final Map<PhotoId, String> fileNames = new LinkedHashMap<>();

  private long nextSequence;

  PhotoStore(FootageStorage storage) throws IOException {
    this.storage = storage;
    for (String fileName : storage.listFileSizes().keySet()) {
      Matcher matcher = FILE_NAME.matcher(fileName);
      if (matcher.matches()) {
        nextSequence = Long.parseLong(matcher.group(1)) + 1;
        indexFile(new PhotoId(matcher.group(2)), fileName);
      }
    }
  }

  boolean hasPhoto(PhotoId id) {
    return fileNames.containsKey(id);
  }

  void addPhoto(byte[] photo, Storage.Completion completion) {
    PhotoId id = PhotoId.compute(photo);
    String fileName = String.format(Locale.ROOT, "photo-v1_%010d_%s", nextSequence++, id.hex());
    storage.append(
        fileName,
        photo,
        failure -> {
          if (failure == null) {
            indexFile(id, fileName);
          } else {
            storage.delete(fileName);
          }
          completion.onComplete(failure);
        });
  }

  /** Passes the photo, or null if it is missing or damaged, to {@code callback} now or later. */
  void readPhoto(PhotoId id, Consumer<byte @Nullable []> callback) {
    String fileName = fileNames.get(id);
    if (fileName == null) {
      callback.accept(null);
      return;
    }
    storage.readFileAsync(
        fileName,
        photo -> {
          boolean isDamaged = photo != null && !PhotoId.compute(photo).equals(id);
          if (isDamaged) {
            deletePhoto(id);
          }
          callback.accept(isDamaged ? null : photo);
        });
  }

  private void indexFile(PhotoId id, String fileName) {
    deletePhoto(id);
    fileNames.put(id, fileName);
    if (fileNames.size() > MAX_PHOTO_COUNT) {
      deletePhoto(fileNames.keySet().iterator().next());
    }
  }

  private void deletePhoto(PhotoId id) {
    String fileName = fileNames.remove(id);
    if (fileName != null) {
      storage.delete(fileName);
    }
  }
}
