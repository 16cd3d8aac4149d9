package org.guardmesh.core.service.voice;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.LanMembers;
import org.jspecify.annotations.Nullable;

/**
 * A screen's part in telling the talkers what command plays. The screens of a LAN share their
 * {@link VoiceInterest}s, and one floods the union while anybody talks. There is no election: each
 * waits longer for a higher ID, and a flood from its LAN restarts the wait. See
 * journal/design/speech-on-demand.md.
 */
final class DemandAnnouncer {
  /** A change is repeated at intervals that double from this, in case its flood is lost. */
  private static final long MIN_INTERVAL_US = 100_000;

  private static final long MAX_INTERVAL_US = 1_200_000;

  /** A demand outlasts two lost repetitions. */
  private static final double LIFETIME_INTERVAL_COUNT = 3.5;

  /** Lets a lower screen's flood arrive on the LAN. */
  private static final long STAGGER_US = 15_000;

  /** A screen knows the interests on its LAN after two beacon intervals. */
  private static final long BOOT_DELAY_US = 1_200_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final LanMembers lan;
  private final Keyring keyring;
  private final DemandTable demands;
  private final Supplier<VoiceInterest> ownInterestSource;
  private final BooleanSupplier hasTalker;
  private final Consumer<VoiceDemand> demandSender;
  private final Map<Integer, VoiceInterest> interestsByScreen = new HashMap<>();
  private final Timer timer;
  private @Nullable VoiceInterest sharedInterest;
  private @Nullable VoiceInterest announcedInterest;
  private long announcedUs;
  private long intervalUs = MIN_INTERVAL_US;
  private int version;

  /** Whether a selection on the LAN may differ from {@link #announcedInterest}. */
  private boolean isCheckDue;

  DemandAnnouncer(
      NodeContext context,
      LinkLayer link,
      LanMembers lan,
      Keyring keyring,
      DemandTable demands,
      Supplier<VoiceInterest> ownInterestSource,
      BooleanSupplier hasTalker,
      Consumer<VoiceDemand> demandSender) {
    this.context = context;
    this.link = link;
    this.lan = lan;
    this.keyring = keyring;
    this.demands = demands;
    this.ownInterestSource = ownInterestSource;
    this.hasTalker = hasTalker;
    this.demandSender = demandSender;
    announcedUs = context.getNowUs() + BOOT_DELAY_US;
    version = context.getRandom().nextInt();
    timer = context.createTimer(this::announceIfDue);
    link.register(VoiceInterest.TYPE, this::onInterest);
    link.addBeaconSource(
        (medium, beacon) -> {
          if (medium == Medium.LAN) {
            beacon.add(ownInterestSource.get());
          }
        });
  }

  /** Reacts to a change in this screen's interest or in the claims. */
  void refresh() {
    VoiceInterest interest = ownInterestSource.get();
    boolean hasNewSelection = sharedInterest == null || !interest.hasSameSelection(sharedInterest);
    if (!interest.equals(sharedInterest)) {
      sharedInterest = interest;
      link.broadcast(
          Medium.LAN, TrafficClass.SIGNAL, interest, context.getNowUs() + MAX_INTERVAL_US);
    }
    isCheckDue |= hasNewSelection;
    if (hasNewSelection || !timer.isPending()) {
      schedule();
    }
  }

  /** Returns whether another screen on the LAN receives the speech of {@code talkerId} in time. */
  boolean isHeardOnLan(int talkerId) {
    return listLanInterests().stream().anyMatch(interest -> interest.heardIds().contains(talkerId));
  }

  /** Handles a demand that {@code origin}, which may be this screen, has flooded. */
  void onDemand(int origin, VoiceDemand demand) {
    if (!lan.contains(origin)) {
      return;
    }
    VoiceInterest interest = demand.interest();
    boolean isRepetition =
        announcedInterest != null && interest.hasSameSelection(announcedInterest);
    intervalUs = isRepetition ? Math.min(getMaxIntervalUs(), 2 * intervalUs) : MIN_INTERVAL_US;
    announcedInterest = interest;
    announcedUs = context.getNowUs();
    version = demand.version();
    // The origin may not hear this screen.
    isCheckDue |= !interest.covers(ownInterestSource.get());
    timer.cancel();
    schedule();
  }

  private void onInterest(Neighbor sender, VoiceInterest interest) {
    if (sender.getMedium() == Medium.LAN && keyring.isCommand(sender.getId())) {
      VoiceInterest previous = interestsByScreen.put(sender.getId(), interest);
      if (previous == null || !interest.hasSameSelection(previous)) {
        isCheckDue = true;
        schedule();
      }
    }
  }

  private void schedule() {
    int lowerCount = lan.listScreenIds().indexOf(context.getDeviceId());
    // All but the lowest two share one window, so that no selection waits for 59 others.
    long staggerUs =
        lowerCount < 2
            ? Math.max(0, lowerCount) * STAGGER_US
            : 2 * STAGGER_US + context.getRandom().nextLong(2 * STAGGER_US);
    long dueUs = announcedUs + (isCheckDue ? MIN_INTERVAL_US : intervalUs);
    timer.scheduleNoLaterThan(Math.max(dueUs, context.getNowUs()) + staggerUs);
  }

  private void announceIfDue() {
    List<VoiceInterest> interests = listLanInterests();
    interests.add(ownInterestSource.get());
    VoiceInterest union = VoiceInterest.merge(interests);
    List<Integer> screenIds = lan.listScreenIds();
    int siteId = screenIds.isEmpty() ? context.getDeviceId() : screenIds.get(0);
    boolean hasChanged = announcedInterest == null || !union.hasSameSelection(announcedInterest);
    // The next talker would obey the current demand before a new one could arrive.
    boolean isCorrection = (hasChanged || intervalUs < MAX_INTERVAL_US) && demands.countSites() > 0;
    isCheckDue = false;
    if (!isCorrection && !hasTalker.getAsBoolean()) {
      return;
    }
    if (hasChanged || context.getNowUs() >= announcedUs + intervalUs) {
      long lifetimeUs = (long) (LIFETIME_INTERVAL_COUNT * getMaxIntervalUs());
      demandSender.accept(new VoiceDemand(siteId, (version + 1) & 0xffff, lifetimeUs, union));
    } else {
      schedule();
    }
  }

  /** Without a LAN every screen is a site, and together they repeat little more than one does. */
  private long getMaxIntervalUs() {
    return Math.min(
        (long) (VoiceDemand.MAX_LIFETIME_US / LIFETIME_INTERVAL_COUNT),
        MAX_INTERVAL_US * Math.max(1, demands.countSites() / 2));
  }

  private List<VoiceInterest> listLanInterests() {
    interestsByScreen.keySet().removeIf(screenId -> !lan.contains(screenId));
    return new ArrayList<>(interestsByScreen.values());
  }
}
