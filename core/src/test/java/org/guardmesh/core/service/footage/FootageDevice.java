package org.guardmesh.core.service.footage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.testing.TestDevice;

/** A test device with a footage store, a camera and, on a screen, an archive in memory. */
final class FootageDevice implements FootageStorage, Archive {
  static final int FRAME_BYTES = 5000;

  final TestDevice device;
  final Map<Long, byte[]> capturedPayloads = new LinkedHashMap<>();
  final Map<Long, byte[]> archivedPayloads = new HashMap<>();
  final List<Archive.Upload> uploads = new ArrayList<>();
  final List<Backlog> backlogs = new ArrayList<>();
  MeshNode node;
  FootageService footage;
  FootageRequester requester;
  long capacityBytes = 1L << 30;
  long diskBytes = Long.MAX_VALUE;
  boolean isArchiveFailing;

  /** Whether each append reports a failure after its bytes have reached the file. */
  boolean isSyncFailing;

  boolean isDeleteFailing;

  int keyframeRequestCount;

  /** Whether the camera answers a keyframe request. */
  boolean isKeyframeOnRequest;

  private int answeredRequestCount;
  private final List<VideoFrame> capturedFrames = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nextNumber;

  FootageDevice(TestDevice device) {
    this.device = device;
  }

  void boot() {
    node = device.bootNode(createListener());
    try {
      footage = node.openFootage(this, capacityBytes);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    if (device.getMember().role() == Role.SCREEN) {
      requester = footage.startRecorder(this);
    }
    footage.onCameraStarted("vp8");
  }

  private ClientListener createListener() {
    return (ClientListener)
        Proxy.newProxyInstance(
            ClientListener.class.getClassLoader(),
            new Class<?>[] {ClientListener.class},
            (proxy, method, arguments) -> {
              keyframeRequestCount += method.getName().equals("onKeyframeRequest") ? 1 : 0;
              return null;
            });
  }

  /** Captures one frame, and returns its hash. */
  long captureFrame() {
    byte[] payload = new byte[FRAME_BYTES];
    random.nextBytes(payload);
    long number = nextNumber++;
    boolean isKeyframe = isKeyframeOnRequest && answeredRequestCount < keyframeRequestCount;
    answeredRequestCount = keyframeRequestCount;
    long reference = isKeyframe ? VideoFrame.NO_REFERENCE : number - 1;
    VideoFrame frame = new VideoFrame(number, 0, reference, device.getTimeUs(), payload);
    capturedFrames.add(frame);
    footage.onVideoCaptured(frame);
    long hash = Hashes.hashFrame(device.getMember().id(), number, payload);
    capturedPayloads.put(hash, payload);
    return hash;
  }

  /** Returns the hashes of this camera's frames that {@code recorder} can decode. */
  List<Long> listDecodableFrames(FootageDevice recorder) {
    List<Long> hashes = new ArrayList<>();
    boolean isDecodable = false;
    for (VideoFrame frame : capturedFrames) {
      long hash = Hashes.hashFrame(device.getMember().id(), frame.number(), frame.payload());
      isDecodable = (isDecodable || frame.isKeyframe()) && recorder.hasFrame(hash);
      if (isDecodable) {
        hashes.add(hash);
      }
    }
    return hashes;
  }

  long getCount(FootageCounter counter) {
    return node.getContext().getCounters(FootageCounter.class).get(counter);
  }

  long measureClipBytes() {
    return listFileSizes().subMap("clip", "cliq").values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  @Override
  public NavigableMap<String, Long> listFileSizes() {
    NavigableMap<String, Long> sizes = new TreeMap<>();
    device.getFiles().forEach((name, bytes) -> sizes.put(name, (long) bytes.length));
    return sizes;
  }

  @Override
  public void readFileAsync(String name, Consumer<byte[]> callback) {
    device.delete("", failure -> callback.accept(device.getFiles().get(name)));
  }

  @Override
  public void append(String name, byte[] bytes, Storage.Completion completion) {
    device.delete(
        "",
        unused -> {
          long missingBytes = measureClipBytes() + bytes.length - diskBytes;
          if (bytes.length > 0 && missingBytes > 0) {
            completion.onComplete(new FootageStorage.DiskFullException("disk full", missingBytes));
          } else if (isSyncFailing) {
            device.append(name, bytes, failure -> completion.onComplete(new IOException("EIO")));
          } else {
            device.append(name, bytes, completion);
          }
        });
  }

  @Override
  public void delete(String name) {
    if (!isDeleteFailing) {
      device.delete(name, failure -> {});
    }
  }

  @Override
  public RecorderStatus getStatus() {
    return new RecorderStatus(RecorderStatus.State.RECORDING, 1000);
  }

  @Override
  public boolean hasFrame(long hash) {
    return archivedPayloads.containsKey(hash);
  }

  @Override
  public void storeBacklog(int source, Backlog backlog) {
    backlogs.add(backlog);
  }

  @Override
  public void storeClip(Archive.Upload upload, Storage.Completion completion) {
    if (!isArchiveFailing) {
      uploads.add(upload);
      archivedPayloads.putAll(upload.payloadsByHash());
    }
    device.delete(
        "",
        unused ->
            completion.onComplete(uploads.contains(upload) ? null : new IOException("disk error")));
  }
}
