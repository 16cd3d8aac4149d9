package org.guardmesh.core.service.revocation;

import java.util.function.Consumer;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;

/** Parses the files in which a node keeps its venue updates. */
public final class StoredUpdates {
  public static final String FILE_PREFIX = "venue-v1-updates-";

  private StoredUpdates() {}

  /**
   * Passes each update in {@code file} that the authority of {@code roster} signed to {@code
   * consumer}, and returns false if it stopped at a malformed one.
   */
  public static boolean parseFile(byte[] file, Roster roster, Consumer<VenueUpdate> consumer) {
    try {
      WireReader reader = new WireReader(file);
      while (reader.getRemaining() > 0) {
        VenueUpdate update = VenueUpdate.decode(reader);
        if (roster.isAuthentic(update)) {
          // A later release may have stored a change that this one cannot parse.
          update.decodeChanges();
          consumer.accept(update);
        }
      }
      return true;
    } catch (MalformedException damaged) {
      return false;
    }
  }
}
