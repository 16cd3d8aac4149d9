package org.guardmesh.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.VenueChange.StaffEntry;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.testing.KnownIssues;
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

  /** Two lists give the same updates if the first ends with a full one, and then list both keys. */
  @Test
  void findsNoKeyThatALaterUpdateOfTheSameListReplaced() {
    List<StaffEntry> entries = new ArrayList<>(List.of(createEntry("D", 2)));
    IntStream.range(10, 50).forEach(key -> entries.add(createEntry("P" + key, key)));
    entries.add(createEntry("C", 3));
    Roster first =
        applyList(VenueAuthority.create(new byte[32]).getRoster(), List.of(createEntry("C", 1)));

    Roster second = applyList(first, entries);

    assertThat(second.getVersion()).isEqualTo(first.getVersion() + 2);
    StaffList list = second.getStaff();
    StaffEntry retired =
        list.findRetiredEntry(createKey(1), Objects.requireNonNull(list.findById("D")));
    KnownIssues.expectFailure("authority-12", () -> assertThat(retired).isNull());
  }

  /** Packs {@code entries} into as few updates as hold them, as release 0.4.0 did. */
  private static Roster applyList(Roster roster, List<StaffEntry> entries) {
    SigningKey authorityKey = new SigningKey(KeyTree.deriveKey(new byte[32], "authority", 0));
    List<VenueUpdate> updates = new ArrayList<>();
    for (int index = 0; index < entries.size(); ) {
      WireWriter batch = new WireWriter();
      for (; index < entries.size(); index++) {
        int previousSize = batch.getSize();
        entries.get(index).encode(batch);
        if (batch.getSize() > VenueUpdate.MAX_CHANGE_BYTES) {
          batch.truncate(previousSize);
          break;
        }
      }
      updates.add(
          VenueUpdate.sign(
              authorityKey, roster.getVersion() + updates.size(), batch.toByteArray()));
    }
    return roster.apply(updates);
  }

  private static byte[] createKey(int key) {
    return Arrays.copyOf(new byte[] {(byte) key}, 32);
  }

  private static StaffEntry createEntry(String staffId, int key) {
    Person person = new Person(staffId, staffId, List.of("all"));
    return new StaffEntry(person, createKey(key), true, 0, 0, 0);
  }

  private void putEntry(String staffId, int key, int updateIndex) {
    staff.put(createEntry(staffId, key), updateIndex);
  }

  private @Nullable StaffEntry findRetiredEntry(int key, String otherStaffId) {
    return staff.findRetiredEntry(
        createKey(key), Objects.requireNonNull(staff.findById(otherStaffId)));
  }
}
