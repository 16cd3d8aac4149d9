package org.guardmesh.lab.baseline;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * One packet of a video frame. The fragment after the last is the XOR of the others, as in RFC
 * 5109, so a frame survives the loss of any one.
 *
 * @param encoded the message body, in which the fragment's bytes start at {@code offset}
 */
record Fragment(
    long number, int layer, long reference, int frameBytes, int index, byte[] encoded, int offset) {
  private static final int MAX_BYTES = 1420;

  /** Returns the fragments that a frame needs, not counting its parity. */
  static int countFragments(int frameBytes) {
    return Math.max(1, (frameBytes + MAX_BYTES - 1) / MAX_BYTES);
  }

  /** Returns the encoded fragments of {@code frame}, which all have one size. */
  static List<byte[]> encodeFrame(VideoFrame frame, boolean hasParity) {
    int count = countFragments(frame.payload().length);
    int size = (frame.payload().length + count - 1) / count;
    byte[] block = Arrays.copyOf(frame.payload(), (count + 1) * size);
    restoreByXor(block, size, count);
    List<byte[]> fragments = new ArrayList<>();
    for (int index = 0; index < (hasParity ? count + 1 : count); index++) {
      WireWriter writer = new WireWriter();
      writer.writeVarint(frame.number());
      writer.writeU8(frame.layer());
      writer.writeVarint(frame.reference() + 1);
      writer.writeVarint(frame.payload().length);
      writer.writeU8(index);
      writer.writeBytes(block, index * size, size);
      fragments.add(writer.toByteArray());
    }
    return fragments;
  }

  static Fragment decode(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    return new Fragment(
        reader.readVarint(),
        reader.readU8(),
        reader.readVarint() - 1,
        reader.readVarint(VideoFrame.MAX_PAYLOAD_BYTES),
        reader.readU8(),
        encoded,
        encoded.length - reader.getRemaining());
  }

  /** Returns the payload that {@code fragments}, which lack at most one index, encode. */
  static byte[] joinPayload(Collection<Fragment> fragments) {
    Fragment first = fragments.iterator().next();
    int count = countFragments(first.frameBytes);
    int size = first.encoded.length - first.offset;
    byte[] block = new byte[(count + 1) * size];
    int missingIndex = count * (count + 1) / 2;
    for (Fragment fragment : fragments) {
      System.arraycopy(fragment.encoded, fragment.offset, block, fragment.index * size, size);
      missingIndex -= fragment.index;
    }
    if (fragments.size() == count && missingIndex < count) {
      restoreByXor(block, size, missingIndex);
    }
    return Arrays.copyOf(block, first.frameBytes);
  }

  /** Fills the zeroed slice {@code target} of {@code block} with the XOR of the other slices. */
  private static void restoreByXor(byte[] block, int size, int target) {
    for (int position = 0; position < block.length; position++) {
      if (position / size != target) {
        block[target * size + position % size] ^= block[position];
      }
    }
  }
}
