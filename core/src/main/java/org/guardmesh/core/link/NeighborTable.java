package org.guardmesh.core.link;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.wire.OpenedDatagram;
import org.jspecify.annotations.Nullable;

/**
 * The devices that this node hears, on all media.
 *
 * <p>Each has an entry, so that its messages are accepted. On a fading radio, over half of them are
 * heard rarely. Unless nothing else leads to such a device, it is not <em>listed</em>: reports,
 * routes and budgets ignore it.
 */
public final class NeighborTable {
  /** The most neighbors on the radio, or on the LAN; their link report fits in a datagram. */
  public static final int MAX_NEIGHBORS = 320;

  /** The most uplink peers of a relay, which exceeds the devices of a campus. */
  public static final int MAX_UPLINK_PEERS = 16_384;

  /** A booted device that has no link after this time is not inside a crowd. */
  private static final long FIRST_LINK_TIMEOUT_US = 500_000;

  /** Enough to put a report in the next beacon. */
  private static final int ESSENTIAL_CHANGE_WEIGHT = 4;

  /** Discounts the distant devices, so that open ground does not count as a crowd. */
  private static final double CONTENDERS_PER_AUDIBLE_DEVICE = 0.6;

  static final int HASH_MULTIPLIER = 0x9e3779b9;

  /** One medium's entries, and those of them that are listed. */
  private record Section(List<Neighbor> entries, List<Neighbor> listed, EvictionPolicy eviction) {}

  private final Host host;
  private final int ownId;
  private final RadioEnvironment environment = new RadioEnvironment();
  private final MovementDetector movement;
  private final List<Neighbor> listed = new ArrayList<>();
  private final Section[] sections = new Section[Medium.values().length];
  private final List<Consumer<Neighbor>> removalListeners = new ArrayList<>();
  private Consumer<Neighbor> additionListener = neighbor -> {};
  private final BitSet usedSlots = new BitSet();

  /** Open addressing by device ID, with linear probing, at most a quarter full. */
  private @Nullable Neighbor[] buckets = new Neighbor[16];

  private LinkReport ownRadioReport = LinkReport.EMPTY;

  public NeighborTable(NodeContext context) {
    host = context.getHost();
    ownId = context.getDeviceId();
    movement = new MovementDetector(context.getNowUs());
    for (int index = 0; index < sections.length; index++) {
      sections[index] =
          new Section(new ArrayList<>(), new ArrayList<>(), new EvictionPolicy(ownId));
    }
  }

  void setAdditionListener(Consumer<Neighbor> listener) {
    additionListener = listener;
  }

  public void addRemovalListener(Consumer<Neighbor> listener) {
    removalListeners.add(listener);
  }

  public List<Neighbor> getNeighbors() {
    return listed;
  }

  public List<Neighbor> getNeighbors(Medium medium) {
    return sections[medium.ordinal()].listed();
  }

  /** Returns every entry of {@code medium}, listed or not. */
  List<Neighbor> getEntries(Medium medium) {
    return sections[medium.ordinal()].entries();
  }

  double getChangedShare() {
    return movement.getOwnShare();
  }

  /** Returns whether the links are unsettled, or show a weaker sign of movement. */
  boolean isMovementSuspected() {
    return movement.isSuspected(host.getTimeUs());
  }

  RadioEnvironment getEnvironment() {
    return environment;
  }

  /** Returns a device's entry; of several boots, the verified one that was heard last. */
  public @Nullable Neighbor find(Medium medium, int deviceId) {
    Neighbor best = null;
    for (int probe = getHash(deviceId); ; probe++) {
      Neighbor neighbor = buckets[probe & (buckets.length - 1)];
      if (neighbor == null) {
        return best;
      }
      if (neighbor.getId() == deviceId
          && neighbor.getMedium() == medium
          && (best == null || isPreferred(neighbor, best))) {
        best = neighbor;
      }
    }
  }

  /** Returns the entry of a datagram's sender, or null if it is new and the table has no room. */
  public @Nullable Neighbor findOrAdd(
      Medium medium, long address, OpenedDatagram datagram, long nowUs) {
    for (int probe = getHash(datagram.getSenderId()); ; probe++) {
      Neighbor neighbor = buckets[probe & (buckets.length - 1)];
      if (neighbor == null) {
        return makeRoom(medium, datagram, nowUs) ? add(medium, address, datagram, nowUs) : null;
      }
      if (neighbor.bootIdLow == datagram.getBootIdLow()
          && neighbor.bootIdHigh == datagram.getBootIdHigh()
          && neighbor.getId() == datagram.getSenderId()
          && neighbor.getMedium() == medium) {
        return neighbor;
      }
    }
  }

