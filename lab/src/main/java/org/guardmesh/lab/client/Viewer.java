package org.guardmesh.lab.client;

import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Set;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.lab.history.HistoryEvent;

/**
 * Shows one source's frames and previews.
 *
 * <p>The viewer records whatever its node delivers, so that the checker sees the node's errors. It
 * discards only what the node cannot have prevented: frames that expired or were in transit between
 * node and client, and the frames that depend on those.
 */
final class Viewer {
  /** The feed is watched while either of these requests it. */
  enum Requester {
    SCRIPT,
    WALL
  }

  /** What the page's tile would show. */
  enum Picture {
    SHOWN,
    /** The radio or the screen can be the cause. */
    LATE,
    /** The camera alone is the cause. */
    FAULTY,
    /** Another camera would be refused too. */
    REFUSED
  }

  private final Set<Requester> requesters = EnumSet.noneOf(Requester.class);
  private final ClientContext context;
  private final int source;
  private final BitSet shownFrames = new BitSet();
  private boolean isWatching;
  private long lastPreviewNumber;
  private long pictureDeadlineUs = Long.MIN_VALUE;
  private String refusal = "";

  /** Until this time, frames of an ended request can still be in transit from the node. */
  private long drainEndUs = Long.MIN_VALUE;

  /** Whether the node can believe that a frame was shown which was not. */
  private boolean hasDiverged;

  Viewer(ClientContext context, int source) {
    this.context = context;
    this.source = source;
  }

  void start(Requester requester) {
    requesters.add(requester);
    context.history.accept(
        new HistoryEvent.Watch(context.clock.getTimeMs(), context.deviceId, source));
    if (!isWatching) {
      isWatching = true;
      hasDiverged = context.clock.getTimeUs() <= drainEndUs;
      shownFrames.clear();
      lastPreviewNumber = -1;
      refusal = "";
      context.getSession().watch(source);
    }
  }

  void stop(Requester requester) {
    requesters.remove(requester);
    if (!requesters.isEmpty()) {
      return;
    }
    isWatching = false;
    drainEndUs = context.clock.getTimeUs() + VideoFrame.MAX_AGE_US;
    context.history.accept(
        new HistoryEvent.Unwatch(context.clock.getTimeMs(), context.deviceId, source));
    context.getSession().unwatch(source);
  }

  void onFrame(VideoFrame frame) {
    if (isDraining()) {
      return;
    }
    if (!context.media.isIntact(source, frame)) {
      context.reportCorruption("video frame " + source + "/" + frame.number());
    } else if (context.isExpired(frame.getDeadlineUs())) {
      hasDiverged = true;
      if (frame.layer() == 0 && isWatching) {
        context.getSession().watch(source); // Restarts delivery from a keyframe.
      }
    } else if (!hasDiverged || isDecodable(frame)) {
      shownFrames.set((int) frame.number());
      pictureDeadlineUs = frame.getDeadlineUs();
      refusal = "";
      context.history.accept(
          new HistoryEvent.VideoShow(
              context.clock.getTimeMs(), context.deviceId, source, frame.number()));
    }
  }

  void onPreview(Preview preview) {
    if (isDraining()) {
      return;
    }
    byte[] expected = context.media.createPreview(source, preview.number());
    if (!Arrays.equals(preview.payload(), expected)) {
      context.reportCorruption("preview " + source + "/" + preview.number());
    } else if (!context.isExpired(preview.getDeadlineUs())
        && (!hasDiverged || preview.number() > lastPreviewNumber)) {
      lastPreviewNumber = preview.number();
      pictureDeadlineUs = Math.max(pictureDeadlineUs, preview.getDeadlineUs());
      context.history.accept(
          new HistoryEvent.PreviewShow(
              context.clock.getTimeMs(), context.deviceId, source, preview.number()));
    }
  }

  Picture getPicture() {
    if (!context.isExpired(pictureDeadlineUs)) {
      return Picture.SHOWN;
    }
    return switch (refusal) {
      case "", "waiting_for_keyframe", "no_key" -> Picture.LATE;
      case "unreachable", "not_publishing", "frame_too_large" -> Picture.FAULTY;
      default -> Picture.REFUSED;
    };
  }

  void onRefused(String reason) {
    if (isWatching) {
      refusal = reason;
      context.history.accept(
          new HistoryEvent.VideoRefused(
              context.clock.getTimeMs(), context.deviceId, source, reason));
    }
  }

  private boolean isDraining() {
    return !isWatching && context.clock.getTimeUs() <= drainEndUs;
  }

  private boolean isDecodable(VideoFrame frame) {
    return frame.number() >= shownFrames.length()
        && (frame.isKeyframe() || shownFrames.get((int) frame.reference()));
  }
}
