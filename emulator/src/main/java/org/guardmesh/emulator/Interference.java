package org.guardmesh.emulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The frames that overlap one frame in time, and their effect on it at one receiver at a time. */
final class Interference {
  private static final float NOISE_MW = Decibels.toRatio(-94);

  /** The total power that makes the channel busy even if no single frame is detectable. */
  private static final float ENERGY_DETECTION_MW = Decibels.toRatio(-62);

  /** Fewer undetectable frames than this cannot add up to {@link #ENERGY_DETECTION_MW}. */
  private static final int ENERGY_DETECTION_FRAME_COUNT = 100;

  private final FieldPropagation propagation;

  /** The squared distance between two senders beyond which neither affects the other's frames. */
  private final double maxSquareM;

  /** In order of their start: the frames on the air, and the ended ones that overlap them. */
  private final List<Transmission> recentFrames = new ArrayList<>();

  private final List<Transmission> overlappingFrames = new ArrayList<>();

  // The overlapping frames that reach the selected receiver, and their power there.
  private Transmission[] interferers = new Transmission[0];
  private float[] powersMw = new float[0];
  private int interfererCount;

  Interference(FieldParameters radio, FieldPropagation propagation) {
    this.propagation = propagation;
    double maxDistanceM = radio.computeInterferenceRangeM() + propagation.reachM;
    maxSquareM = maxDistanceM * maxDistanceM;
  }

  void addFrame(Transmission frame) {
    long earliestStartUs = frame.startUs();
    for (Transmission other : recentFrames) {
      if (other.endUs() + Timing.DETECTION_US >= frame.startUs()) {
        earliestStartUs = other.startUs();
        break;
      }
    }
    long expiryUs = earliestStartUs;
    recentFrames.removeIf(other -> other.endUs() <= expiryUs);
    recentFrames.add(frame);
  }

  /** Selects the other frames that are on the air between {@code fromUs} and {@code untilUs}. */
  void selectFrames(Transmission frame, long fromUs, long untilUs) {
    overlappingFrames.clear();
    for (Transmission other : recentFrames) {
      if (other.endUs() > fromUs
          && other.startUs() < untilUs
          && other.sender() != frame.sender()
          && propagation.getSquaredDistance(frame.sender(), other.sender()) < maxSquareM) {
        overlappingFrames.add(other);
      }
    }
    if (interferers.length < overlappingFrames.size()) {
      interferers = new Transmission[2 * overlappingFrames.size()];
      powersMw = new float[interferers.length];
    }
  }

  /** Returns the noise plus the power of all selected frames at {@code receiver}. */
  float measureTotalDbm(int receiver) {
    float totalMw = NOISE_MW;
    interfererCount = 0;
    for (int i = 0; i < overlappingFrames.size(); i++) {
      Transmission other = overlappingFrames.get(i);
      float powerMw = getPowerMw(other, receiver);
      if (powerMw > 0) {
        interferers[interfererCount] = other;
        powersMw[interfererCount++] = powerMw;
        totalMw += powerMw;
      }
    }
    return Decibels.fromRatio(totalMw);
  }

  /** Returns the sum of the {@link ErrorTable} hazards of the intervals of a frame's data. */
  double computeHazard(Transmission frame, int receiver, float powerDbm) {
    if (frame.errors().getHazardPerUs(powerDbm - measureTotalDbm(receiver)) == 0) {
      return 0;
    }
    double hazard = 0;
    long fromUs = frame.startUs() + Timing.PREAMBLE_US;
    while (fromUs < frame.endUs()) {
      long untilUs = frame.endUs();
      float totalMw = NOISE_MW;
      for (int i = 0; i < interfererCount; i++) {
        if (interferers[i].startUs() > fromUs) {
          untilUs = Math.min(untilUs, interferers[i].startUs());
        } else if (interferers[i].endUs() > fromUs) {
          untilUs = Math.min(untilUs, interferers[i].endUs());
          totalMw += powersMw[i];
        }
      }
      double hazardPerUs = frame.errors().getHazardPerUs(powerDbm - Decibels.fromRatio(totalMw));
      hazard += hazardPerUs * (double) (untilUs - fromUs);
      fromUs = untilUs;
    }
    return hazard;
  }

  boolean canReachEnergyThreshold() {
    return overlappingFrames.size() >= ENERGY_DETECTION_FRAME_COUNT;
  }

  /** Returns when the total of {@code frame} and the selected frames falls under -62 dBm. */
  long findEnergyEndUs(Transmission frame, int receiver) {
    List<Transmission> frames = new ArrayList<>(overlappingFrames);
    frames.add(frame);
    frames.sort(Comparator.comparingLong(Transmission::endUs).reversed());
    float totalMw = 0;
    for (Transmission other : frames) {
      totalMw += getPowerMw(other, receiver);
      if (totalMw >= ENERGY_DETECTION_MW) {
        return other.endUs();
      }
    }
    return frame.startUs();
  }

  private float getPowerMw(Transmission frame, int receiver) {
    float powerDbm = propagation.getPowerDbm(frame, receiver, FieldParameters.SENSITIVITY_DBM);
    return powerDbm < FieldParameters.SENSITIVITY_DBM ? 0 : Decibels.toRatio(powerDbm);
  }
}
