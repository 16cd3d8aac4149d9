package org.guardmesh.core.service.staff;

import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.CommandClock;

/** Selects the versions of this device's assignments, and signs them. */
final class AssignmentSigner {
  /**
   * A request exceeds what it replaces by this much. A device that amends its sign-in adds 1, and
   * so stays below a later request that it has not received.
   */
  static final long VERSION_GAP = 16;

  private final Keyring keyring;
  private final CommandClock clock;

  AssignmentSigner(Keyring keyring, CommandClock clock) {
    this.keyring = keyring;
    this.clock = clock;
  }

  /** Returns the version of a request that is made now, and follows {@code previousVersions}. */
  long selectVersion(long... previousVersions) {
    long version = clock.getTimeMs();
    for (long previousVersion : previousVersions) {
      version = Math.max(version, previousVersion + VERSION_GAP);
    }
    return version;
  }

  /** Signs with {@code minimumVersion}, raised above the assignment that the result replaces. */
  Assignment sign(int subjectId, long minimumVersion, AssignmentBody body) {
    long replacedVersion =
        keyring.getDirectory().getAssignments().getReplacedVersion(subjectId, body);
    long version = Math.max(minimumVersion, replacedVersion + 1);
    return Assignment.sign(keyring, subjectId, Math.min(version, Assignment.MAX_VERSION), body);
  }
}
