package org.guardmesh.lab.run;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Compresses histograms for the way to the first host, and adds them up there. */
final class Histograms {
  private Histograms() {}

  static byte[] encode(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
  }

  static Histogram sum(Stream<byte[]> encodedHistograms) {
    Histogram sum = new Histogram(2);
    for (byte[] encoded : encodedHistograms.toList()) {
      try {
        sum.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
      } catch (DataFormatException failure) {
        throw new IllegalStateException("a host sent a malformed histogram", failure);
      }
    }
    return sum;
  }
}
