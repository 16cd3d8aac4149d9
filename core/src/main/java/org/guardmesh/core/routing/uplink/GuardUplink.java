package org.guardmesh.core.routing.uplink;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.UplinkPort;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/** A guard's side of the uplink: decides when to probe, chooses a relay, and offers the path. */
final class GuardUplink implements LinkLayer.BeaconSource {
  /** Why the guard probes, from the most to the least urgent reason. */
  private enum Mode {
    /** Its link carries the broadcasts of its radio component. */
    BRIDGE,
    /** Its radio component needs a bridge, and has no usable one. */
    SEARCH,
    /** It has media for command. */
    ACTIVE,
    /**
     * It keeps a path ready for its neighborhood, or looks for a relay that its site lacks or that
     * reaches a screen.
     */
    STANDBY,
    OFF
  }

  private static final long ACTIVE_PERIOD_US = 2_000_000;

  private static final long CHECK_INTERVAL_US = 250_000;

  /** Three probes at this interval detect a failure within about 300 ms. */
  private static final long FAST_PROBE_INTERVAL_US = 60_000;

  /** The first reply to an attachment starts a feed, so a lost probe must not delay it much. */
  private static final long FIRST_ATTACHMENT_INTERVAL_US = 100_000;

  private static final long ATTACHMENT_INTERVAL_US = 300_000;
  private static final long ATTACHMENT_LIFETIME_US = 500_000;
  private static final long FIRST_ATTACHMENT_PERIOD_US = 1_000_000;

  private static final long BRIDGE_PROBE_INTERVAL_US = 250_000;
  private static final long STANDBY_PROBE_INTERVAL_US = 1_000_000;
  private static final long MAX_PROBE_INTERVAL_US = 3_000_000;

  /** The relays that are not selected are probed this many times less often. */
  private static final int ALTERNATE_FACTOR = 3;

  /** A search interval grows with the neighbor count, which bounds a neighborhood's probe rate. */
  private static final long SEARCH_INTERVAL_PER_NEIGHBOR_US = 50_000;

  private static final long MIN_SEARCH_INTERVAL_US = 200_000;
  private static final long MAX_SEARCH_INTERVAL_US = 1_500_000;

  /** The guards of a long file have few neighbors each, and their probes together fill a cell. */
  private static final long CONGESTED_SEARCH_INTERVAL_US = 1_000_000;

  /** After a boot, the time in which a mesh path normally appears. */
  private static final long BOOT_GRACE_US = 400_000;

  /** Shorter than the gradient's own timeout, because a needless bridge costs little. */
  private static final long ISOLATION_TIMEOUT_US = 900_000;

  /**
   * A bridge joins the routes only after an isolation of this length. A needless one would attract
   * packets that the mesh delivers in a tenth of a cell's delay.
   */
  private static final long ROUTING_DELAY_US = 1_000_000;

  private static final double WELL_HEARD_DELIVERY = 0.45;
  private static final int MIN_LOST_LINK_COUNT = 2;

  /** A neighbor that is unverified this long after a boot is behind a permanent one-way link. */
  private static final long BOOT_HANDSHAKE_US = 10_000_000;

  /** Longer than a screen's restart, and than a relay off the LAN takes to get a mesh bridge. */
  private static final long LASTING_SPLIT_US = 5_000_000;

  private static final long MAX_SEARCH_DELAY_US = 400_000;
  private static final long SWITCH_MARGIN_US = 20_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final UplinkPort port;
  private final UplinkService.Gradient gradient;
  private final Counters<UplinkCounter> counters;
  private final ProberElection proberElection;
  private final BridgeElection bridgeElection;
  private final AdditionalBridges additionalBridges;
  private final MissingRelaySearch missingRelaySearch;
  private final Timer timer;
  private final long handshakeEndUs;

  /** Without a radio, there is no mesh path to wait for. */
  private final boolean hasRadio;

  /** Empty until the first probe, because most guards never send one. */
  private final List<RelayPath> paths = new ArrayList<>();

  private Mode mode = Mode.OFF;
  private @Nullable RelayPath selected;

  private @Nullable Message attachment;
  private long attachmentStartUs;
  private long attachmentEndUs = Timer.DISTANT_PAST_US;

