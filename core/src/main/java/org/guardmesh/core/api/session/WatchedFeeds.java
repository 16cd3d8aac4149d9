package org.guardmesh.core.api.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;
import org.jspecify.annotations.Nullable;

/** Shares each watched feed among the device's clients, and keeps it decodable for each of them. */
final class WatchedFeeds {
  private static final int MAX_WATCHES_PER_CLIENT = 64;

  /** A keyframe costs airtime on the feed's whole tree, so a slow reader rarely gets to ask. */
  private static final long KEYFRAME_RETRY_INTERVAL_US = 1_000_000;

  /**
   * The protocol reports no refusal while frames reach this node, even if one client cannot decode
   * them. With its own delay after the last frame, this keeps a refusal within 2 s.
   */
  private static final long UNDECODABLE_REFUSAL_DELAY_US = 500_000;

  private static final class Viewer {
    final SessionListener client;
    final ReferenceTracker references = new ReferenceTracker();
    final FrameNumbering numbering = new FrameNumbering();
    @Nullable String codec;
    @Nullable String refusalReason;

    /** False while queued frames may still belong to this client's earlier watch. */
    boolean isReceivingEvents;

    /** When this client is refused if it still cannot decode the feed. */
    long refusalDueUs;

    Viewer(SessionListener client, long nowUs) {
      this.client = client;
      refusalDueUs = nowUs + UNDECODABLE_REFUSAL_DELAY_US;
    }

    void refuse(int source, String reason) {
      refusalReason = reason;
      client.onVideoRefused(source, reason);
    }
  }

  private static final class Feed {
    // A listener may unwatch during an event, so events iterate over a copy.
    final List<Viewer> viewers = new ArrayList<>();
    @Nullable String refusalReason;
    long nextKeyframeRequestUs;
  }

  private final VideoApi video;
  private final ProtocolEvents events;
  private final LongSupplier clockUs;
  private final Counters<SessionCounter> counters;
  private final Map<Integer, Feed> feeds = new HashMap<>();

  WatchedFeeds(
      VideoApi video,
      ProtocolEvents events,
      LongSupplier clockUs,
      Counters<SessionCounter> counters) {
    this.video = video;
    this.events = events;
    this.clockUs = clockUs;
    this.counters = counters;
  }

  void watch(SessionListener client, int source) throws RefusedException {
    if (!removeViewer(client, source) && countWatches(client) == MAX_WATCHES_PER_CLIENT) {
      throw new RefusedException(
          "too_many_watches", "a client may watch " + MAX_WATCHES_PER_CLIENT + " feeds at once");
    }
    Feed feed = feeds.computeIfAbsent(source, unused -> new Feed());
    Viewer viewer = new Viewer(client, clockUs.getAsLong());
    feed.viewers.add(viewer);
    events.add(sessions -> startViewer(source, feed, viewer));
    // After these refusals the protocol has no watch, so it must get the request again.
    if (feed.viewers.size() == 1
        || "too_many_watches".equals(feed.refusalReason)
        || "forbidden".equals(feed.refusalReason)) {
      feed.refusalReason = null;
      video.watch(source);
    } else {
      requestKeyframe(source, feed);
    }
  }

  private static void startViewer(int source, Feed feed, Viewer viewer) {
    viewer.isReceivingEvents = true;
    // The protocol reported a standing refusal before this viewer came.
    if (feed.refusalReason != null && feed.viewers.contains(viewer)) {
      viewer.refuse(source, feed.refusalReason);
    }
  }

  void unwatch(SessionListener client, int source) {
    if (removeViewer(client, source)
        && Objects.requireNonNull(feeds.get(source)).viewers.isEmpty()) {
      feeds.remove(source);
      video.unwatch(source);
    }
  }

  void unwatchAll(SessionListener client) {
    List.copyOf(feeds.keySet()).forEach(source -> unwatch(client, source));
  }

  int countViewers(int source) {
    Feed feed = feeds.get(source);
    return feed == null ? 0 : feed.viewers.size();
  }

  void onRefused(int source, String reason) {
    Feed feed = feeds.get(source);
    if (feed != null) {
      feed.refusalReason = reason;
      for (Viewer viewer : List.copyOf(feed.viewers)) {
        if (viewer.isReceivingEvents) {
          viewer.refuse(source, reason);
        }
      }
    }
  }

