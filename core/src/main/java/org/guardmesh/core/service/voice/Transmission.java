package org.guardmesh.core.service.voice;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.StreamWriter;
import org.jspecify.annotations.Nullable;

/**
 * The speech of one grant of the floor: sends it to command only while command needs it, and
 * reports its {@link Audience}.
 */
final class Transmission {
  /** A wall selects an emergency's channel once it has the alert, and its demand then travels. */
  private static final long EMERGENCY_GRACE_US = 700_000;

  /** Older speech would not arrive before its deadline. */
  private static final long MAX_BACKFILL_AGE_US = 250_000;

  /** The time in which speech arrives, and two demands that confirm it can return. */
  private static final long CONFIRMATION_TIMEOUT_US = 3_000_000;

  /** Outlasts a listener's join, and a change of its parent. */
  private static final long SUBSCRIBER_TIMEOUT_US = 1_000_000;

  private final NodeContext context;
  private final StreamWriter writer;
  private final DemandTable demands;
  private final BooleanSupplier isHeardOnLan;
  private final Consumer<Audience> listener;
  private final Bundler bundler;
  private final String label;
  private final boolean isScreen;
  private final long grantUs;
  private final long graceEndUs;
  private boolean isCommandBound = true;
  private long frameUs = Timer.DISTANT_PAST_US;
  private long subscriberUs = Timer.DISTANT_PAST_US;

  /** Since when a selected talkgroup's speech has been sent without a pause. */
  private long confirmableSinceUs;

  private @Nullable Audience reported;

  Transmission(
      NodeContext context,
      StreamWriter writer,
      boolean isEmergency,
      DemandTable demands,
      BooleanSupplier isHeardOnLan,
      Consumer<Audience> listener) {
    this.context = context;
    this.writer = writer;
    this.demands = demands;
    this.isHeardOnLan = isHeardOnLan;
    this.listener = listener;
    label = writer.getStream().getState().getLabel();
    isScreen = context.getConfig().role() == Role.SCREEN;
    grantUs = context.getNowUs();
    graceEndUs = grantUs + (isEmergency ? EMERGENCY_GRACE_US : 0);
    bundler = new Bundler(context, this::append);
  }

  void send(VoiceFrame frame, long spanUs) {
    long nowUs = context.getNowUs();
    if (nowUs - frameUs > VoiceFrame.MAX_AGE_US) {
      confirmableSinceUs = nowUs;
    }
    frameUs = nowUs;
    bundler.add(frame, spanUs);
  }

  /** Follows the current demands. Speech that was withheld is sent if it can still be played. */
  void updateCommandBound() {
    long nowUs = context.getNowUs();
    boolean wasCommandBound = isCommandBound;
    isCommandBound = isScreen || nowUs < graceEndUs || demands.isNeeded(label);
    if (isCommandBound && !wasCommandBound) {
      writer.pushWithheld(nowUs - MAX_BACKFILL_AGE_US);
    }
  }

  private void append(long captureUs, byte[] chunk) {
    updateCommandBound();
    writer.append(0, captureUs, List.of(chunk), false, isCommandBound, false, 0);
    reportAudience(context.getNowUs());
  }

  private void reportAudience(long nowUs) {
    subscriberUs = writer.getStream().hasChildren() ? nowUs : subscriberUs;
    boolean hasSubscriber = nowUs - subscriberUs < SUBSCRIBER_TIMEOUT_US;
    Audience.Command command = findCommandState(nowUs);
    boolean isSettled =
        command == Audience.Command.LISTENING || nowUs - grantUs >= SUBSCRIBER_TIMEOUT_US;
    if (command != null && isSettled) {
      Audience audience = new Audience(command, hasSubscriber);
      if (!audience.equals(reported)) {
        reported = audience;
        listener.accept(audience);
      }
    }
  }

  /** Returns null before the first state is known. */
  private Audience.@Nullable Command findCommandState(long nowUs) {
    if (demands.isHeard(label) || isHeardOnLan.getAsBoolean()) {
      return Audience.Command.LISTENING;
    }
    if (!isScreen && demands.countSites() > 0 && !demands.isSelected(label)) {
      confirmableSinceUs = nowUs;
      return Audience.Command.NOT_LISTENING;
    }
    if (nowUs - confirmableSinceUs >= CONFIRMATION_TIMEOUT_US) {
      return isScreen ? Audience.Command.NOT_LISTENING : Audience.Command.NOT_REACHED;
    }
    return reported == null ? null : reported.command();
  }
}