  private boolean isOffered;
  private boolean isIsolated;
  private long activeEndUs;
  private long isolationStartUs = Timer.NEVER;
  private long searchStartUs = Timer.NEVER;
  private long joiningLansUs = Timer.NEVER;

  GuardUplink(NodeContext context, LinkLayer link, UplinkService.Gradient gradient) {
    this.context = context;
    this.link = link;
    this.port = link.getUplinkPort();
    this.gradient = gradient;
    counters = context.getCounters(UplinkCounter.class);
    proberElection = new ProberElection(context);
    bridgeElection = new BridgeElection(context, link, BridgeAnnouncement.MAIN_BRIDGE);
    additionalBridges = new AdditionalBridges(context, link, gradient);
    missingRelaySearch = new MissingRelaySearch(context);
    handshakeEndUs = context.getNowUs() + BOOT_HANDSHAKE_US;
    hasRadio = context.getConfig().media().contains(Medium.RADIO);
    timer = context.createTimer(this::update);
    timer.scheduleAt(context.getNowUs() + (hasRadio ? BOOT_GRACE_US : 0));
    link.register(ProbeReply.TYPE, this::onReply);
    link.register(ProberAnnouncement.TYPE, this::onProberAnnouncement);
    link.register(BridgeAnnouncement.TYPE, this::onBridgeAnnouncement);
    link.addBeaconSource(this);
  }

  void activate() {
    long nowUs = context.getNowUs();
    if (nowUs >= activeEndUs) {
      timer.scheduleNoLaterThan(nowUs);
    }
    activeEndUs = nowUs + ACTIVE_PERIOD_US;
  }

  void attachToProbes(Message message) {
    if (selected != null && !selected.mayBeChoked()) {
      return;
    }
    long nowUs = context.getNowUs();
    if (nowUs >= attachmentEndUs) {
      attachmentStartUs = nowUs;
      timer.scheduleNoLaterThan(nowUs);
    }
    attachment = message;
    attachmentEndUs = nowUs + ATTACHMENT_LIFETIME_US;
    activate();
  }

  @Nullable Neighbor findChokedRelay() {
    return selected != null && selected.mayBeChoked() && selected.reachesCommand()
        ? selected.getRelay()
        : null;
  }

  boolean isBridge() {
    return bridgeElection.isBridge() || additionalBridges.isBridge();
  }

  boolean reachesMeshBridge() {
    return bridgeElection.reachesMeshBridge(context.getNowUs());
  }

  @Override
  public boolean needsEveryBeacon() {
    // Other guards than the prober look for a missing relay for as long as it is down.
    return switch (mode) {
      case BRIDGE, ACTIVE -> true;
      case SEARCH -> isIsolated || proberElection.isProber();
      case STANDBY -> proberElection.isProber();
      case OFF -> false;
    };
  }

  @Override
  public void appendTo(Medium medium, List<Message> beacon) {
    if (medium != Medium.RADIO) {
      return;
    }
    if (mode != Mode.SEARCH && hasLostOutboundLinks()) {
      timer.scheduleNoLaterThan(context.getNowUs());
    }
    if (proberElection.isProber()) {
      beacon.add(new ProberAnnouncement(getGrade(), listSearchAddresses()));
    }
    BridgeAnnouncement announcement = bridgeElection.createAnnouncement(context.getNowUs());
    if (announcement != null) {
      beacon.add(announcement);
    }
    additionalBridges.appendAnnouncements(beacon, context.getNowUs());
  }

  /** Returns the addresses at which a missing relay may answer, unless the cell has a queue. */
  private List<Long> listSearchAddresses() {
    if (!missingRelaySearch.isNeeded()
        || isBridge()
        || selected == null
        || selected.isCongested()) {
      return List.of();
    }
    return paths.stream()
        .filter(
            path -> {
              Integer relayId = path.findLastRelayId();
              return relayId == null || gradient.isRelayMissing(relayId);
            })
        .map(RelayPath::getAddress)
        .limit(ProberAnnouncement.MAX_ADDRESS_COUNT)
        .collect(Collectors.toList());
  }

  private void onProberAnnouncement(Neighbor sender, ProberAnnouncement announcement) {
    proberElection.onAnnouncement(sender, announcement.grade(), getGrade(), context.getNowUs());
    missingRelaySearch.onRequest(announcement.searchAddresses());
    timer.scheduleNoLaterThan(missingRelaySearch.getRequestDueUs());
  }

