package org.guardmesh.core.service.video;

import java.util.Locale;

/** Why a viewer gets no video. */
enum Refusal {
  NONE,
  NOT_PUBLISHING,
  NO_AIRTIME,
  FRAME_TOO_LARGE,
  UNREACHABLE,
  WAITING_FOR_KEYFRAME,
  FORBIDDEN,
  TOO_MANY_WATCHES;

  String getReason() {
    return name().toLowerCase(Locale.ROOT);
  }
}
