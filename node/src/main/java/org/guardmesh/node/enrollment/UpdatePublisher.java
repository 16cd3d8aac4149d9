package org.guardmesh.node.enrollment;

import java.io.IOException;
import java.util.Base64;
import java.util.Map;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.input.InputException;

/** Hands the authority's new updates to one running node, which spreads them over the mesh. */
public final class UpdatePublisher {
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
    for (VenueUpdate update : roster.getUpdatesFrom(version - 1)) {
      String encoded = Base64.getEncoder().encodeToString(update.toByteArray());
      client.post("/venue-updates", Map.of("update", encoded));
    }
    return roster.getVersion() - version;
  }
}