  private void onBridgeAnnouncement(Neighbor sender, BridgeAnnouncement announcement) {
    long nowUs = context.getNowUs();
    if (announcement.relayId() == BridgeAnnouncement.MAIN_BRIDGE) {
      bridgeElection.onAnnouncement(sender, announcement, nowUs);
    } else {
      additionalBridges.onAnnouncement(sender, announcement, nowUs);
    }
    if ((mode == Mode.BRIDGE && !isBridge())
        || additionalBridges.needsSearchStart(bridgeElection.getLeaderRequest(nowUs), nowUs)) {
      timer.scheduleNoLaterThan(nowUs);
    }
  }

  private void onReply(Neighbor sender, ProbeReply reply) {
    for (RelayPath path : paths) {
      if (sender.getMedium() == Medium.UPLINK && path.getAddress() == sender.getAddress()) {
        boolean isNewPeer = paths.stream().noneMatch(other -> other.leadsTo(sender));
        path.onReply(sender, reply, context.getNowUs());
        port.setPathState(sender, path.getPathIndex(), path.isTestingPath());
        port.onProbeAcknowledged(sender, reply.sequence());
        port.adaptRate(sender, path.isCongested(), path.getRoundTripUs());
        if (reply.holdsVideo()) {
          port.holdVideoUntil(sender, context.getNowUs() + ProbeReply.VIDEO_HOLD_US);
        }
        if (selected == null || selected == path || isBridged(path)) {
          bridgeElection.onReply(path.isCongested(), context.getNowUs());
        }
        additionalBridges.onReply(sender.getId(), path.isCongested(), context.getNowUs());
        if (isNewPeer) {
          // The relay accepts nothing from this guard until it has an echo.
          sendProbe(path);
        }
        update();
      }
    }
  }

  private void update() {
    long nowUs = context.getNowUs();
    boolean isAttached =
        context.getHost().isUplinkAttached() && !context.getConfig().relayAddresses().isEmpty();
    long pathAgeUs = gradient.getMeshPathAgeUs();
    isIsolated = pathAgeUs > ISOLATION_TIMEOUT_US || hasLostOutboundLinks();
    port.removeSilentPeers();
    proberElection.update(isAttached, nowUs);
    for (RelayPath path : paths) {
      path.evaluate(nowUs);
      Neighbor relay = path.getRelay();
      if (relay != null && path.getGrade() == PathGrade.DOWN && port.isSendingVideo(relay)) {
        // The cell may have lost its capacity, and video would keep its queue full for alerts.
        port.holdVideoUntil(relay, nowUs + ProbeReply.VIDEO_HOLD_US);
      }
    }
    select(isAttached, nowUs);
    boolean needsBridge =
        isIsolated || gradient.areAllRelaysMissing() || paths.stream().anyMatch(this::leadsOffSite);
    isolationStartUs = needsBridge ? Math.min(isolationStartUs, nowUs) : Timer.NEVER;
    port.setRoutable(isolationStartUs <= nowUs - (hasRadio ? ROUTING_DELAY_US : 0));
    boolean lacksRelay =
        isIsolated && !gradient.listEnrolledRelayIds().stream().allMatch(this::reachesRelay);
    bridgeElection.update(isIsolated, needsBridge, lacksRelay, selected, nowUs);
    updateAdditionalBridges(isAttached, nowUs);
    mode = isAttached ? chooseMode(needsBridge, nowUs) : Mode.OFF;
    updateBridgePeers();
    bridgeElection.setReachesMeshBridge(
        getAccess() == CommandAccess.NONE && paths.stream().anyMatch(this::leadsToOtherBridge));
    updateOffer(nowUs);

    // An idle guard sleeps until its mesh path could time out.
    timer.scheduleAt(
        nowUs + (isIsolated ? CHECK_INTERVAL_US : ISOLATION_TIMEOUT_US + 1000 - pathAgeUs));
    if (mode != Mode.OFF) {
      timer.scheduleNoLaterThan(nowUs + CHECK_INTERVAL_US);
    }
    if (searchStartUs > nowUs) {
      timer.scheduleNoLaterThan(searchStartUs);
    }
    if (bridgeElection.getProbationEndUs() > nowUs) {
      timer.scheduleNoLaterThan(bridgeElection.getProbationEndUs());
    }
    timer.scheduleNoLaterThan(bridgeElection.getElectionUs());
    if (mode != Mode.OFF) {
      sendDueProbes(nowUs);
    }
    searchMissingRelays(isAttached, nowUs);
    probeWhileIdle(
        additionalBridges.takeDueAddresses(
            bridgeElection.getLeaderRequest(nowUs), paths, bridgeElection.countCandidates(), nowUs),
        isAttached);
    timer.scheduleNoLaterThan(additionalBridges.getDueUs());
  }

