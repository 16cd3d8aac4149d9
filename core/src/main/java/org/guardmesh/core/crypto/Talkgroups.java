package org.guardmesh.core.crypto;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** The rules for talkgroup names, and the names that exist in every venue. */
public final class Talkgroups {
  /** The talkgroup, and the subject of an order, that addresses every device. */
  public static final String ALL = "all";

  private static final String CALL_PREFIX = "call-";
  private static final String EMERGENCY_PREFIX = "emergency-";
  private static final String INCIDENT_PREFIX = "incident-";

  /** A control character, which no name that a client may use starts with. */
  private static final String PRIVATE_LABEL_PREFIX = "\u0001";

  private static final Pattern WHITESPACE = Pattern.compile("[\\s\\u00a0]+");
  private static final Pattern DEVICE_ID = Pattern.compile("[1-9][0-9]{0,4}");
  private static final Pattern INCIDENT_NAME =
      Pattern.compile(INCIDENT_PREFIX + "[0-9]{1,5}-[0-9a-f]{4}-[0-9]{1,9}");

  private Talkgroups() {}

  /** Returns the form in which two spellings of one name are equal. */
  public static String normalizeName(String name) {
    String composed = Normalizer.normalize(name, Normalizer.Form.NFC);
    return WHITESPACE.matcher(composed).replaceAll(" ").trim().toLowerCase(Locale.ROOT);
  }

  /** Returns the talkgroup that only {@code calleeId} can hear. */
  public static String getCallName(int calleeId) {
    return CALL_PREFIX + calleeId;
  }

  /** Returns the channel between command and {@code senderId} during that device's emergency. */
  public static String getEmergencyName(int senderId) {
    return EMERGENCY_PREFIX + senderId;
  }

  /**
   * Returns the responders' talkgroup of the incident whose oldest alert is {@code alertId}. It has
   * only four digits of the alert's boot ID, because a name is limited to 32 bytes.
   */
  public static String getIncidentName(String alertId) {
    return INCIDENT_PREFIX + alertId.replaceFirst("-[0-9a-f]{12}", "-");
  }

  public static boolean isIncidentName(String name) {
    return INCIDENT_NAME.matcher(name).matches();
  }

  /** Returns whether {@code name} has the form of a device's call or emergency channel. */
  public static boolean isReserved(String name) {
    return parseDeviceId(normalizeName(name)) != 0;
  }

  public static boolean isPrivateLabel(String label) {
    return label.startsWith(PRIVATE_LABEL_PREFIX);
  }

  /** Returns the device of a call or emergency channel, or 0 for any other name. */
  static int parseDeviceId(String name) {
    return Math.max(parseCalleeId(name), parseSuffix(name, EMERGENCY_PREFIX));
  }

  /** Reverses {@link #getCallName}, or returns 0. */
  static int parseCalleeId(String name) {
    return parseSuffix(name, CALL_PREFIX);
  }

  /**
   * Returns the stream label of a private talkgroup. It differs from the name, so that a listener
   * whose roster is older than the talker's never plays ciphertext.
   */
  static String computePrivateLabel(String name) {
    byte[] hash = KeyTree.deriveKey(name.getBytes(StandardCharsets.UTF_8), "private label", 0);
    return PRIVATE_LABEL_PREFIX + Long.toHexString(new WireReader(hash).readLong());
  }

  /** Returns an immutable copy of a device's or a person's talkgroups, if it is within limits. */
  static List<String> checkList(List<String> names) {
    if (names.size() > Member.MAX_TALKGROUPS) {
      throw new IllegalArgumentException(
          "talkgroups has " + names.size() + " entries; the limit is " + Member.MAX_TALKGROUPS);
    }
    names.forEach(name -> Member.checkLength("talkgroup", name, Member.MAX_TALKGROUP_BYTES));
    return List.copyOf(names);
  }

  static void encodeList(List<String> names, WireWriter writer) {
    writer.writeVarint(names.size());
    names.forEach(writer::writeString);
  }

  static List<String> decodeList(WireReader reader) {
    List<String> names = new ArrayList<>();
    for (int remaining = reader.readVarint(Member.MAX_TALKGROUPS); remaining > 0; remaining--) {
      names.add(reader.readString(Member.MAX_TALKGROUP_BYTES));
    }
    return names;
  }

  private static int parseSuffix(String name, String prefix) {
    if (!name.startsWith(prefix)) {
      return 0;
    }
    String suffix = name.substring(prefix.length());
    return DEVICE_ID.matcher(suffix).matches() ? Integer.parseInt(suffix) : 0;
  }
}
