package org.guardmesh.node.enrollment;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.SignInKey;

/**
 * Releases up to 0.5.0 accepted a list with both 0123456 and 123456. Once the first code is
 * retired, it would sign in the person with the second, because a sign-in ignores extra leading
 * zeros and a checkpoint drops the retired key.
 */
public final class RetiredCodes {
  /** The roster has only keys, so each number of zeros costs a key derivation. */
  private static final int MAX_PADDED_LENGTH = 12;

  private static final int MIN_ZERO_COUNT = 4;

  private RetiredCodes() {}

  /**
   * Throws {@link IllegalArgumentException} if {@code next} keeps such a second code of {@code
   * previous}.
   */
  public static void checkRows(List<StaffFile.Row> rows, Roster previous, Roster next) {
    Set<String> keptIds = next.listUndatedStaffIds();
    Set<String> retiredIds = new HashSet<>(previous.listUndatedStaffIds());
    retiredIds.removeAll(keptIds);
    if (retiredIds.isEmpty() && !previous.hasUndatedRetiredCode()) {
      return;
    }
    Optional<String> conflict =
        rows.parallelStream()
            .filter(row -> keptIds.contains(row.person().staffId()))
            .flatMap(
                row ->
                    listPaddedCodeOwners(row, previous, retiredIds)
                        .map(
                            owner ->
                                String.format(
                                    "the previous code of staff_id %s would sign in staff_id %s, whose code differs only in leading zeros; change that code too",
                                    owner.staffId(), row.person().staffId())))
            .findFirst();
    if (conflict.isPresent()) {
      throw new IllegalArgumentException(conflict.get());
    }
  }

  /** Returns the people of {@code retiredIds}, or of earlier lists, who had such a code. */
  private static Stream<Person> listPaddedCodeOwners(
      StaffFile.Row row, Roster roster, Set<String> retiredIds) {
    String code = SignInKey.normalizeCode(row.code());
    if (!code.matches("[1-9][0-9]*")) {
      return Stream.empty();
    }
    return IntStream.rangeClosed(1, Math.max(MIN_ZERO_COUNT, MAX_PADDED_LENGTH - code.length()))
        .mapToObj(zeroCount -> new SignInKey("0".repeat(zeroCount) + code, roster.getVenueId()))
        .map(key -> key.createProof(0))
        .flatMap(
            proof ->
                Stream.concat(
                    Stream.ofNullable(roster.findPerson(proof))
                        .filter(owner -> retiredIds.contains(owner.staffId())),
                    Stream.ofNullable(roster.findRetiredOwner(proof, row.person().staffId()))));
  }
}
