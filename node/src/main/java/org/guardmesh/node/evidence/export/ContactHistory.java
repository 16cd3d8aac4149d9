package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.node.evidence.EvidenceRecord;
import org.jspecify.annotations.Nullable;

/** The periods in which each device was out of the recorder's contact, in recording time. */
final class ContactHistory {
  static final long NOT_ENDED = Long.MAX_VALUE;

  /** How long the alerts and the offers of a device can take after its return. */
  static final long CATCH_UP_MS = 90_000;

  /**
   * One device's time out of contact.
   *
   * @param startMs when it was last heard, or 0 if it never was
   * @param detectedMs when the recorder last found it missing
   * @param hasReturned false while it lasts, and if the recorder stopped observing at its end
   * @param position its last reported position, or else its post
   */
  record Outage(
      int device,
      long startMs,
      long detectedMs,
      long endMs,
      boolean hasReturned,
      Identity holder,
      String position) {}

  private final Map<Integer, List<Outage>> outagesByDevice = new TreeMap<>();
  private final Map<Integer, Long> firstContactsMs = new HashMap<>();

  /** The devices whose last outage was open at a restart, and has had no record since. */
  private final Set<Integer> unrepeatedDevices = new HashSet<>();

  void addRecord(EvidenceRecord record, long timeMs) {
    unrepeatedDevices.remove(record.device());
    if (record.number() == 0 && record.reference() != 0) {
      firstContactsMs.put(record.device(), timeMs);
      if (!outagesByDevice.containsKey(record.device())) {
        return;
      }
    }
    long offsetMs = timeMs - record.wallTimeMs();
    List<Outage> outages =
        outagesByDevice.computeIfAbsent(record.device(), unused -> new ArrayList<>());
    boolean hasEnded = record.reference() != 0;
    Outage added =
        new Outage(
            record.device(),
            record.number() == 0 ? 0 : record.number() + offsetMs,
            timeMs,
            hasEnded ? record.reference() + offsetMs : NOT_ENDED,
            hasEnded,
            Identity.decode(new WireReader(record.payload())),
            record.texts().get(0));
    Outage last = outages.isEmpty() ? null : outages.get(outages.size() - 1);
    if (last == null || added.startMs >= last.endMs) {
      outages.add(added);
    } else {
      outages.set(
          outages.size() - 1,
          withEnd(last, hasEnded ? last.detectedMs : added.detectedMs, added.endMs, hasEnded));
    }
  }

  /** Ends every outage at a restart or a loss. The recorder then repeats those that continue. */
  void endOutages(long timeMs, boolean isRestart) {
    for (List<Outage> outages : outagesByDevice.values()) {
      Outage last = outages.get(outages.size() - 1);
      if (last.endMs == NOT_ENDED) {
        outages.set(outages.size() - 1, withEnd(last, last.detectedMs, timeMs, false));
        if (isRestart) {
          unrepeatedDevices.add(last.device);
        }
      }
    }
  }

  /** A recorder that restarts without its contact table cannot repeat an outage that continues. */
  boolean mayContinue(Outage outage) {
    List<Outage> outages = listOutages(outage.device);
    return outage.endMs == NOT_ENDED
        || (unrepeatedDevices.contains(outage.device)
            && outage.equals(outages.get(outages.size() - 1)));
  }

  private static Outage withEnd(Outage outage, long detectedMs, long endMs, boolean hasReturned) {
    return new Outage(
        outage.device,
        outage.startMs,
        detectedMs,
        endMs,
        hasReturned,
        outage.holder,
        outage.position);
  }

  List<Outage> listOutages() {
    return outagesByDevice.values().stream().flatMap(List::stream).toList();
  }

  List<Outage> listOutages(int device) {
    return outagesByDevice.getOrDefault(device, List.of());
  }

  /** Returns the start of an outage that may have delayed what arrived at {@code timeMs}. */
  @Nullable Long findOutageStartMs(int device, long timeMs) {
    return listOutages(device).stream()
        .filter(outage -> outage.startMs != 0 && outage.startMs <= timeMs)
        .filter(outage -> timeMs - CATCH_UP_MS <= outage.endMs)
        .map(Outage::startMs)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code device} reported for the first time at about {@code timeMs}. */
  boolean isNearFirstContact(int device, long timeMs) {
    Long firstMs = firstContactsMs.get(device);
    return firstMs != null && Math.abs(timeMs - firstMs) <= AlertSelector.MAX_UNNOTICED_DELAY_MS;
  }
}
