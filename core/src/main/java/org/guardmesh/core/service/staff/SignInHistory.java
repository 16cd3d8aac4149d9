package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody.SignIn;

/**
 * The last sign-in of each of this device's recent holders. One that began and ended out of reach
 * exists nowhere else, and must still end that person's earlier sign-in on another device.
 */
final class SignInHistory {
  private static final int MAX_PERSON_COUNT = 32;

  private final List<Assignment> signIns = new ArrayList<>();

  /** Adds an assignment of this device, if it is its person's latest sign-in. */
  void add(Assignment assignment) {
    if (!(assignment.body() instanceof SignIn signIn)) {
      return;
    }
    for (Assignment other : listSignIns()) {
      if (signIn.isOfSamePerson((SignIn) other.body())) {
        if (!assignment.supersedes(other)) {
          return;
        }
        signIns.remove(other);
      }
    }
    signIns.add(assignment);
    signIns.sort(Comparator.comparingLong(Assignment::version));
    if (signIns.size() > MAX_PERSON_COUNT) {
      signIns.remove(0);
    }
  }

  /** Returns a copy of the sign-ins, oldest first. */
  List<Assignment> listSignIns() {
    return List.copyOf(signIns);
  }
}
