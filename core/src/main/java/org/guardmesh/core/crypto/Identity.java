package org.guardmesh.core.crypto;

import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Who held a device at one time, and in which zone. A record stores it, and so keeps its meaning
 * through later sign-ins, moves and roster changes.
 *
 * @param name the holder's name, or the device's if nobody is signed in
 * @param staffId the holder's {@link Person#staffId}, or empty if nobody is signed in
 */
public record Identity(String name, String zone, String staffId) {
  public void encode(WireWriter writer) {
    writer.writeString(name);
    writer.writeString(zone);
    writer.writeString(staffId);
  }

  public static Identity decode(WireReader reader) {
    return new Identity(
        reader.readValidString(Member.MAX_NAME_BYTES),
        reader.readValidString(Member.MAX_TALKGROUP_BYTES),
        reader.readValidString(Person.MAX_STAFF_ID_BYTES));
  }
}