  private void updateAdditionalBridges(boolean isAttached, long nowUs) {
    bridgeElection.setSearchRequest(
        additionalBridges.updateRequest(
            isIsolated, bridgeElection.isBridge() ? selected : null, paths, nowUs));
    // A relay that has restarted on the LAN can answer a member before it answers the main bridge.
    List<RelayPath> candidatePaths =
        paths.stream()
            .filter(path -> isAttached && path.getGrade() != PathGrade.DOWN)
            .filter(path -> path.lacksAnyRelay() || leadsOffSite(path))
            .collect(Collectors.toList());
    additionalBridges.update(
        isIsolated, bridgeElection.getLeaderRequest(nowUs), candidatePaths, nowUs);
  }

  private boolean reachesRelay(int relayId) {
    return paths.stream()
        .anyMatch(
            path ->
                path.getGrade() != PathGrade.DOWN
                    && Objects.equals(path.findLastRelayId(), relayId));
  }

  /** Returns whether {@code path} works, and its relay is not on the LAN at the mesh path's end. */
  private boolean leadsOffSite(RelayPath path) {
    Neighbor relay = path.getRelay();
    return !isIsolated
        && relay != null
        && path.getGrade() != PathGrade.DOWN
        && (!path.reachesCommand() || gradient.isRelayMissing(relay.getId()));
  }

  /**
   * Returns whether a third of the well-heard neighbors have stopped hearing this guard. After a
   * one-way cut, the last links take seconds to time out, and until then they simulate a mesh path.
   * A guard that has just booted and has a relay also counts unverified neighbors, because a
   * mistake then costs no search.
   */
  private boolean hasLostOutboundLinks() {
    int heardCount = 0;
    int lostCount = 0;
    for (Neighbor neighbor : link.getNeighbors(Medium.RADIO)) {
      if ((neighbor.isVerified() || (selected != null && context.getNowUs() < handshakeEndUs))
          && neighbor.getInboundDelivery() >= WELL_HEARD_DELIVERY) {
        heardCount++;
        lostCount += neighbor.getOutboundDelivery() == 0 ? 1 : 0;
      }
    }
    return lostCount >= MIN_LOST_LINK_COUNT && 3 * lostCount >= heardCount;
  }

  private Mode chooseMode(boolean needsBridge, long nowUs) {
    if (isBridge()) {
      return Mode.BRIDGE;
    }
    if (!needsBridge || bridgeElection.getLeaderGrade(nowUs).compareTo(PathGrade.POOR) < 0) {
      searchStartUs = Timer.NEVER;
    } else if (searchStartUs == Timer.NEVER) {
      long maxDelayUs =
          Math.min(MAX_SEARCH_DELAY_US, getSearchIntervalUs() - MIN_SEARCH_INTERVAL_US);
      searchStartUs = nowUs + context.getRandom().nextLong(1 + maxDelayUs);
    }
    if (nowUs < activeEndUs && (nowUs < searchStartUs || getGrade() == PathGrade.FAST)) {
      return Mode.ACTIVE;
    }
    if (nowUs >= searchStartUs) {
      return Mode.SEARCH;
    }
    // Only a probe tells a relay on another LAN from one that is down.
    return proberElection.isProber()
            || (isIsolated
                && bridgeElection.getLeaderAccess(nowUs) == ScreenAccess.NONE
                && (selected == null || !selected.isCongested()))
            || (!isIsolated
                && gradient.isAnyRelayMissing()
                && !proberElection.hearsWorkingProber(nowUs))
        ? Mode.STANDBY
        : Mode.OFF;
  }