  void onFrame(int source, VideoFrame frame) {
    Feed feed = feeds.get(source);
    if (feed != null) {
      feed.refusalReason = null;
      for (Viewer viewer : List.copyOf(feed.viewers)) {
        if (viewer.isReceivingEvents) {
          offerFrame(source, feed, viewer, frame);
        }
      }
    }
  }

  void onPreview(int source, Preview preview) {
    Feed feed = feeds.get(source);
    if (feed != null) {
      for (Viewer viewer : List.copyOf(feed.viewers)) {
        if (viewer.isReceivingEvents) {
          offerPreview(source, viewer, preview);
        }
      }
    }
  }

  private void offerPreview(int source, Viewer viewer, Preview preview) {
    if (clockUs.getAsLong() > preview.getDeadlineUs()) {
      counters.increment(SessionCounter.CLIENT_MEDIA_DROPPED_LATE);
    } else if (!viewer.client.canAcceptMedia()) {
      counters.increment(SessionCounter.CLIENT_VIDEO_DROPPED_SLOW_READER);
    } else {
      viewer.client.onPreview(source, preview);
    }
  }

  private void offerFrame(int source, Feed feed, Viewer viewer, VideoFrame frame) {
    if (frame.isKeyframe()) {
      // A restarted camera reuses numbers, so even a dropped keyframe invalidates older frames.
      viewer.references.reset();
    }
    long nowUs = clockUs.getAsLong();
    if (nowUs > frame.getDeadlineUs()) {
      counters.increment(SessionCounter.CLIENT_MEDIA_DROPPED_LATE);
      refuseIfDue(source, viewer, "slow_client");
    } else if (!viewer.client.canAcceptVideo(frame.layer())) {
      counters.increment(SessionCounter.CLIENT_VIDEO_DROPPED_SLOW_READER);
      if (!viewer.client.canAcceptVideo(0)) {
        refuseIfDue(source, viewer, "slow_client");
      }
    } else if (!viewer.references.canDecode(frame)) {
      counters.increment(SessionCounter.CLIENT_VIDEO_DROPPED_UNDECODABLE);
      if (frame.layer() == 0 && nowUs >= feed.nextKeyframeRequestUs) {
        requestKeyframe(source, feed);
      }
      refuseIfDue(source, viewer, "waiting_for_keyframe");
    } else {
      viewer.refusalReason = null;
      viewer.refusalDueUs = nowUs + UNDECODABLE_REFUSAL_DELAY_US;
      if (frame.isKeyframe()) {
        announceCodec(source, viewer);
      }
      viewer.references.addFrame(frame);
      // The recorder needs the source's own numbers, which its footage repeats.
      viewer.client.onVideoFrame(
          source, viewer.client.isInteractive() ? viewer.numbering.mapFrame(frame) : frame);
    }
  }

  private void refuseIfDue(int source, Viewer viewer, String reason) {
    if (clockUs.getAsLong() >= viewer.refusalDueUs && !reason.equals(viewer.refusalReason)) {
      viewer.refuse(source, reason);
    }
  }

  private void announceCodec(int source, Viewer viewer) {
    for (VideoApi.Feed liveFeed : video.getFeeds()) {
      if (liveFeed.source() == source && !liveFeed.codec().equals(viewer.codec)) {
        viewer.codec = liveFeed.codec();
        viewer.client.onVideoCodec(source, liveFeed.codec());
      }
    }
  }

  private void requestKeyframe(int source, Feed feed) {
    feed.nextKeyframeRequestUs = clockUs.getAsLong() + KEYFRAME_RETRY_INTERVAL_US;
    video.requestKeyframe(source);
  }

  private boolean removeViewer(SessionListener client, int source) {
    Feed feed = feeds.get(source);
    return feed != null && feed.viewers.removeIf(viewer -> viewer.client.equals(client));
  }

  private long countWatches(SessionListener client) {
    int watchCount = 0;
    for (Feed feed : feeds.values()) {
      for (Viewer viewer : feed.viewers) {
        watchCount += viewer.client.equals(client) ? 1 : 0;
      }
    }
    return watchCount;
  }
}
