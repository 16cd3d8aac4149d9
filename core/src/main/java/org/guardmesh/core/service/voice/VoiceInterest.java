package org.guardmesh.core.service.voice;

import java.util.Collection;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The speech that one screen, or all screens of a LAN, play. Each screen sends its own on the LAN.
 *
 * @param needsAll whether every talker is to be sent, also those outside {@code labelHashes}
 * @param labelHashes the {@link #hashLabel hashes} of the selected talkgroups' labels
 * @param heardIds the selected talkers whose speech arrives in time
 */
record VoiceInterest(boolean needsAll, Set<Integer> labelHashes, Set<Integer> heardIds)
    implements Message {
  static final MessageType<VoiceInterest> TYPE = new MessageType<>(68, VoiceInterest::decode);

  // Together these keep a demand within one flood.
  static final int MAX_LABEL_COUNT = 320;
  private static final int MAX_HEARD_COUNT = 160;
  private static final int MAX_HASH = (1 << 28) - 1;

  /** Beyond {@link #MAX_LABEL_COUNT} labels, asks for every talker so that none is omitted. */
  VoiceInterest {
    needsAll |= labelHashes.size() > MAX_LABEL_COUNT;
    labelHashes = takeLowest(labelHashes, MAX_LABEL_COUNT);
    heardIds = takeLowest(heardIds, MAX_HEARD_COUNT);
  }

  /** Labels that differ in a final number get close hashes, whose gaps take one byte. */
  static int hashLabel(String label) {
    return label.hashCode() & MAX_HASH;
  }

  static VoiceInterest merge(Collection<VoiceInterest> interests) {
    boolean needsAll = false;
    Set<Integer> labelHashes = new TreeSet<>();
    Set<Integer> heardIds = new TreeSet<>();
    for (VoiceInterest interest : interests) {
      needsAll |= interest.needsAll;
      labelHashes.addAll(interest.labelHashes);
      heardIds.addAll(interest.heardIds);
    }
    return new VoiceInterest(needsAll, labelHashes, heardIds);
  }

  static VoiceInterest decode(WireReader reader) {
    boolean needsAll = reader.readVarint(1) == 1;
    Set<Integer> labelHashes = new TreeSet<>();
    int hash = 0;
    for (int count = reader.readVarint(MAX_LABEL_COUNT); count > 0; count--) {
      hash += reader.readVarint(MAX_HASH - hash);
      labelHashes.add(hash);
    }
    Set<Integer> heardIds = new TreeSet<>();
    for (int id : IdList.read(reader, MAX_HEARD_COUNT)) {
      heardIds.add(id);
    }
    return new VoiceInterest(needsAll, labelHashes, heardIds);
  }

  private static SortedSet<Integer> takeLowest(Set<Integer> values, int maxCount) {
    return values.stream().sorted().limit(maxCount).collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns whether the talkers that this asks for include all that {@code other} does. */
  boolean covers(VoiceInterest other) {
    return (needsAll || !other.needsAll)
        && (labelHashes.containsAll(other.labelHashes)
            || (needsAll && labelHashes.size() == MAX_LABEL_COUNT));
  }

  /** Returns whether both ask for the same talkers. */
  boolean hasSameSelection(VoiceInterest other) {
    return needsAll == other.needsAll && labelHashes.equals(other.labelHashes);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(needsAll ? 1 : 0);
    writer.writeVarint(labelHashes.size());
    int previousHash = 0;
    for (int hash : labelHashes) {
      writer.writeVarint(hash - previousHash);
      previousHash = hash;
    }
    IdList.write(writer, heardIds.stream().mapToInt(Integer::intValue).toArray());
  }
}
