package org.guardmesh.lab.check;

import java.util.HashMap;
import java.util.Map;
import org.guardmesh.lab.history.HistoryEvent;

/** The metrics of orders' photos. */
final class PhotoCheck {
  private static final double DEADLINE_MS = 5_000;

  private record Photo(HistoryEvent.PhotoSend send, Map<Integer, Double> shownMsByDevice) {}

  private final Roster roster;
  private final Connectivity connectivity;
  private final Findings findings;
  private final Map<String, Photo> photosByKey = new HashMap<>();

  PhotoCheck(Roster roster, Connectivity connectivity, Findings findings) {
    this.roster = roster;
    this.connectivity = connectivity;
    this.findings = findings;
  }

  void recordEvent(HistoryEvent event) {
    if (event instanceof HistoryEvent.PhotoSend send) {
      photosByKey.put(send.key(), new Photo(send, new HashMap<>()));
    } else if (event instanceof HistoryEvent.PhotoShow show) {
      Photo photo = photosByKey.get(show.key());
      if (photo == null) {
        findings.addViolation(
            Promise.CORRUPT,
            "device %d shows a photo that order %s lacks",
            show.device(),
            show.key());
      } else {
        photo.shownMsByDevice().putIfAbsent(show.device(), show.timeMs());
      }
    }
  }

  void finish() {
    Samples delaysMs = new Samples();
    for (Photo photo : photosByKey.values()) {
      for (int device : roster.clients()) {
        if (!roster.isScreen(device)) {
          connectivity
              .getConnected(photo.send().device(), device)
              .addDelay(
                  delaysMs,
                  photo.send().timeMs(),
                  photo.shownMsByDevice().get(device),
                  DEADLINE_MS);
        }
      }
    }
    Share timely = new Share();
    timely.add((double) delaysMs.countBetween(0, DEADLINE_MS), delaysMs.getCount());
    findings.addShare("photo_reach_share", timely);
    findings.addDistribution("photo_reach", delaysMs);
  }
}
