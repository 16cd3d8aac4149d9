package org.guardmesh.core.service.alert.log;

import java.util.HashSet;
import java.util.Set;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.ChainId;

/**
 * Recognizes another venue's records in a log that a release up to 0.5.0 has continued with a new
 * bundle. The log keeps them, because later records name them as predecessors.
 */
public final class ForeignRecords {
  private final Keyring keyring;
  private final Set<ChainId> foreignChains = new HashSet<>();
  private final Set<Long> foreignWriterIds = new HashSet<>();
  private final Set<Long> ownVenueWriterIds = new HashSet<>();

  public ForeignRecords(Keyring keyring) {
    this.keyring = keyring;
  }

  /**
   * Takes the stored entries in log order, and returns whether {@code entry} is foreign. A boot
   * runs in one venue, so one valid signature covers the rest of its entries.
   */
  public boolean checkEntry(LogFrame.Entry entry) {
    ChainId chain = entry.record().getId().chain();
    if (foreignChains.contains(chain)) {
      return true;
    }
    if (ownVenueWriterIds.contains(entry.writerId())
        || keyring.verify(AlertRecord.PURPOSE, entry.record().getSigned())) {
      ownVenueWriterIds.add(entry.writerId());
      return false;
    }
    // Without other evidence, an unknown sender may be of a lost venue update.
    if (keyring.getRoster().findMember(chain.sender()) == null
        && !foreignWriterIds.contains(entry.writerId())) {
      return false;
    }
    foreignWriterIds.add(entry.writerId());
    foreignChains.add(chain);
    return true;
  }
}
