package org.guardmesh.core.transport.site;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.gradient.LanMembers;
import org.guardmesh.core.transport.cache.StreamState;
import org.guardmesh.core.transport.message.Announcement;

/**
 * Tells a screen whether command is split: whether some screen does not hear another running one on
 * its LAN, because a cable is out, a link works one way, or there is a second command post.
 *
 * <p>A pushed chunk stops at the nearest screen and reaches the others over the LAN, so a split
 * command cannot rely on push. The lowest screen of each LAN, or <i>site</i>, floods a {@link
 * SiteAnnouncement}, at intervals that double from each change, unless every enrolled screen is on
 * that LAN. So does a screen that hears other screens than the lowest does. See
 * journal/design/split-command.md.
 */
public final class CommandSites {
  private static final long CHECK_INTERVAL_US = 500_000;
  private static final long MAX_ANNOUNCEMENT_INTERVAL_US = 8_000_000;

  /** Outlasts two lost announcements, and a short partition between the sites. */
  private static final long SPLIT_TIMEOUT_US = 30_000_000;

  /** More than one LAN beacon interval. */
  private static final long BOOT_DELAY_US = 700_000;

  /** The time in which a lower screen notices the same change of the LAN, and announces it. */
  private static final long DEFERRAL_US = 1_000_000;

  /** From a bridge to its relays, and on to their LANs. */
  private static final int REQUEST_HOP_LIMIT = 2;

  private record Received(SiteAnnouncement announcement, long timeUs) {}

  private final NodeContext context;
  private final Flooder flooder;
  private final CommandGradient gradient;
  private final LanMembers lan;
  private final Keyring keyring;
  private final Timer timer;
  private final Map<Integer, Received> receivedByOrigin = new HashMap<>();

  /**
   * The origins in {@link #receivedByOrigin} that have not been on the LAN since they announced.
   */
  private final Set<Integer> remoteIds = new HashSet<>();

  private SiteAnnouncement current = new SiteAnnouncement(false, List.of());
  private boolean isSplit;
  private long announcedUs = Timer.DISTANT_PAST_US;
  private long changedUs = Timer.DISTANT_PAST_US;
  private final Backoff announcementBackoff =
      new Backoff(CHECK_INTERVAL_US, MAX_ANNOUNCEMENT_INTERVAL_US);
  private long nextAnnouncementUs;

  public CommandSites(
      NodeContext context, Flooder flooder, CommandGradient gradient, Keyring keyring) {
    this.gradient = gradient;
    this.context = context;
    this.flooder = flooder;
    this.keyring = keyring;
    lan = gradient.getLanMembers();
    timer = context.createTimer(this::announceIfDue);
    flooder.register(
        SiteAnnouncement.TYPE,
        (origin, message, sender, cost, isFirstCopy) ->
            onAnnouncement(origin, message, isFirstCopy));
    if (context.getConfig().role() == Role.SCREEN) {
      timer.scheduleAt(context.getNowUs() + BOOT_DELAY_US);
    }
  }

  /** Returns whether streams reach this node by push, so that it need not join their trees. */
  public boolean isServedByPush() {
    return gradient.isCommand() && !isSplit;
  }

  /** Returns the same for one stream, whose source may have no path to push along. */
  public boolean isServedByPush(StreamState stream) {
    Announcement announcement = stream.getAnnouncement();
    return isServedByPush() && (announcement == null || !announcement.isCutOff());
  }

  /** Returns how many other sites this screen knows; 0 on any other node. */
  public int countRemoteSites() {
    return Math.max(remoteIds.size(), isSplit ? 1 : 0);
  }

  /** Returns the lowest screen of each other site that has announced itself. */
  public List<Integer> listRemoteSiteIds() {
    return receivedByOrigin.entrySet().stream()
        .filter(entry -> remoteIds.contains(entry.getKey()))
        .flatMap(entry -> entry.getValue().announcement().screenIds().stream().limit(1))
        .distinct()
        .sorted()
        .collect(Collectors.toList());
  }

