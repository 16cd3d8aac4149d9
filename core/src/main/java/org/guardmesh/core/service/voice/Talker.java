package org.guardmesh.core.service.voice;

import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.Announcement;
import org.guardmesh.core.transport.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One held talk button: claims the floor, holds it, yields it, and claims it again when it is free.
 */
final class Talker {
  /** Long enough for a rival's claim to cross the venue. */
  private static final long CONTENTION_US = 120_000;

  /** Frees the floor from a button that sticks. */
  static final long TIME_LIMIT_US = 60_000_000;

  private static final long RETRY_INTERVAL_US = 200_000;

  private final VoiceService service;
  private final NodeContext context;
  private final String talkgroup;
  private final int level;
  private final Timer timer;
  private @Nullable Stream stream;
  private @Nullable Bundler bundler;
  private long limitUs = Timer.NEVER;
  private boolean isRefusalReported;

  Talker(VoiceService service, NodeContext context, String talkgroup, int level) {
    this.service = service;
    this.context = context;
    this.talkgroup = talkgroup;
    this.level = level;
    timer = context.createTimer(this::onTimer);
    timer.scheduleAt(context.getNowUs());
  }

  /** Sends {@code frame}, and returns false if this device does not hold the floor. */
  boolean send(VoiceFrame frame) {
    if (bundler != null) {
      bundler.add(frame);
    }
    return bundler != null;
  }

  void release() {
    timer.cancel();
    if (stream != null) {
      stream.announce(Announcement.State.ENDED, 0);
    }
    stream = null;
    bundler = null;
  }

  /** Reacts to a change in another device's claim on the talkgroup. */
  void onRivalUpdated(Stream rival) {
    long nowUs = context.getNowUs();
    if (nowUs >= limitUs) {
      return;
    }
    if (stream == null) {
      timer.scheduleNoLaterThan(nowUs + context.getRandom().nextLong(30_000));
    } else if (!yieldIfOutranked() && bundler != null && Claim.isAlive(rival, nowUs)) {
      // The rival has missed this claim.
      timer.scheduleNoLaterThan(Math.max(nowUs, stream.getAnnouncedUs() + 50_000));
    }
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    if (nowUs >= limitUs) {
      release();
      service.getListener().onTalkRefused(talkgroup, "time_limit");
    } else if (stream != null && nowUs - stream.getAnnouncedUs() > Claim.TIMEOUT_US) {
      // The process was paused, and the others have freed the floor.
      refuse("busy");
    } else if (!yieldIfOutranked()) {
      if (stream == null) {
        claim(nowUs);
      } else {
        hold(stream, nowUs);
      }
    }
  }

  private void claim(long nowUs) {
    stream = service.openStream(talkgroup);
    stream.announce(Announcement.State.PENDING, Claim.getRank(level, false));
    timer.scheduleAt(nowUs + CONTENTION_US);
  }

  private void hold(Stream claimed, long nowUs) {
    claimed.announce(Announcement.State.LIVE, Claim.getRank(level, true));
    timer.scheduleAt(nowUs + Claim.REFRESH_US);
    if (bundler == null) {
      bundler = new Bundler(context, claimed);
      limitUs = Math.min(limitUs, nowUs + TIME_LIMIT_US);
      isRefusalReported = false;
      service.getListener().onTalkGranted(talkgroup);
    }
  }

  private boolean yieldIfOutranked() {
    boolean isOutranked =
        service.isOutranked(
            talkgroup, Claim.getRank(level, bundler != null), context.getDeviceId());
    if (isOutranked) {
      boolean isPreempted =
          bundler != null && service.isOutranked(talkgroup, Claim.getRank(level, true), 0);
      refuse(isPreempted ? "preempted" : "busy");
    }
    return isOutranked;
  }

  private void refuse(String reason) {
    release();
    timer.scheduleAt(context.getNowUs() + RETRY_INTERVAL_US);
    if (!isRefusalReported) {
      isRefusalReported = true;
      service.getListener().onTalkRefused(talkgroup, reason);
    }
  }
}
