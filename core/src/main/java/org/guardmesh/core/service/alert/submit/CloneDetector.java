package org.guardmesh.core.service.alert.submit;

import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.log.AlertLog;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;

/**
 * Tells a cloned device from one that lost its disk, and reports the clone.
 *
 * <p>Both produce a chain of this device that this boot did not write. The {@link ChainMerger}
 * answers one with a {@link RecordBody.Merge} that names it. A record that names <em>this</em>
 * boot's chain, from another chain, can only come from a second device that runs with the same
 * credentials now.
 */
public final class CloneDetector implements AlertLog.Observer {
  static final String ALERT_TYPE = "cloned_device";

  private final NodeContext context;

  private final Outbox outbox;

  private boolean isReported;

  public CloneDetector(NodeContext context, Outbox outbox) {
    this.context = context;

    this.outbox = outbox;
  }

  @Override
  public void onAppended(AlertRecord record) {
    RecordId id = record.getId();
    if (id.getSender() != context.getDeviceId()
        || id.chain().equals(outbox.getChain())
        || record.isExpiry()
        || isReported) {
      return;
    }
    if (record.getHeads().stream().anyMatch(head -> head.chain().equals(outbox.getChain()))) {
      reportClone();
    }
  }

  private void reportClone() {
    isReported = true;
    context.getCounters(AlertCounter.class).increment(AlertCounter.ALERT_CLONES_DETECTED);
    String text =
        String.format(
            "Two devices are running with the credentials of device %d. Revoke it, and enroll each"
                + " under a new ID.",
            context.getDeviceId());
    outbox.add(new AlertApi.Draft(AlertApi.Kind.ALERT, ALERT_TYPE, false, text, "", null, 0), 0);
  }
}