  /** Keeps the selected relay unless it has failed or another is clearly better. */
  private void select(boolean isAttached, long nowUs) {
    RelayPath best = isAttached && getGrade() != PathGrade.DOWN ? selected : null;
    for (RelayPath path : paths) {
      if (isAttached
          && path.getGrade() != PathGrade.DOWN
          && (best == null || isClearlyBetter(path, best, nowUs))) {
        best = path;
      }
    }
    if (best != selected) {
      counters.increment(UplinkCounter.UPLINK_RELAY_CHANGES);
      selected = best;
    }
  }

  private static boolean isClearlyBetter(RelayPath path, RelayPath other, long nowUs) {
    if (path.reachesCommand() != other.reachesCommand()) {
      return path.reachesCommand();
    }
    if (path.getScreenAccess() != other.getScreenAccess()) {
      return path.getScreenAccess().compareTo(other.getScreenAccess()) < 0;
    }
    return !path.isSuspect()
        && path.getEffectiveRoundTripUs(nowUs) * 3 / 2 + SWITCH_MARGIN_US
            < other.getEffectiveRoundTripUs(nowUs);
  }

  /**
   * A bridge uses a second relay too, because a failover on a choked cell takes seconds, and a
   * relay of each further site.
   */
  private void updateBridgePeers() {
    for (Neighbor bridge : List.copyOf(port.getBridges())) {
      if (paths.stream().noneMatch(path -> bridge.equals(path.getRelay()))) {
        port.setBridge(bridge, false);
      }
    }
    int spareCount = 1;
    boolean isCarryingTraffic =
        bridgeElection.isCarryingTraffic(context.getNowUs())
            || additionalBridges.isCarryingTraffic(context.getNowUs());
    Set<Integer> siteIds = new HashSet<>();
    if (mode == Mode.BRIDGE && selected != null && selected.reachesCommand()) {
      siteIds.add(selected.getSiteId());
    }
    for (RelayPath path : paths) {
      Neighbor relay = path.getRelay();
      boolean isUsable =
          mode == Mode.BRIDGE && isCarryingTraffic && path.getGrade() != PathGrade.DOWN;
      boolean isFurtherSite = isUsable && path.reachesCommand() && siteIds.add(path.getSiteId());
      boolean isOnOtherLan =
          leadsOffSite(path)
              || (relay != null && selected != null && selected.lacksRelay(relay.getId()));
      boolean isBridge =
          isUsable && (path == selected || spareCount-- > 0 || isFurtherSite || isOnOtherLan);
      if (relay != null && isBridge != port.getBridges().contains(relay)) {
        port.setBridge(relay, isBridge);
        // The probe's flag tells the relay.
        sendProbe(path);
      }
    }
    boolean sharesSpan =
        bridgeElection.isBridge()
            ? additionalBridges.hasLeaderNeedingReturn(context.getNowUs())
            : dependsOnMainBridge();
    boolean reachesSiteBehindRelay =
        isIsolated && paths.stream().anyMatch(path -> isBridged(path) && path.joinsSites());
    updateSpan(siteIds.size() + (sharesSpan || reachesSiteBehindRelay ? 1 : 0));
    additionalBridges.setNeedsReturn(dependsOnMainBridge() && port.isSpanningSites());
  }

  /** Returns whether this additional bridge reaches the main bridge's screens only through it. */
  private boolean dependsOnMainBridge() {
    long nowUs = context.getNowUs();
    return isIsolated
        && additionalBridges.isBridge()
        && !bridgeElection.getLeaderRequest(nowUs).relayIds().isEmpty()
        && bridgeElection.getLeaderAccess(nowUs) == ScreenAccess.DIRECT
        && paths.stream()
            .filter(this::isBridged)
            .allMatch(
                path ->
                    bridgeElection
                        .getLeaderRequest(nowUs)
                        .relayIds()
                        .contains(path.findLastRelayId()));
  }

