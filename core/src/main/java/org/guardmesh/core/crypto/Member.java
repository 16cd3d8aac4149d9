package org.guardmesh.core.crypto;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A device's entry in the venue's roster.
 *
 * @param id 1 to {@link #MAX_ID}
 * @param post the assigned post, for display only
 * @param isObserver whether the screen only watches and listens; it forwards like any other
 */
public record Member(
    int id, String name, Role role, Position post, List<String> talkgroups, boolean isObserver) {
  public static final String OBSERVER_ROLE_NAME = "observer";
  public static final int MAX_ID = 0xffff;
  public static final int MAX_NAME_BYTES = 128;
  public static final int MAX_TALKGROUP_BYTES = 32;
  public static final int MAX_TALKGROUPS = 14;

  /** Set in the role's byte if a level other than 0 follows the post. */
  private static final int LEVEL_FLAG = 0x40;

  private static final int OBSERVER_FLAG = 0x20;

  /** Checks the limits that let an entry fit in one {@link VenueUpdate}. */
  public Member {
    if (id < 1 || id > MAX_ID) {
      throw new IllegalArgumentException("id " + id + " is outside 1 to " + MAX_ID);
    }
    checkLength("name", name, MAX_NAME_BYTES);
    if (isObserver && role != Role.SCREEN) {
      throw new IllegalArgumentException("an observer has the role SCREEN, not " + role);
    }
    talkgroups = Talkgroups.checkList(talkgroups);
  }

  /** Creates a member that is not an observer. */
  public Member(int id, String name, Role role, Position post, List<String> talkgroups) {
    this(id, name, role, post, talkgroups, false);
  }

  /** Returns whether the device may act for command. */
  public boolean hasAuthority() {
    return role == Role.SCREEN && !isObserver;
  }

  /** Returns the role as a device list names it. */
  public String getRoleName() {
    return isObserver ? OBSERVER_ROLE_NAME : role.name().toLowerCase(Locale.ROOT);
  }

  Member withNameAndTalkgroups(String newName, List<String> newTalkgroups) {
    return new Member(id, newName, role, post, newTalkgroups, isObserver);
  }

  static void checkLength(String field, String value, int maxBytes) {
    int length = value.getBytes(StandardCharsets.UTF_8).length;
    if (length > maxBytes) {
      throw new IllegalArgumentException(
          field + " has " + length + " bytes; the limit is " + maxBytes);
    }
  }

  void encode(WireWriter writer) {
    writer.writeU16(id);
    writer.writeString(name);
    writer.writeU8(
        role.ordinal() | (post.level() != 0 ? LEVEL_FLAG : 0) | (isObserver ? OBSERVER_FLAG : 0));
    writer.writeLong(Double.doubleToLongBits(post.xM()));
    writer.writeLong(Double.doubleToLongBits(post.yM()));
    if (post.level() != 0) {
      writer.writeU16(post.level() & 0xffff);
    }
    Talkgroups.encodeList(talkgroups, writer);
  }

  static Member decode(WireReader reader) {
    int id = reader.readU16();
    String name = reader.readString(MAX_NAME_BYTES);
    int roleByte = reader.readU8();
    boolean isObserver = (roleByte & ~LEVEL_FLAG) == (OBSERVER_FLAG | Role.SCREEN.ordinal());
    int roleIndex = isObserver ? Role.SCREEN.ordinal() : roleByte & ~LEVEL_FLAG;
    if (roleIndex >= Role.values().length) {
      throw new MalformedException("unknown role " + roleIndex);
    }
    Role role = Role.values()[roleIndex];
    Position post =
        new Position(
            Double.longBitsToDouble(reader.readLong()),
            Double.longBitsToDouble(reader.readLong()),
            (roleByte & LEVEL_FLAG) == 0 ? 0 : (short) reader.readU16());
    return new Member(id, name, role, post, Talkgroups.decodeList(reader), isObserver);
  }
}
