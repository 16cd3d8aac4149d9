package org.guardmesh.lab.scenario;

import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.RadioParameters;
import org.guardmesh.emulator.RadioProfile;

/** The values of a scenario's {@code profile} key: a model of the radio and of the devices. */
public enum Profile {
  IDEAL,
  FIELD;

  private static final long FIELD_KEYFRAME_DELAY_US = 60_000;

  /** Returns the radio of a scenario that has no {@code radio} key. */
  public RadioProfile getDefaults() {
    return this == FIELD ? FieldParameters.DEFAULTS : RadioParameters.DEFAULTS;
  }

  /** Returns the minimum time from a keyframe request to the capture of that keyframe. */
  public long getKeyframeDelayUs() {
    return this == FIELD ? FIELD_KEYFRAME_DELAY_US : 0;
  }
}