  /** Removes the neighbors on {@code medium} that have been silent for too long. */
  void removeExpired(Medium medium) {
    List<Neighbor> entries = getEntries(medium);
    for (int index = entries.size() - 1; index >= 0; index--) {
      if (entries.get(index).isExpired()) {
        remove(entries.get(index));
      }
    }
  }

  /** Surveys the links, and returns the weight of those that became usable or unusable. */
  int updateLinks(Medium medium, LoadMonitor load) {
    if (medium == Medium.RADIO) {
      surveyRadio(load);
    }
    int changeWeight = 0;
    int usableCount = 0;
    for (Neighbor neighbor : getNeighbors(medium)) {
      boolean isUsable = neighbor.getStableCost() != Neighbor.UNUSABLE_COST;
      usableCount += isUsable ? 1 : 0;
      if (isUsable != neighbor.wasUsable) {
        neighbor.wasUsable = isUsable;
        changeWeight += getChangeWeight(neighbor);
      }
    }
    if (medium == Medium.RADIO) {
      int listedCount = getNeighbors(medium).size();
      // Just after a crowd boots or moves, few of its links are usable yet.
      load.setNeighborCounts(environment.isUnsettled() ? listedCount : usableCount, listedCount);
      load.setMinCrowdCount((int) (CONTENDERS_PER_AUDIBLE_DEVICE * countAudibleDevices()));
    }
    return changeWeight;
  }

  /**
   * Counts the devices that are heard now and have no signal strength. Their estimates take tens of
   * seconds to tell a new crowd from distant devices, so most of such a crowd is not listed.
   */
  private int countAudibleDevices() {
    int count = 0;
    for (Neighbor neighbor : getEntries(Medium.RADIO)) {
      count += neighbor.hasSignalStrength() || neighbor.isSilent() ? 0 : 1;
    }
    return count;
  }

  /** Returns this node's link report for {@code medium}. */
  public LinkReport createReport(Medium medium) {
    LinkReport report = LinkReport.create(getNeighbors(medium));
    if (medium == Medium.RADIO) {
      ownRadioReport = report;
    }
    return report;
  }

  /** Records the link report that {@code sender} sent. */
  public void onReport(Neighbor sender, LinkReport report, long nowUs) {
    sender.onReport(report, ownId, nowUs);
    if (sender.getMedium() == Medium.RADIO) {
      double overlap = report.estimateOverlap(ownRadioReport);
      sender.quality.setOverlap(overlap);
      sender.getTally().setOverlap(overlap);
      updateNeed(sender, report, nowUs);
    }
  }

  /** Reads from a radio report, which may be unverified, whether its sender needs this link. */
  void updateNeed(Neighbor sender, LinkReport report, long nowUs) {
    sender.isBypassed = isBypassed(sender.getId(), report);
    boolean isWaiting = !sender.isVerified() || sender.getHandshake().isReplyOwed();
    boolean isIsolated = report.ids.length == 0 && nowUs - sender.createdUs > FIRST_LINK_TIMEOUT_US;
    if (isWaiting && (isIsolated || (!sender.isBypassed && report.indexOf(ownId) >= 0))) {
      // The device depends on this link, and a crowd would delay the echo by seconds.
      sender.getHandshake().makeUrgent(nowUs);
    }
  }

  /** Weak links come and go all the time, whereas a device waits for its only link. */
  private int getChangeWeight(Neighbor neighbor) {
    if (!neighbor.isBypassed && neighbor.quality.getStableLevel() <= LinkQuality.FAIR_LEVEL) {
      return ESSENTIAL_CHANGE_WEIGHT;
    }
    return neighbor.getMedium() != Medium.RADIO || environment.isSparse() || neighbor.isUnsettled()
        ? 1
        : 0;
  }

  private void surveyRadio(LoadMonitor load) {
    double unheardShare = 0;
    int weakCount = 0;
    int goodCount = 0;
    int fairCount = 0;
    double changedCount = 0;
    double reportedShareSum = 0;
    for (Neighbor neighbor : getEntries(Medium.RADIO)) {
      boolean isSilent = neighbor.isSilent();
      if (isSilent) {
        neighbor.load.clearUnheardShare();
      }
      unheardShare += neighbor.load.getUnheardShare();
      boolean isWeak = neighbor.updateWeakness();
      weakCount += isWeak ? 1 : 0;
      boolean isDispensable = isSilent || (neighbor.isBypassed && !environment.isSparse());
      setListed(
          neighbor,
          !neighbor.isAbsent()
              && !(isDispensable && isWeak)
              && !(isSilent && !neighbor.isVerified()));
      if (neighbor.isListed && neighbor.isVerified()) {
        int level = neighbor.quality.getStableLevel();
        boolean isGood = level <= LinkQuality.GOOD_LEVEL;

        goodCount += isGood ? 1 : 0;
        changedCount += isGood ? neighbor.getChangeScore() : 0;
        if (level <= LinkQuality.FAIR_LEVEL && !neighbor.isLost()) {
          fairCount++;
          reportedShareSum += neighbor.changedShare;
          if (isGood && neighbor.isUnsettled()) {
            movement.suspectMovement(host.getTimeUs());
          }
        }
      }
    }
    load.setUnheardShare(unheardShare);
    environment.update(
        load.getUtilization(),
        fairCount,
        weakCount / (1.0 + getEntries(Medium.RADIO).size()),
        movement.update(
            goodCount, changedCount, reportedShareSum / (1 + fairCount), host.getTimeUs()));
  }

