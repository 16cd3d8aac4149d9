package org.guardmesh.core.link;

import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The sender's two-way links, each with its long-term cost level and inbound loss. A report is
 * complete, so a receiver keeps a reference to it and merges nothing.
 */
public final class LinkReport implements Message {
  public static final int CODE = 3;
  public static final MessageType<LinkReport> TYPE = new MessageType<>(CODE, LinkReport::decode);
  static final LinkReport EMPTY = new LinkReport(new int[0], new byte[0]);

  private static final double LOSS_STEP = 0.05;
  private static final int MAX_DEVICE_ID = 0xffff;

  /** With fewer neighbors than this, their overlap says too little about distance. */
  private static final int MIN_OVERLAP_SIZE = 10;

  private static final int SIGNATURE_WORDS = 8;
  private static final int SIGNATURE_BITS = SIGNATURE_WORDS * Long.SIZE;

  final int[] ids;

  /**
   * One bit for each working link's ID hash, so that two reports intersect in a few instructions.
   */
  private final long[] signature = new long[SIGNATURE_WORDS];

  /** The cost level in the high four bits, and the loss in the low four. */
  private final byte[] qualities;

  private LinkReport(int[] ids, byte[] qualities) {
    this.ids = ids;
    this.qualities = qualities;
    for (int index = 0; index < ids.length; index++) {
      if (getCostLevel(index) < LinkQuality.MAX_LEVEL) {
        int bit = (NeighborTable.getHash(ids[index]) * SIGNATURE_BITS) >>> 16;
        signature[bit / Long.SIZE] |= 1L << bit;
      }
    }
  }

  /** Reports the verified, audible ones of {@code neighbors}; of several boots, the cheapest. */
  static LinkReport create(List<Neighbor> neighbors) {
    int[] entries = new int[neighbors.size()];
    int entryCount = 0;
    for (Neighbor neighbor : neighbors) {
      if (neighbor.isVerified() && !(neighbor.isSilent() && neighbor.isLost())) {
        int loss =
            (int) Math.min(15, Math.round(neighbor.quality.getStableInboundLoss() / LOSS_STEP));
        entries[entryCount++] = neighbor.getId() << 8 | neighbor.getCostLevel() << 4 | loss;
      }
    }
    Arrays.sort(entries, 0, entryCount);
    int[] ids = new int[entryCount];
    byte[] qualities = new byte[entryCount];
    int size = 0;
    for (int index = 0; index < entryCount; index++) {
      if (size == 0 || ids[size - 1] != entries[index] >>> 8) {
        ids[size] = entries[index] >>> 8;
        qualities[size++] = (byte) entries[index];
      }
    }
    return new LinkReport(Arrays.copyOf(ids, size), Arrays.copyOf(qualities, size));
  }

  private static LinkReport decode(WireReader reader) {
    int size = reader.readVarint(reader.getRemaining() / 2);
    int[] ids = new int[size];
    byte[] qualities = new byte[size];
    int id = 0;
    for (int index = 0; index < size; index++) {
      id += 1 + reader.readVarint(MAX_DEVICE_ID - 1 - id);
      ids[index] = id;
      qualities[index] = (byte) reader.readU8();
    }
    return new LinkReport(ids, qualities);
  }

  /** Returns the index of {@code deviceId}, or a negative number. */
  int indexOf(int deviceId) {
    return Arrays.binarySearch(ids, deviceId);
  }

  /** Returns the Dice coefficient of two neighbors' reports, or NaN if either is too small. */
  double estimateOverlap(LinkReport other) {

    int sharedCount = 0;
    int count = 0;
    int otherCount = 0;
    for (int index = 0; index < SIGNATURE_WORDS; index++) {
      sharedCount += Long.bitCount(signature[index] & other.signature[index]);
      count += Long.bitCount(signature[index]);
      otherCount += Long.bitCount(other.signature[index]);
    }
    if (Math.min(count, otherCount) < MIN_OVERLAP_SIZE) {
      return Double.NaN;
    }
    // Each report lists the other's sender, which is not a shared neighbor.
    return 2.0 * sharedCount / (count + otherCount - 2);
  }

  /** Returns whether both reports have a fair link to one device that is not excluded. */
  boolean sharesFairNeighbor(LinkReport other, int excludedId, int otherExcludedId) {
    int otherIndex = 0;
    for (int index = 0; index < ids.length; index++) {
      while (otherIndex < other.ids.length && other.ids[otherIndex] < ids[index]) {
        otherIndex++;
      }
      if (otherIndex < other.ids.length
          && other.ids[otherIndex] == ids[index]
          && ids[index] != excludedId
          && ids[index] != otherExcludedId
          && isFair(index)
          && other.isFair(otherIndex)) {
        return true;
      }
    }
    return false;
  }

  private boolean isFair(int index) {
    return getCostLevel(index) <= LinkQuality.FAIR_LEVEL;
  }

  int getCostLevel(int index) {
    return qualities[index] >> 4 & 0xf;
  }

  double getLoss(int index) {
    return (qualities[index] & 0xf) * LOSS_STEP;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(ids.length);
    for (int index = 0; index < ids.length; index++) {
      writer.writeVarint(ids[index] - 1L - (index == 0 ? 0 : ids[index - 1]));
      writer.writeU8(qualities[index]);
    }
  }
}
