package org.guardmesh.core.service.alert.repair;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Collectors;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.Message;

/**
 * Names the latest resolutions in radio beacons. A neighbor that restarts or resumes then learns of
 * them even if its {@link ResolutionQuery} is not heard, as over a one-way link.
 */
final class ResolutionAnnouncer implements AlertLog.Observer, LinkLayer.BeaconSource {
  private static final int MAX_SUBJECT_COUNT = 16;

  /** Covers a reboot. */
  private static final long LIFETIME_US = 120_000_000;

  /** About this many of a node's neighbors add a notice to a beacon, at any density. */
  private static final int ANNOUNCER_COUNT = 6;

  private record Resolution(long subjectHash, long expiryUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final UrgentAlerts urgentAlerts;
  private final ArrayDeque<Resolution> resolutions = new ArrayDeque<>(0);

  ResolutionAnnouncer(NodeContext context, LinkLayer link, UrgentAlerts urgentAlerts) {
    this.context = context;
    this.link = link;
    this.urgentAlerts = urgentAlerts;
    link.addBeaconSource(this);
    link.registerReplaySafe(ResolutionNotice.TYPE, (sender, notice) -> onNotice(notice));
  }

  @Override
  public void onAppended(AlertRecord record) {
    RecordId subject =
        record.getKind() == AlertApi.Kind.RESOLVE
            ? RecordId.parse(record.decodeContent().draft().subject())
            : null;
    if (subject != null) {
      if (resolutions.size() == MAX_SUBJECT_COUNT) {
        resolutions.remove();
      }
      resolutions.add(
          new Resolution(ResolutionNotice.computeHash(subject), context.getNowUs() + LIFETIME_US));
    }
  }

  @Override
  public void appendTo(Medium medium, List<Message> beacon) {
    resolutions.removeIf(resolution -> resolution.expiryUs() <= context.getNowUs());
    if (medium == Medium.RADIO
        && !resolutions.isEmpty()
        && context.getRandom().nextInt(link.getNeighbors(medium).size() + 1) < ANNOUNCER_COUNT) {
      beacon.add(
          new ResolutionNotice(
              resolutions.stream().map(Resolution::subjectHash).collect(Collectors.toList())));
    }
  }

  private void onNotice(ResolutionNotice notice) {
    for (RecordId id : urgentAlerts.getRestoredIds()) {
      if (notice.subjectHashes().contains(ResolutionNotice.computeHash(id))) {
        urgentAlerts.onReportedResolved(id);
      }
    }
  }
}
