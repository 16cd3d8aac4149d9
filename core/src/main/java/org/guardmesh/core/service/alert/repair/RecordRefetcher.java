package org.guardmesh.core.service.alert.repair;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.UnreadableEntries;
import org.guardmesh.core.service.alert.log.UrgentAlerts;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.service.alert.record.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Fetches from the neighbor of the latest digest the records that the log holds but cannot read,
 * and after a boot or a pause the resolutions of its open records, which then overtake a backlog.
 */
final class RecordRefetcher {
  private static final int WINDOW = 8;
  private static final long TIMEOUT_US = 500_000;
  private static final long QUERY_INTERVAL_US = 250_000;

  /** Bounds a boot's queries while a storm makes each digest longer than the last. */
  private static final int MAX_EARLY_QUERY_COUNT = 8;

  private final NodeContext context;
  private final AlertLink link;
  private final Keyring keyring;
  private final AlertLog log;
  private final UrgentAlerts urgentAlerts;
  private final UnreadableEntries unreadableEntries;
  private @Nullable Neighbor source;
  private long nextFetchUs;
  private long nextQueryUs;
  private long maxQueriedDigestCount;
  private int earlyQueryCount;

  RecordRefetcher(
      NodeContext context,
      AlertLink link,
      Keyring keyring,
      AlertLog log,
      UrgentAlerts urgentAlerts) {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
    this.log = log;
    this.urgentAlerts = urgentAlerts;
    this.unreadableEntries = log.getUnreadableEntries();
    unreadableEntries.setFetcher(this::sendFetch);
  }

  void onDigest(Neighbor sender, Digest digest) {
    if (sender.isVerified()) {
      source = sender;
    }
    if (urgentAlerts.getRestoredIds().isEmpty()
        || digest.count() <= log.getChains().getDigestCount()) {
      return;
    }
    if (context.getNowUs() >= nextQueryUs) {
      nextQueryUs = context.getNowUs() + QUERY_INTERVAL_US;
      sendQuery(sender, digest);
    } else if (digest.count() > maxQueriedDigestCount && earlyQueryCount < MAX_EARLY_QUERY_COUNT) {
      // The neighbors that were asked before can lack the resolutions too.
      earlyQueryCount++;
      sendQuery(sender, digest);
    }
  }

  private void sendQuery(Neighbor neighbor, Digest digest) {
    maxQueriedDigestCount = Math.max(maxQueriedDigestCount, digest.count());
    List<RecordId> openIds = new ArrayList<>(urgentAlerts.getRestoredIds());
    // The newest are the likeliest to have been resolved.
    Collections.reverse(openIds);
    RecordId.partition(openIds).forEach(page -> link.unicast(neighbor, new ResolutionQuery(page)));
  }

  void onRecords(List<AlertRecord> records) {
    for (AlertRecord record : records) {
      if (unreadableEntries.isRequested(record.getId())
          && keyring.verify(AlertRecord.PURPOSE, record.getSigned())) {
        unreadableEntries.restoreRecord(record);
        nextFetchUs = 0;
      }
    }
  }

  private void sendFetch(List<RecordId> ids) {
    if (source != null && context.getNowUs() >= nextFetchUs) {
      nextFetchUs = context.getNowUs() + TIMEOUT_US;
      List<Fetch.Range> ranges =
          ids.stream().map(id -> new Fetch.Range(id, 1)).collect(Collectors.toList());
      link.unicast(source, new Fetch(0, WINDOW, false, ranges));
    }
  }
}
