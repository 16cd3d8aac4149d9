package org.guardmesh.core.service.alert.record;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A record's stable ID. As a <em>head</em> it stands for that record and all before it.
 *
 * @param sequence the position in the chain, from 1
 */
public record RecordId(ChainId chain, int sequence) {
  public static final int MAX_SEQUENCE = 999_999_999;

  /** The number of IDs that fit in one message beside a signature. */
  public static final int MAX_LIST_SIZE = 80;

  private static final Pattern TEXT =
      Pattern.compile("([1-9][0-9]{0,4})-([0-9a-f]{16})-([1-9][0-9]{0,8})");

  /** Parses the result of {@link #toString}, or returns null. */
  public static @Nullable RecordId parse(String text) {
    Matcher matcher = TEXT.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    int sender = Integer.parseInt(matcher.group(1));
    long bootId = Long.parseUnsignedLong(matcher.group(2), 16);
    return new RecordId(new ChainId(sender, bootId), Integer.parseInt(matcher.group(3)));
  }

  public int getSender() {
    return chain.sender();
  }

  public void encode(WireWriter writer) {
    writer.writeU16(chain.sender());
    encodeWithoutSender(writer);
  }

  void encodeWithoutSender(WireWriter writer) {
    writer.writeLong(chain.bootId());
    writer.writeVarint(sequence);
  }

  public static RecordId decode(WireReader reader) {
    return decode(reader.readU16(), reader);
  }

  static RecordId decode(int sender, WireReader reader) {
    ChainId chain = new ChainId(sender, reader.readLong());
    int sequence = reader.readVarint(MAX_SEQUENCE);
    if (sequence == 0) {
      throw new MalformedException("sequence is 0");
    }
    return new RecordId(chain, sequence);
  }

  public static void encodeAll(List<RecordId> ids, WireWriter writer) {
    ids.forEach(id -> id.encode(writer));
  }

  /** Reads IDs up to the end of {@code reader}. */
  public static List<RecordId> decodeAll(WireReader reader) {
    List<RecordId> ids = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      ids.add(decode(reader));
    }
    return ids;
  }

  /**
   * Returns the highest of the heads in both lists for each chain, in order of first occurrence.
   */
  public static List<RecordId> mergeHeads(List<RecordId> first, List<RecordId> second) {
    Map<ChainId, RecordId> heads = new LinkedHashMap<>();
    for (List<RecordId> list : List.of(first, second)) {
      for (RecordId head : list) {
        heads.merge(head.chain, head, (old, next) -> old.sequence > next.sequence ? old : next);
      }
    }
    return new ArrayList<>(heads.values());
  }

  /** Splits {@code ids} into lists of at most {@link #MAX_LIST_SIZE}. */
  public static List<List<RecordId>> partition(List<RecordId> ids) {
    return Pages.split(ids, MAX_LIST_SIZE);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordId id && sequence == id.sequence && chain.equals(id.chain);
  }

  @Override
  public int hashCode() {
    return 31 * chain.hashCode() + sequence;
  }

  @Override
  public String toString() {
    String hex = Long.toHexString(chain.bootId());
    return chain.sender() + "-" + "0000000000000000".substring(hex.length()) + hex + "-" + sequence;
  }
}
