package org.guardmesh.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.guardmesh.core.crypto.VenueChange.StaffEntry;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Retired keys in the lists of release 0.4.0, whose entries have no listing version. */
final class UnversionedStaffListTest {
  private final StaffList staff = new StaffList();

  @Test
  void findsNoKeyThatWasRemovedBeforeTheOtherWasListed() {
    putEntry("C", 1, 5);
    staff.remove("C");
    putEntry("D", 2, 6);

    assertThat(findRetiredEntry(1, "D")).isNull();
  }

  @Test
  void findsNoKeyThatWasReplacedByTheUpdateThatListedTheOther() {
    putEntry("C", 1, 5);
    putEntry("D", 2, 6);
    putEntry("C", 3, 6);

    assertThat(findRetiredEntry(1, "D")).isNull();
  }

  @Test
  void findsKeysThatWereListedBesideAnEntryThatIsRestatedLater() {
    putEntry("B", 1, 5);
    putEntry("C", 2, 5);
    putEntry("D", 3, 6);
    staff.remove("B");
    putEntry("C", 4, 7);
    putEntry("D", 3, 8);

    assertThat(findRetiredEntry(1, "D")).isNotNull();
    assertThat(findRetiredEntry(2, "D")).isNotNull();
  }

  private void putEntry(String staffId, int key, int updateIndex) {
    Person person = new Person(staffId, staffId, List.of("all"));
    staff.put(new StaffEntry(person, new byte[] {(byte) key}, true, 0, 0, 0), updateIndex);
  }

  private @Nullable StaffEntry findRetiredEntry(int key, String otherStaffId) {
    return staff.findRetiredEntry(
        new byte[] {(byte) key}, Objects.requireNonNull(staff.findById(otherStaffId)));
  }
}
