package org.guardmesh.core.service.footage;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Backoff;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;

/**
 * Announces this recorder: often on the LAN, and by floods at intervals that double from each
 * change.
 */
final class RecorderAnnouncer {
  static final long LAN_INTERVAL_US = 1_000_000;
  static final long MAX_FLOOD_INTERVAL_US = 16_000_000;

  private final NodeContext context;
  private final LinkLayer link;
  private final Flooder flooder;
  private final RecorderTable table;
  private final Archive archive;
  private final Timer timer;
  private RecorderStatus.State announcedState = RecorderStatus.State.OFFLINE;
  private final Backoff floodBackoff = new Backoff(LAN_INTERVAL_US, MAX_FLOOD_INTERVAL_US);
  private long nextFloodUs;

  RecorderAnnouncer(
      NodeContext context, LinkLayer link, Flooder flooder, RecorderTable table, Archive archive) {
    this.context = context;
    this.link = link;
    this.flooder = flooder;
    this.table = table;
    this.archive = archive;
    timer = context.createTimer(this::announceStatus);
  }

  void start() {
    timer.scheduleAt(context.getNowUs() + LAN_INTERVAL_US);
  }

  private void announceStatus() {
    long nowUs = context.getNowUs();
    timer.scheduleAt(nowUs + LAN_INTERVAL_US);
    RecorderStatus status = archive.getStatus();
    RecorderAnnouncement announcement = new RecorderAnnouncement(status, table.listPeers());
    table.onAnnouncement(context.getDeviceId(), announcement, true);
    link.broadcast(Medium.LAN, TrafficClass.CONTROL, announcement, nowUs + LAN_INTERVAL_US);
    if (status.state() != announcedState) {
      announcedState = status.state();
      floodBackoff.resetAttempts();
      nextFloodUs = nowUs;
    }
    if (nowUs >= nextFloodUs) {
      flooder.flood(TrafficClass.CONTROL, announcement, Flooder.UNLIMITED_HOPS);
      nextFloodUs = nowUs + floodBackoff.takeIntervalUs();
    }
  }
}
