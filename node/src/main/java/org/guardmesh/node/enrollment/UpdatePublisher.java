package org.guardmesh.node.enrollment;

import java.io.IOException;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.input.InputException;

/** Hands the authority's new updates to one running node, which spreads them over the mesh. */
public final class UpdatePublisher {
  /** The rate at which the mesh spreads updates. */
  private static final long UPDATE_INTERVAL_NS = 150_000_000;

  private static final int BURST_UPDATE_COUNT = 16;

  private final Roster roster;
  private final ApiClient client;
  private final Map<String, Object> status;

  /** Throws an {@link InputException} unless the node's history is a prefix of the authority's. */
  public UpdatePublisher(VenueAuthority authority, ApiClient client) throws IOException {
    this.roster = authority.getRoster();
    this.client = client;
    status = client.get("/status", Map.of());
    if (!roster.getVenueId().equals(status.get("venue"))) {
      throw new InputException(
          "the node belongs to venue " + status.get("venue") + ", not " + roster.getVenueId());
    }
    int version = getStatusNumber("roster_version");
    String digest = authority.findRosterDigest(version);
    String conflict = null;
    if (version > roster.getVersion()) {
      conflict = "roster version " + version + ", and this authority only " + roster.getVersion();
    } else if (digest != null
        && status.get("roster_digest") instanceof String nodeDigest
        && !digest.equals(nodeDigest)) {
      conflict = "a different venue update among its first " + version;
    } else if (getStatusNumber("key_epoch") > roster.getEpoch()) {
      conflict =
          "key epoch " + status.get("key_epoch") + ", and this authority only " + roster.getEpoch();
    }
    if (conflict != null) {
      throw new InputException(
          "the node has " + conflict + "; use the newest copy of the venue directory");
    }
  }

  /** Returns whether the node had a neighbor before the updates. */
  public boolean hadNeighbor() {
    return getStatusNumber("neighbor_count") > 0;
  }

  /** Sends the updates that the node lacks, and throws unless it can keep and spread them. */
  public void publishUpdates() throws IOException {
    // A key change overtakes the updates before it in the mesh, so it need not wait for them.
    boolean isPaced = getStatusNumber("key_epoch") == roster.getEpoch();
    // A node of release 0.5.0 or earlier has no roster_digest, sync or durable, and replies at
    // once.
    boolean supportsSync = status.containsKey("roster_digest");
    boolean isDurable = true;
    int sentCount = 0;
    // The node's last update is repeated, so that there is a reply even if it lacks none.
    for (VenueUpdate update : roster.getUpdatesFrom(getStatusNumber("roster_version") - 1)) {
      if (isPaced && sentCount++ > BURST_UPDATE_COUNT) {
        LockSupport.parkNanos(UPDATE_INTERVAL_NS);
      }
      // A slow disk sets the rate of a long list. A stalled one must not delay the other updates.
      boolean needsSync = update.getIndex() + 1 == roster.getVersion() || (isPaced && isDurable);
      String encoded = Base64.getEncoder().encodeToString(update.toByteArray());
      Map<String, ?> request =
          supportsSync ? Map.of("update", encoded, "sync", needsSync) : Map.of("update", encoded);
      isDurable = !Objects.equals(client.post("/venue-updates", request).get("durable"), false);
    }
    if (!isDurable) {
      throw new IOException(
          "the node cannot write the updates to its disk, so a restart would lose them;"
              + " repair its disk, or publish through another node");
    }
    if (roster.isRevoked(getStatusNumber("id")) && !hadNeighbor()) {
      throw new IOException(
          "device "
              + status.get("id")
              + " is revoked and has no neighbor; publish through another node");
    }
  }

  private int getStatusNumber(String name) {
    if (status.get(name) instanceof Number number) {
      return number.intValue();
    }
    throw new InputException("the node's status has no " + name);
  }
}
