package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody.SignIn;

/**
 * The last sign-in of each of this device's recent holders. One that began and ended out of reach
 * exists nowhere else, and must still end that person's earlier sign-in on another device.
 *
 * <p>It also has the repetitions of the last sign-in. Any of them may turn out to be the person's
 * return from another device.
 */
final class SignInHistory {
  private static final int MAX_PERSON_COUNT = 32;
  private static final int MAX_REPETITION_COUNT = 64;

  private final List<Assignment> signIns = new ArrayList<>();

  /** The last version of each repetition, oldest first. */
  private final List<Assignment> repetitions = new ArrayList<>();

  /** Adds an assignment of this device, if it is its person's latest sign-in or a repetition. */
  void add(Assignment assignment) {
    if (!(assignment.body() instanceof SignIn signIn)) {
      return;
    }
    addLatest(signIns, assignment, signIn::isOfSamePerson, MAX_PERSON_COUNT);
    if (signIn.startVersion() != 0) {
      addLatest(repetitions, assignment, signIn::isOfSameRequest, MAX_REPETITION_COUNT);
    }
    Assignment last = signIns.get(signIns.size() - 1);
    long startVersion = ((SignIn) last.body()).startVersion();
    repetitions.removeIf(other -> startVersion == 0 || other.version() <= startVersion);
  }

  /** Adds {@code assignment} in place of the one that matches, unless that one is as late. */
  private static void addLatest(
      List<Assignment> assignments,
      Assignment assignment,
      Predicate<SignIn> isMatch,
      int maxCount) {
    for (Assignment other : List.copyOf(assignments)) {
      if (isMatch.test((SignIn) other.body())) {
        if (!assignment.supersedes(other)) {
          return;
        }
        assignments.remove(other);
      }
    }
    assignments.add(assignment);
    assignments.sort(Comparator.comparingLong(Assignment::version));
    if (assignments.size() > maxCount) {
      assignments.remove(0);
    }
  }

  /**
   * Returns the version of the first repetition after {@code departureVersion} that {@code current}
   * has replaced, or 0.
   */
  long findReturnVersion(SignIn current, long departureVersion) {
    for (Assignment repetition : repetitions) {
      SignIn body = (SignIn) repetition.body();
      if (repetition.version() > departureVersion && body.isOfSamePerson(current)) {
        return body.isOfSameRequest(current) ? 0 : repetition.version();
      }
    }
    return 0;
  }

  /** Returns what a later boot must {@link #add} to restore this history. */
  List<Assignment> listAssignments() {
    return Stream.concat(signIns.stream(), repetitions.stream())
        .distinct()
        .collect(Collectors.toList());
  }

  /** Returns a copy of the sign-ins, oldest first. */
  List<Assignment> listSignIns() {
    return List.copyOf(signIns);
  }
}
