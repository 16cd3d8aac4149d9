package org.guardmesh.node.enrollment;

import java.io.IOException;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.input.InputException;

/** Hands the authority's new updates to one running node, which spreads them over the mesh. */
public final class UpdatePublisher {
  /**
   * The rate at which the mesh spreads updates. A node that is far ahead of its neighbors when a
   * revocation changes its key cannot talk to them until they have caught up.
   */
  private static final long UPDATE_INTERVAL_NS = 150_000_000;

  /** A revocation's own updates are flooded, and need no pacing. */
  private static final int BURST_UPDATE_COUNT = 16;

  private UpdatePublisher() {}

  /** Returns the number of updates of {@code roster} that the node lacked. */
  public static int publish(Roster roster, ApiClient client) throws IOException {
    Map<String, Object> status = client.get("/status", Map.of());
    if (!roster.getVenueId().equals(status.get("venue"))
        || !(status.get("roster_version") instanceof Number nodeVersion)) {
      throw new InputException(
          "the node belongs to venue " + status.get("venue") + ", not " + roster.getVenueId());
    }
    int version = nodeVersion.intValue();
    if (version > roster.getVersion()) {
      throw new InputException(
          String.format(
              "the node has roster version %d, and this authority only %d; use the newest copy of"
                  + " the venue directory",
              version, roster.getVersion()));
    }
    // The node compares the last update that it has, which reveals a diverged copy of the
    // authority.
    int sentCount = 0;
    for (VenueUpdate update : roster.getUpdatesFrom(version - 1)) {
      if (sentCount++ > BURST_UPDATE_COUNT) {
        LockSupport.parkNanos(UPDATE_INTERVAL_NS);
      }
      String encoded = Base64.getEncoder().encodeToString(update.toByteArray());
      client.post("/venue-updates", Map.of("update", encoded));
    }
    return roster.getVersion() - version;
  }
}
