package org.guardmesh.lab.sim;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.guardmesh.core.service.footage.CaptureListener;
import org.guardmesh.core.service.footage.Hashes;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.lab.client.HarnessClock;

/**
 * The frames that one device has captured and, if it is a recorder, archived, over all its boots. A
 * frame that had time to be synced must be on the device's disk, or else with every recorder that
 * the device knew when it captured the frame, and with at least one.
 */
final class FootageLedger {
  /** Clips are synced every 500 ms, and a failed write is repeated after as long again. */
  static final long SYNC_US = 1_200_000;

  /** {@code prefix} is the start of the payload, by which a search of the disk finds the frame. */
  private record Capture(long timeUs, long hash, long prefix, Set<Integer> recorderIds) {}

  private record Period(long startUs, long endUs) {}

  private final int deviceId;
  private final HarnessClock clock;
  private final List<Capture> captures = new ArrayList<>();
  private final List<Period> exemptions = new ArrayList<>();
  private final Set<Long> archivedHashes = new HashSet<>();

  FootageLedger(int deviceId, HarnessClock clock) {
    this.deviceId = deviceId;
    this.clock = clock;
  }

  /** Returns the listener of one boot, whose node knows the recorders {@code recorderIds}. */
  CaptureListener createListener(Supplier<Set<Integer>> recorderIds) {
    return new CaptureListener() {
      @Override
      public void onVideoCaptured(VideoFrame frame) {
        addCapture(frame.number(), frame.payload(), recorderIds.get());
      }

      @Override
      public void onVoiceCaptured(String talkgroup, VoiceFrame frame) {
        addCapture(frame.number(), frame.payload(), recorderIds.get());
      }
    };
  }

  void addArchived(long hash) {
    archivedHashes.add(hash);
  }

  /** Allows the loss of what is captured from {@code beforeUs} ago until {@code afterUs} ahead. */
  void exempt(long beforeUs, long afterUs) {
    exemptions.add(new Period(clock.getTimeUs() - beforeUs, clock.getTimeUs() + afterUs));
  }

  void onCrash() {

    exempt(SYNC_US, 0);
  }

  /** Allows the loss of everything captured so far. */
  void clearCaptures() {
    captures.clear();
  }

  /** Audits the frames that have had time to be synced by now. */
  FootageAudit audit(SimulatedDisk disk, Map<Integer, FootageLedger> recordersById) {
    List<Capture> due = new ArrayList<>(captures);
    due.removeIf(capture -> capture.timeUs > clock.getTimeUs() - SYNC_US || isExempt(capture));
    Map<Long, Capture> missingByPrefix = new HashMap<>();

    for (Capture capture : due) {

      Set<Integer> holderIds = new HashSet<>();
      recordersById.forEach(
          (id, recorder) -> {
            if (recorder.archivedHashes.contains(capture.hash)) {
              holderIds.add(id);
            }
          });
      if (holderIds.isEmpty() || !holderIds.containsAll(capture.recorderIds)) {
        missingByPrefix.put(capture.prefix, capture);
      }
    }
    removeStored(disk, missingByPrefix.keySet());
    List<String> losses = new ArrayList<>();
    for (Capture capture : due) {
      if (missingByPrefix.containsKey(capture.prefix)) {
        losses.add(
            String.format(
                Locale.ROOT,
                "the frame that device %d captured at %d ms is neither on its disk nor with each of the recorders %s",
                deviceId,
                capture.timeUs / 1000,
                capture.recorderIds));
      }
    }
    return new FootageAudit(due.size(), losses);
  }

  private void addCapture(long number, byte[] payload, Set<Integer> recorderIds) {
    if (payload.length >= Long.BYTES) {
      captures.add(
          new Capture(
              clock.getTimeUs(),
              Hashes.hashFrame(deviceId, number, payload),
              ByteBuffer.wrap(payload).getLong(),
              Set.copyOf(recorderIds)));
    }
  }

  private boolean isExempt(Capture capture) {
    return exemptions.stream()
        .anyMatch(period -> period.startUs <= capture.timeUs && capture.timeUs <= period.endUs);
  }

  /** Searches the raw bytes, so that the audit shares no code with the store's own reader. */
  private static void removeStored(SimulatedDisk disk, Set<Long> prefixes) {
    try {
      for (String name : disk.listFiles()) {
        ByteBuffer bytes = ByteBuffer.wrap(disk.readFile(name));
        for (int offset = 0;
            offset + Long.BYTES <= bytes.limit() && !prefixes.isEmpty();
            offset++) {
          prefixes.remove(bytes.getLong(offset));
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