  /** Asks the sites that this bridge has just joined to announce themselves without a backoff. */
  public void requestAnnouncements() {
    flooder.flood(TrafficClass.SIGNAL, SiteAnnouncement.REQUEST, REQUEST_HOP_LIMIT);
  }

  private void onAnnouncement(int origin, SiteAnnouncement announcement, boolean isFirstCopy) {
    if (!isFirstCopy || context.getConfig().role() != Role.SCREEN) {
      return;
    }
    if (announcement.equals(SiteAnnouncement.REQUEST)) {
      if (!isSplit) {
        resetInterval();
      }
      return;
    }
    if (!keyring.isCommand(origin)) {
      return;
    }
    receivedByOrigin.put(origin, new Received(announcement, context.getNowUs()));
    if (!lan.contains(origin)) {
      remoteIds.add(origin);
    }
    updateSplit();
    if (omitsThisScreen(announcement)
        && !announcement.hasRemoteScreen()
        && !current.screenIds().isEmpty()) {
      // The origin relies on push until it learns of this site.
      resetInterval();
      timer.scheduleAt(context.getNowUs());
    }
  }

  private boolean omitsThisScreen(SiteAnnouncement announcement) {
    return !announcement.screenIds().contains(context.getDeviceId());
  }

  /** A camera obeys the last demand, so all screens leave push if one does. */
  private void updateSplit() {
    receivedByOrigin
        .values()
        .removeIf(received -> context.getNowUs() - received.timeUs() >= SPLIT_TIMEOUT_US);
    remoteIds.removeIf(id -> !receivedByOrigin.containsKey(id) || lan.contains(id));
    isSplit = !remoteIds.isEmpty() || hasReceived(SiteAnnouncement::hasRemoteScreen);
  }

  private boolean hasReceived(Predicate<SiteAnnouncement> predicate) {
    return receivedByOrigin.values().stream().map(Received::announcement).anyMatch(predicate);
  }

  private void resetInterval() {
    announcementBackoff.resetAttempts();
    nextAnnouncementUs = context.getNowUs();
  }

  private void announceIfDue() {
    long nowUs = context.getNowUs();
    timer.scheduleAt(nowUs + CHECK_INTERVAL_US);
    updateSplit();
    SiteAnnouncement previous = current;
    current = new SiteAnnouncement(!remoteIds.isEmpty(), lan.listScreenIds());
    boolean hasChanged = !previous.screenIds().isEmpty() && !current.equals(previous);
    if (hasChanged) {
      changedUs = nowUs;
      resetInterval();
    }
    boolean isCorrection = hasChanged && nowUs - announcedUs < SPLIT_TIMEOUT_US;
    if (isCorrection || (context.getNowUs() >= nextAnnouncementUs && isAnnouncer(nowUs))) {
      flooder.flood(TrafficClass.SIGNAL, current, Flooder.UNLIMITED_HOPS);
      announcedUs = nowUs;
      nextAnnouncementUs = nowUs + announcementBackoff.takeIntervalUs();
    }
  }

  /** Returns whether another screen may need to learn of this one, and no lower one tells it. */
  private boolean isAnnouncer(long nowUs) {
    List<Integer> screenIds = current.screenIds();
    List<Integer> lowerIds =
        screenIds.stream().filter(id -> id < context.getDeviceId()).collect(Collectors.toList());
    if (hasReceived(other -> omitsThisScreen(other) && other.screenIds().containsAll(lowerIds))) {
      return true;
    }
    return !screenIds.equals(lan.listEnrolledIds(Role.SCREEN))
        && (lowerIds.isEmpty() || nowUs - changedUs >= DEFERRAL_US)
        && lowerIds.stream()
            .map(receivedByOrigin::get)
            .noneMatch(lower -> lower != null && lower.announcement().equals(current));
  }
}