  /** Tells the port whether this bridge joins two LANs; {@code siteCount} of them have screens. */
  private void updateSpan(int siteCount) {
    boolean isJoiningLans =
        siteCount > 1
            || isJoiningRelaysByMesh()
            || (siteCount == 1 && isIsolated && paths.stream().anyMatch(this::isStranded));
    joiningLansUs = isJoiningLans ? Math.min(joiningLansUs, context.getNowUs()) : Timer.NEVER;
    // Returned traffic doubles a bridge's load on the cell.
    boolean isReturning =
        isSplitLasting()
            && (siteCount > 1
                || isJoiningRelaysByMesh()
                || paths.stream().anyMatch(path -> isStranded(path) && path.hasDependents()));
    port.setSpanningSites(siteCount > 1 || isReturning);
    port.setReturningLinkState(
        isReturning
            && (!isIsolated
                || paths.stream().anyMatch(path -> isBridged(path) && path.requestsLinkState())));
  }

  /**
   * Returns whether this mesh bridge reaches a relay with a screen, and one without that guards
   * depend on.
   */
  private boolean isJoiningRelaysByMesh() {
    return !isIsolated
        && paths.stream().anyMatch(path -> isBridged(path) && path.reachesCommand())
        && paths.stream()
            .anyMatch(path -> isBridged(path) && !path.reachesCommand() && path.hasDependents());
  }

  private boolean isSplitLasting() {
    return joiningLansUs <= context.getNowUs() - LASTING_SPLIT_US;
  }

  private CommandAccess getAccess() {
    if (!isIsolated) {
      return CommandAccess.MESH;
    }
    if (selected == null || !(selected.reachesCommand() || dependsOnMainBridge())) {
      return CommandAccess.NONE;
    }
    return isSplitLasting() ? CommandAccess.JOINING_RELAYS : CommandAccess.RELAY;
  }

  /** Returns the site at the end of the mesh path, else the selected relay's, else 0. */
  private int getReachedSiteId() {
    if (!isIsolated) {
      return gradient.getPathSiteId();
    }
    return selected == null ? 0 : selected.getSiteId();
  }

  /** Returns whether another bridge joins the relay of {@code path} to a screen. */
  private boolean leadsToOtherBridge(RelayPath path) {
    return isBridged(path) && (path.hasMeshBridge() || path.hasJoiningBridge());
  }

  /** Returns whether the relay of {@code path} reaches a screen only through isolated bridges. */
  private boolean isStranded(RelayPath path) {
    return isBridged(path) && !path.reachesCommand() && !path.hasMeshBridge();
  }

  private void searchMissingRelays(boolean isAttached, long nowUs) {
    missingRelaySearch.setNeeded(
        isAttached
            && gradient.isAnyRelayMissing()
            && bridgeElection.getLeaderGrade(nowUs) == PathGrade.DOWN);
    if (mode == Mode.OFF
        && missingRelaySearch.isRunning()
        && missingRelaySearch.tryProbe(bridgeElection.countCandidates())) {
      sendDueProbes(nowUs);
    }
    probeWhileIdle(missingRelaySearch.takeDueAddresses(0), isAttached);
    timer.scheduleNoLaterThan(missingRelaySearch.getRequestDueUs());
  }

  private void probeWhileIdle(List<Long> addresses, boolean isAttached) {
    if (isAttached && mode == Mode.OFF && !addresses.isEmpty()) {
      for (RelayPath path : getOrCreatePaths()) {
        if (addresses.contains(path.getAddress()) && !isSpareAddress(path)) {
          sendProbe(path);
        }
      }
    }
  }

  private void updateOffer(long nowUs) {
    RelayPath path = selected;
    if (mode != Mode.OFF && path != null && path.reachesCommand()) {
      isOffered = true;
      gradient.setUplink(path.getRelay(), path.getEffectiveRoundTripUs(nowUs));
    } else if (isOffered) {
      isOffered = false;
      gradient.setUplink(null, 0);
    }
  }

  private List<RelayPath> getOrCreatePaths() {
    if (paths.isEmpty()) {
      for (long address : context.getConfig().relayAddresses()) {
        paths.add(new RelayPath(address, counters));
      }
    }
    return paths;
  }

  private void sendDueProbes(long nowUs) {
    for (RelayPath path : getOrCreatePaths()) {
      if (isSpareAddress(path)) {
        continue;
      }
      long intervalUs = getProbeIntervalUs(path);
      if (nowUs >= path.getProbeDueUs(intervalUs)) {
        sendProbe(path);
      }
      timer.scheduleNoLaterThan(path.getProbeDueUs(intervalUs));
    }
  }

