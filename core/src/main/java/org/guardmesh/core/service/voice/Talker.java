package org.guardmesh.core.service.voice;

import java.util.function.Consumer;
import java.util.function.Function;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.StreamWriter;
import org.guardmesh.core.transport.Transport;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.MediaProfile;
import org.jspecify.annotations.Nullable;

/**
 * One held talk button: claims the floor, holds it, yields it, and claims it again when it is free.
 */
final class Talker {
  /** Long enough for a competing claim to cross the venue. */
  private static final long CONTENTION_US = 120_000;

  /** Frees the floor from a button that sticks. Only time with the floor counts. */
  static final long TIME_LIMIT_US = 60_000_000;

  private static final long RETRY_INTERVAL_US = 200_000;

  /**
   * No claim is granted this soon after the floor became free, so that every waiting button can
   * learn of that, by a flood or at its next retry, and its claim can cross the venue.
   */
  private static final long HANDOVER_US = RETRY_INTERVAL_US + CONTENTION_US;

  /** Each attempt on a full path loses a word, so the wait doubles from one refusal to the next. */
  private static final long MIN_AIRTIME_WAIT_US = 1_000_000;

  private static final long MAX_AIRTIME_WAIT_US = 8_000_000;
  private static final String NO_AIRTIME = "no_airtime";

  private final NodeContext context;
  private final Transport transport;
  private final Claims claims;
  private final VoiceApi.Listener listener;
  private final Consumer<Stream> claimListener;
  private final Function<StreamWriter, Transmission> transmissionFactory;
  private final String talkgroup;
  private final int level;
  private final long pressUs;
  private final Timer timer;
  private Precedence precedence;
  private long lastHeldUs = Timer.DISTANT_PAST_US;
  private @Nullable StreamWriter writer;
  private @Nullable Transmission transmission;
  private long limitUs = Timer.NEVER;
  private long remainingUs = TIME_LIMIT_US;
  private final Backoff airtimeBackoff = new Backoff(MIN_AIRTIME_WAIT_US, MAX_AIRTIME_WAIT_US);
  private long claimAllowedUs;
  private String reportedReason = "";

  Talker(
      NodeContext context,
      Transport transport,
      Claims claims,
      VoiceApi.Listener listener,
      Consumer<Stream> claimListener,
      Function<StreamWriter, Transmission> transmissionFactory,
      String talkgroup,
      int level) {
    this.context = context;
    this.transport = transport;
    this.claims = claims;
    this.listener = listener;
    this.claimListener = claimListener;
    this.transmissionFactory = transmissionFactory;
    this.talkgroup = talkgroup;
    this.level = level;
    pressUs = context.getNowUs();
    precedence = Precedence.createPending(level, 0);
    timer = context.createTimer(this::onTimer);
    timer.scheduleAt(context.getNowUs());
  }

  /** Sends {@code frame}, and returns false if this device does not hold the floor. */
  boolean send(VoiceFrame frame) {
    if (transmission == null || writer == null) {
      return false;
    }
    boolean isDistantEmergency = level != Precedence.NORMAL && transport.hasLongPaths();
    transmission.send(
        frame,
        Bundler.getSpanUs(claims.countAlive(), transport.isLatencyBound(), isDistantEmergency));
    if (writer.isRefused()) {
      timer.scheduleAt(context.getNowUs());
    }
    return true;
  }

  void onDemand() {
    if (transmission != null) {
      transmission.updateCommandBound();
    }
  }

  void release() {
    timer.cancel();
    if (writer != null) {
      writer.announce(Announcement.Phase.ENDED, precedence.encode(), 0, Flooder.UNLIMITED_HOPS);
      claims.add(writer.getStream());
    }
    writer = null;
    transmission = null;
  }

  /** Reacts to a change in another button's claim on the talkgroup. */
  void onCompetingClaim(Stream claim) {
    long nowUs = context.getNowUs();
    if (nowUs >= limitUs) {
      return;
    }
    if (writer == null) {
      timer.scheduleNoLaterThan(nowUs + context.getRandom().nextLong(30_000));
      return;
    }
    long announcedUs = writer.getStream().getState().getAnnouncedUs();
    if (!yieldIfOutranked() && transmission != null && Claims.isAlive(claim, nowUs)) {
      // The other device has missed this claim.
      timer.scheduleNoLaterThan(Math.max(nowUs, announcedUs + 50_000));
    }
  }

