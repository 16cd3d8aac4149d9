package org.guardmesh.emulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One frame's signal and interference at each radio that was free to receive it, by index. */
final class FrameReception {
  private static final float NOISE_MW = Decibels.toRatio(-94);

  /** An overlapping frame, and its power at each radio. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Interferer(long startUs, long endUs, float[] powersMw) {}

  final Transmission frame;
  final int[] stations;
  final float[] powersDbm;

  private final List<Interferer> interferers = new ArrayList<>();

  /** The noise plus the power of all interferers, whether or not they overlap each other. */
  private final float[] totalsMw;

  FrameReception(Transmission frame, int[] stations, float[] powersDbm) {
    this.frame = frame;
    this.stations = stations;
    this.powersDbm = powersDbm;
    totalsMw = new float[stations.length];
    Arrays.fill(totalsMw, NOISE_MW);
  }

  void addInterferer(Transmission other, FieldPropagation propagation) {
    ReceivedPowers powers =
        propagation.findPowers(other, stations, FieldParameters.SENSITIVITY_DBM);
    if (powers.count > 0) {
      float[] powersMw = new float[stations.length];
      for (int i = 0; i < powers.count; i++) {
        int index = powers.indexes[i];
        powersMw[index] = Decibels.toRatio(powers.powersDbm[i]);
        totalsMw[index] += powersMw[index];
      }
      interferers.add(new Interferer(other.startUs(), other.endUs(), powersMw));
    }
  }

  /** Returns the SINR with all interferers so far on the air at once. */
  float getMinSinrDb(int index) {
    return powersDbm[index] - Decibels.fromRatio(totalsMw[index]);
  }

  /** Returns the sum of the {@link ErrorTable} hazards of the intervals of the frame's data. */
  double computeHazard(int index) {
    if (frame.errors().getHazardPerUs(getMinSinrDb(index)) == 0) {
      return 0;
    }
    Interferer[] effective = new Interferer[interferers.size()];
    int effectiveCount = 0;
    for (Interferer interferer : interferers) {
      effective[effectiveCount] = interferer;
      effectiveCount += interferer.powersMw()[index] > 0 ? 1 : 0;
    }
    double hazard = 0;
    long fromUs = frame.startUs() + Timing.PREAMBLE_US;
    while (fromUs < frame.endUs() && hazard < Double.POSITIVE_INFINITY) {
      long untilUs = frame.endUs();
      float totalMw = NOISE_MW;
      for (int i = 0; i < effectiveCount; i++) {
        if (effective[i].startUs() > fromUs) {
          untilUs = Math.min(untilUs, effective[i].startUs());
        } else if (effective[i].endUs() > fromUs) {
          untilUs = Math.min(untilUs, effective[i].endUs());
          totalMw += effective[i].powersMw()[index];
        }
      }
      float sinrDb = powersDbm[index] - Decibels.fromRatio(totalMw);
      hazard += frame.errors().getHazardPerUs(sinrDb) * (double) (untilUs - fromUs);
      fromUs = untilUs;
    }
    return hazard;
  }
}