  /**
   * Returns whether the relay of {@code path} answers at another address. Each end has one address
   * for its peer, so a probe of {@code path} would divert the traffic.
   */
  private boolean isSpareAddress(RelayPath path) {
    return paths.stream()
        .anyMatch(
            other ->
                other != path
                    && other.getGrade() != PathGrade.DOWN
                    && path.leadsTo(other.getRelay()));
  }

  private long getProbeIntervalUs(RelayPath path) {
    long intervalUs = getModeIntervalUs(path);
    if (!carriesAttachment(path)) {
      return intervalUs;
    }
    boolean isFirst = context.getNowUs() - attachmentStartUs < FIRST_ATTACHMENT_PERIOD_US;
    return Math.min(intervalUs, isFirst ? FIRST_ATTACHMENT_INTERVAL_US : ATTACHMENT_INTERVAL_US);
  }

  private boolean carriesAttachment(RelayPath path) {
    return context.getNowUs() < attachmentEndUs
        && (selected == null || selected == path)
        && path.mayBeChoked();
  }

  private long getModeIntervalUs(RelayPath path) {
    RelayPath current = selected;
    boolean isFast = path.getGrade() == PathGrade.FAST;
    boolean isInDoubt = path.isSuspect() || (current != null && current.isSuspect());
    if (isFast && isInDoubt) {
      return FAST_PROBE_INTERVAL_US;
    }
    Neighbor relay = path.getRelay();
    long intervalUs;
    // Probes acknowledge the window of video, which cannot grow at a longer interval.
    boolean isSendingLiveVideo = relay != null && port.isSendingLiveVideo(relay);
    if (isFast && (isSendingLiveVideo || context.getNowUs() < activeEndUs)) {
      intervalUs = FAST_PROBE_INTERVAL_US;
    } else if (relay != null && port.isSendingVideo(relay)) {
      return BRIDGE_PROBE_INTERVAL_US;
    } else {
      intervalUs =
          switch (mode) {
            case BRIDGE -> (path.isCongested() ? 2 : 1) * BRIDGE_PROBE_INTERVAL_US;
            case SEARCH ->
                Math.max(
                    (isIsolated ? 1 : 2) * getSearchIntervalUs(),
                    path.isCongested() ? CONGESTED_SEARCH_INTERVAL_US : 0);
            // Hundreds of guards may go live at once in one choked cell.
            case ACTIVE -> Math.max(STANDBY_PROBE_INTERVAL_US / 2, 2 * path.getRoundTripUs());
            case STANDBY, OFF -> isFast ? STANDBY_PROBE_INTERVAL_US : MAX_PROBE_INTERVAL_US;
          };
    }
    boolean isAlternate =
        current != null && current != path && (!isBridged(path) || (!isFast && !isInDoubt));
    return Math.min(
        MAX_PROBE_INTERVAL_US, isAlternate ? ALTERNATE_FACTOR * intervalUs : intervalUs);
  }

  private long getSearchIntervalUs() {
    long intervalUs = SEARCH_INTERVAL_PER_NEIGHBOR_US * bridgeElection.countCandidates();
    return Math.max(MIN_SEARCH_INTERVAL_US, Math.min(MAX_SEARCH_INTERVAL_US, intervalUs));
  }

  private void sendProbe(RelayPath path) {
    long nowUs = context.getNowUs();
    Neighbor relay = path.getRelay();
    Probe probe = path.createProbe(isBridged(path), getAccess(), getReachedSiteId(), nowUs);
    counters.increment(UplinkCounter.UPLINK_PROBES_SENT);
    Message[] messages =
        attachment != null && carriesAttachment(path)
            ? new Message[] {probe, attachment}
            : new Message[] {probe};
    if (relay == null) {
      port.sendFirstContact(path.getAddress(), messages);
      return;
    }
    port.sendKeepalive(relay, messages);
    port.onProbeSent(relay, probe.sequence());
    if (probe.isBridge() && nowUs >= path.beaconContentDueUs) {
      path.beaconContentDueUs = nowUs + UplinkService.BEACON_CONTENT_SPACING_US;
      port.sendBeaconContent(relay);
    }
  }

  private boolean isBridged(RelayPath path) {
    return port.getBridges().contains(path.getRelay());
  }

  private PathGrade getGrade() {
    return selected == null ? PathGrade.DOWN : selected.getGrade();
  }
}