  private void setListed(Neighbor neighbor, boolean isListed) {
    if (isListed == neighbor.isListed) {
      return;
    }
    neighbor.isListed = isListed;
    if (isListed) {
      listed.add(neighbor);
      getNeighbors(neighbor.getMedium()).add(neighbor);
    } else {
      listed.remove(neighbor);
      getNeighbors(neighbor.getMedium()).remove(neighbor);
    }
  }

  /** Returns whether two or three fair radio links lead to the sender of {@code report}. */
  private boolean isBypassed(int deviceId, LinkReport report) {
    if (report.sharesFairNeighbor(ownRadioReport, ownId, deviceId)) {
      return true;
    }
    for (Neighbor neighbor : getNeighbors(Medium.RADIO)) {
      if (neighbor.getId() != deviceId
          && neighbor.getCostLevel() <= LinkQuality.FAIR_LEVEL
          && report.sharesFairNeighbor(neighbor.report, ownId, deviceId)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isPreferred(Neighbor neighbor, Neighbor other) {
    return neighbor.isVerified() != other.isVerified()
        ? neighbor.isVerified()
        : neighbor.getLastHeardUs() > other.getLastHeardUs();
  }

  private boolean makeRoom(Medium medium, OpenedDatagram datagram, long nowUs) {
    Section section = sections[medium.ordinal()];
    if (section.entries().size() < (medium == Medium.UPLINK ? MAX_UPLINK_PEERS : MAX_NEIGHBORS)) {
      return true;
    }
    int deviceId = datagram.getSenderId();
    LinkReport report = datagram.findMessage(LinkReport.TYPE);
    // A LAN is a clique, and a relay cannot tell which guards have another path.
    boolean isEssential =
        medium == Medium.UPLINK
            || (medium == Medium.RADIO && report != null && !isBypassed(deviceId, report));
    Neighbor victim = find(medium, deviceId);
    // A restarted device replaces its earlier boot. The tenure keeps two clones from alternating.
    if (victim == null || nowUs - victim.createdUs < EvictionPolicy.MIN_TENURE_US) {
      victim = section.eviction().selectVictim(section.entries(), deviceId, isEssential, nowUs);
    }
    if (victim != null) {
      remove(victim);
    }
    return victim != null;
  }

  private Neighbor add(Medium medium, long address, OpenedDatagram datagram, long nowUs) {
    int slot = usedSlots.nextClearBit(0);
    usedSlots.set(slot);
    Neighbor neighbor = new Neighbor(host, environment, medium, slot, address, datagram, nowUs);
    neighbor.isBypassed = medium != Medium.UPLINK;
    getEntries(medium).add(neighbor);
    setListed(neighbor, true);
    if (4 * usedSlots.length() > buckets.length) {
      buckets = new Neighbor[2 * buckets.length];
      for (Section section : sections) {
        section.entries().forEach(this::insert);
      }
    } else {
      insert(neighbor);
    }
    additionListener.accept(neighbor);
    return neighbor;
  }

  private void remove(Neighbor neighbor) {
    neighbor.markRemoved();
    setListed(neighbor, false);
    getEntries(neighbor.getMedium()).remove(neighbor);
    // The entries of the probe sequence are inserted again, so that none lies behind a gap.
    for (int probe = getHash(neighbor.getId()); ; probe++) {
      Neighbor displaced = buckets[probe & (buckets.length - 1)];
      if (displaced == null) {
        break;
      }
      buckets[probe & (buckets.length - 1)] = null;
      if (displaced != neighbor) {
        insert(displaced);
      }
    }
    for (Consumer<Neighbor> listener : removalListeners) {
      listener.accept(neighbor);
    }
    usedSlots.clear(neighbor.getSlot());
  }

  private void insert(Neighbor neighbor) {
    int probe = getHash(neighbor.getId());
    while (buckets[probe & (buckets.length - 1)] != null) {
      probe++;
    }
    buckets[probe & (buckets.length - 1)] = neighbor;
  }

  /** Returns a 16-bit hash. */
  static int getHash(int deviceId) {
    return (deviceId * HASH_MULTIPLIER) >>> 16;
  }
}
