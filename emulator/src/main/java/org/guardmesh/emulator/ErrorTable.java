package org.guardmesh.emulator;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/**
 * Frame errors against SINR at one rate, for short or for long frames. Errors are expressed as a
 * hazard, minus the logarithm of the success probability, which adds up over a frame's intervals.
 */
final class ErrorTable {
  private static final float MIN_SINR_DB = -4;
  private static final int STEPS_PER_COLUMN = 50;
  private static final int STEPS_PER_DB = 2 * STEPS_PER_COLUMN;

  /** The frame size from which ns-3 uses its table for long frames. */
  private static final int LONG_FRAME_BITS = 8 * 400;

  private static final ErrorTable[] TABLES = readTables();

  private final int rateMbps;
  private final boolean isForLongFrames;

  /** Ends at the SINR from which there are no errors. */
  private final float[] hazardsPerUs;

  private ErrorTable(String line) {
    double[] row = Arrays.stream(line.split(",", -1)).mapToDouble(Double::parseDouble).toArray();
    rateMbps = (int) row[0];
    int frameBits = Timing.getFrameBits((int) row[1]);
    isForLongFrames = frameBits >= LONG_FRAME_BITS;
    double[] ratios = Arrays.copyOfRange(row, 2, row.length);
    int columnCount = (int) Arrays.stream(ratios).takeWhile(ratio -> ratio > 0).count();
    hazardsPerUs = new float[columnCount * STEPS_PER_COLUMN];
    for (int step = 0; step < hazardsPerUs.length; step++) {
      int column = step / STEPS_PER_COLUMN;
      double fraction = (step % STEPS_PER_COLUMN + 0.5) / STEPS_PER_COLUMN;
      double ratio = ratios[column] + fraction * (ratios[column + 1] - ratios[column]);
      hazardsPerUs[step] = (float) (-StrictMath.log1p(-ratio) * rateMbps / frameBits);
    }
  }

  static ErrorTable findTable(int rateMbps, int frameBits) {
    for (ErrorTable table : TABLES) {
      if (table.rateMbps == rateMbps && table.isForLongFrames == (frameBits >= LONG_FRAME_BITS)) {
        return table;
      }
    }
    throw new IllegalArgumentException("rateMbps " + rateMbps + " is not 6, 12 or 24");
  }

  /** Returns the hazard of one microsecond of data, which is infinite where every frame fails. */
  float getHazardPerUs(float sinrDb) {
    int step = Math.max((int) ((sinrDb - MIN_SINR_DB) * STEPS_PER_DB), 0);
    return step < hazardsPerUs.length ? hazardsPerUs[step] : 0;
  }

  private static ErrorTable[] readTables() {
    try (InputStream input =
        Objects.requireNonNull(ErrorTable.class.getResourceAsStream("frame-error-ratios.csv"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(ErrorTable::new)
          .toArray(ErrorTable[]::new);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