  private void onTimer() {
    long nowUs = context.getNowUs();
    if (writer == null) {
      lastHeldUs = Math.max(lastHeldUs, claims.getLastHeldUs(talkgroup, level));
      precedence = Precedence.createPending(level, Math.max(0, lastHeldUs - pressUs));
    }
    if (writer != null && Claims.hasLapsed(writer.getStream(), nowUs)) {
      // The process was paused, and the others have freed the floor. It is busy only if one of them
      // has taken it, which the next claim finds out.
      pauseTimeLimit(writer.getStream().getState().getAnnouncedUs());
      release();
      timer.scheduleAt(nowUs + RETRY_INTERVAL_US);
    } else if (nowUs >= limitUs) {
      release();
      listener.onTalkRefused(talkgroup, "time_limit");
    } else if (writer != null && writer.isRefused()) {
      long airtimeWaitUs = airtimeBackoff.takeIntervalUs();
      claimAllowedUs = nowUs + airtimeWaitUs + context.getRandom().nextLong(airtimeWaitUs);
      refuse(NO_AIRTIME);
    } else if (!yieldIfOutranked()) {
      if (writer == null) {
        claim(nowUs);
      } else {
        hold(writer, nowUs);
      }
    }
  }

  private void claim(long nowUs) {
    FlowClass flowClass = level == Precedence.NORMAL ? FlowClass.VOICE : FlowClass.EMERGENCY_VOICE;
    boolean isAdmitted = nowUs >= claimAllowedUs && transport.admits(flowClass);
    if (!isAdmitted && nowUs >= claimAllowedUs && transport.isLoadUnderestimated()) {
      // Without a random wait, all refused buttons would take the same headroom at once.
      long maxWaitUs = RETRY_INTERVAL_US * Math.max(1, claims.countAlive());
      claimAllowedUs =
          nowUs + 1 + context.getRandom().nextLong(Math.min(MAX_AIRTIME_WAIT_US, maxWaitUs));
    }
    if (!isAdmitted) {
      refuse(NO_AIRTIME);
      return;
    }
    writer = transport.open(MediaProfile.VOICE, flowClass, talkgroup);
    writer.announce(Announcement.Phase.PENDING, precedence.encode(), 0, Flooder.UNLIMITED_HOPS);
    timer.scheduleAt(Math.max(nowUs + CONTENTION_US, lastHeldUs + HANDOVER_US));
    claimListener.accept(writer.getStream());
  }

  private void hold(StreamWriter claimed, long nowUs) {
    long intervalUs = claims.getRefreshIntervalUs();
    precedence = Precedence.createGranted(level);
    claimed.announce(
        Announcement.Phase.LIVE, precedence.encode(), intervalUs, Flooder.UNLIMITED_HOPS);
    timer.scheduleAt(nowUs + intervalUs);
    if (transmission == null) {
      transmission = transmissionFactory.apply(claimed);
      limitUs = nowUs + remainingUs;
      reportedReason = "";
      listener.onTalkGranted(talkgroup);
    }
  }

  private boolean yieldIfOutranked() {
    boolean isOutranked = claims.isOutranked(talkgroup, precedence, context.getDeviceId());
    if (isOutranked) {
      boolean isPreempted = transmission != null && claims.isOutranked(talkgroup, precedence, 0);
      refuse(isPreempted ? "preempted" : "busy");
    }
    return isOutranked;
  }

  private void pauseTimeLimit(long floorLostUs) {
    if (limitUs != Timer.NEVER) {
      remainingUs = Math.max(0, limitUs - floorLostUs);
      limitUs = Timer.NEVER;
    }
  }

  /** Refuses the floor. A preemption already implies that the floor is busy afterwards. */
  private void refuse(String reason) {
    pauseTimeLimit(context.getNowUs());
    release();
    timer.scheduleAt(context.getNowUs() + RETRY_INTERVAL_US);
    if (reportedReason.isEmpty()
        || reportedReason.equals(NO_AIRTIME) != reason.equals(NO_AIRTIME)) {
      reportedReason = reason;
      listener.onTalkRefused(talkgroup, reason);
    }
  }
}
