package org.guardmesh.core.service.alert.repair;

import java.util.List;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.service.alert.channel.AlertLink;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.log.UnreadableEntries;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.RecordId;
import org.jspecify.annotations.Nullable;

/** Fetches records that the log holds but cannot read, from the neighbor of the latest digest. */
final class RecordRefetcher {
  private static final int WINDOW = 8;
  private static final long TIMEOUT_US = 500_000;

  private final NodeContext context;
  private final AlertLink link;
  private final Keyring keyring;
  private final UnreadableEntries unreadableEntries;
  private @Nullable Neighbor source;
  private long nextFetchUs;

  RecordRefetcher(NodeContext context, AlertLink link, Keyring keyring, AlertLog log) {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
    this.unreadableEntries = log.getUnreadableEntries();
    unreadableEntries.setFetcher(this::sendFetch);
  }

  void onDigest(Neighbor sender) {
    if (sender.isVerified()) {
      source = sender;
    }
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
