package org.guardmesh.lab.baseline;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;

/**
 * Reassembles one source's frames and plays those that are decodable, in order.
 *
 * <p>It also fills while nobody watches. A flooded feed reaches every node anyway, so a new viewer
 * starts at once from the latest keyframe.
 */
final class FeedBuffer {
  private final int source;
  private final VideoApi.Listener listener;
  private final TreeMap<Long, Assembly> assemblies = new TreeMap<>();
  private boolean isWatched;
  private long latestShown = -1;

  private static final class Assembly {
    private final Fragment header;
    private final long arrivalUs;
    private final Map<Integer, Fragment> fragments = new HashMap<>();
    private boolean isShown;

    Assembly(Fragment header, long arrivalUs) {
      this.header = header;
      this.arrivalUs = arrivalUs;
    }
  }

  FeedBuffer(int source, VideoApi.Listener listener) {
    this.source = source;
    this.listener = listener;
  }

  boolean isWatched() {
    return isWatched;
  }

  boolean hasShownFrame() {
    return latestShown >= 0;
  }

  void setWatched(boolean isNowWatched, long nowUs) {
    // A client repeats its request after it drops a late frame, and would drop a replay again.
    if (isNowWatched != isWatched) {
      latestShown = -1;
    }
    isWatched = isNowWatched;
    assemblies.values().forEach(assembly -> assembly.isShown = false);
    playFrames(nowUs);
  }

  void addFragment(Fragment fragment, long nowUs) {
    assemblies
        .computeIfAbsent(fragment.number(), unused -> new Assembly(fragment, nowUs))
        .fragments
        .put(fragment.index(), fragment);
    playFrames(nowUs);
  }

  private void playFrames(long nowUs) {
    while (!assemblies.isEmpty()
        && assemblies.firstEntry().getValue().arrivalUs < nowUs - VideoFrame.MAX_AGE_US) {
      assemblies.pollFirstEntry();
    }
    if (!isWatched) {
      return;
    }
    for (Assembly assembly : assemblies.tailMap(latestShown, false).values()) {
      Fragment header = assembly.header;
      Assembly reference = assemblies.get(header.reference());
      if (assembly.fragments.size() >= Fragment.countFragments(header.frameBytes())
          && (header.reference() == VideoFrame.NO_REFERENCE
              || (reference != null && reference.isShown))) {
        assembly.isShown = true;
        latestShown = header.number();
        byte[] payload = Fragment.joinPayload(assembly.fragments.values());
        // No clock offsets are known, so the arrival time stands in for the capture time.
        listener.onVideoFrame(
            source,
            new VideoFrame(
                header.number(), header.layer(), header.reference(), assembly.arrivalUs, payload));
      }
    }
  }
}
