package org.guardmesh.core.crypto;

import java.util.List;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * An entry of the venue's staff list: somebody who can sign in on a device.
 *
 * @param staffId the venue's own identifier, such as a payroll number
 */
public record Person(String staffId, String name, List<String> talkgroups) {
  public static final int MAX_STAFF_ID_BYTES = 20;

  /** Checks the limits that let an entry fit in one {@link VenueUpdate}. */
  public Person {
    if (staffId.isEmpty()) {
      throw new IllegalArgumentException("staff_id is empty");
    }
    Member.checkLength("staff_id", staffId, MAX_STAFF_ID_BYTES);
    Member.checkLength("name", name, Member.MAX_NAME_BYTES);
    talkgroups = Talkgroups.checkList(talkgroups);
  }

  void encode(WireWriter writer) {
    writer.writeString(staffId);
    writer.writeString(name);
    Talkgroups.encodeList(talkgroups, writer);
  }

  static Person decode(WireReader reader) {
    return new Person(
        reader.readString(MAX_STAFF_ID_BYTES),
        reader.readString(Member.MAX_NAME_BYTES),
        Talkgroups.decodeList(reader));
  }
}
