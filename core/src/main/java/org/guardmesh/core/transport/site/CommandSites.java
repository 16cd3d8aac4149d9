package org.guardmesh.core.transport.site;

import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.gradient.CommandGradient;

/**
 * Tells a screen whether command is split: whether the mesh reaches a screen that is not on its
 * LAN, because a cable is out or there is a second command post.
 *
 * <p>A pushed chunk stops at the nearest screen and reaches the others over the LAN, so a split
 * command cannot rely on push. The lowest screen of each LAN, or <i>site</i>, floods a {@link
 * SiteAnnouncement}, at intervals that double from each change, unless every enrolled screen is on
 * that LAN. See journal/split-command.md.
 */
public final class CommandSites {
  private static final long CHECK_INTERVAL_US = 500_000;
  private static final long MAX_ANNOUNCEMENT_INTERVAL_US = 8_000_000;

  /** Outlasts two lost announcements, and a short partition between the sites. */
  private static final long SPLIT_TIMEOUT_US = 30_000_000;

  /** More than two LAN beacon intervals. */
  private static final long LAN_TIMEOUT_US = 1_200_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final Flooder flooder;
  private final CommandGradient gradient;
  private final Keyring keyring;
  private final Timer timer;
  private int remoteScreenId;
  private long remoteScreenUs = Timer.DISTANT_PAST_US;
  private int lanScreenCount;
  private long intervalUs = CHECK_INTERVAL_US;
  private long nextAnnouncementUs;

  public CommandSites(
      NodeContext context,
      LinkLayer link,
      Flooder flooder,
      CommandGradient gradient,
      Keyring keyring) {
    this.gradient = gradient;
    this.context = context;
    this.link = link;
    this.flooder = flooder;
    this.keyring = keyring;
    timer = context.createTimer(this::announceIfDue);
    flooder.register(
        SiteAnnouncement.TYPE,
        (origin, message, sender, cost, isFirstCopy) -> onAnnouncement(origin, isFirstCopy));
    if (context.getConfig().role() == Role.SCREEN) {
      timer.scheduleAt(context.getNowUs() + LAN_TIMEOUT_US);
    }
  }

  /** Returns whether streams reach this node by push, so that it need not join their trees. */
  public boolean isServedByPush() {
    return gradient.isCommand() && !isSplit();
  }

  /** Returns whether this node is a screen that has recently heard of one outside its LAN. */
  private boolean isSplit() {
    return context.getNowUs() - remoteScreenUs < SPLIT_TIMEOUT_US;
  }

  private void onAnnouncement(int origin, boolean isFirstCopy) {
    if (isFirstCopy
        && keyring.isCommand(origin)
        && context.getConfig().role() == Role.SCREEN
        && !isOnLan(origin)) {
      if (!isSplit()) {
        resetInterval();
      }
      remoteScreenId = origin;
      remoteScreenUs = context.getNowUs();
    }
  }

  private boolean isOnLan(int deviceId) {
    Neighbor neighbor = link.findNeighbor(Medium.LAN, deviceId);
    return neighbor != null && isHeard(neighbor);
  }

  private boolean isHeard(Neighbor neighbor) {
    return context.getNowUs() - neighbor.getLastHeardUs() < LAN_TIMEOUT_US;
  }

  private long countEnrolledScreens() {
    return keyring.getRoster().listMembers().stream()
        .filter(member -> keyring.isCommand(member.id()))
        .count();
  }

  private void resetInterval() {
    intervalUs = CHECK_INTERVAL_US;
    nextAnnouncementUs = context.getNowUs();
  }

  private void announceIfDue() {
    long nowUs = context.getNowUs();
    timer.scheduleAt(nowUs + CHECK_INTERVAL_US);
    if (isSplit() && isOnLan(remoteScreenId)) {
      remoteScreenUs = Timer.DISTANT_PAST_US;
    }
    int screenCount = 0;
    boolean isLowest = true;
    for (Neighbor neighbor : link.getNeighbors(Medium.LAN)) {
      if (isHeard(neighbor) && keyring.isCommand(neighbor.getId())) {
        screenCount++;
        isLowest &= neighbor.getId() >= context.getDeviceId();
      }
    }
    if (screenCount < lanScreenCount) {
      resetInterval();
    }
    lanScreenCount = screenCount;
    if (isLowest && nowUs >= nextAnnouncementUs) {
      if (screenCount + 1 < countEnrolledScreens()) {
        flooder.flood(TrafficClass.SIGNAL, new SiteAnnouncement(), Flooder.UNLIMITED_HOPS);
      }
      nextAnnouncementUs = nowUs + intervalUs;
      intervalUs = Math.min(2 * intervalUs, MAX_ANNOUNCEMENT_INTERVAL_US);
    }
  }
}
