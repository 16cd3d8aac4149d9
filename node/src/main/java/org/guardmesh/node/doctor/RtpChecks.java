package org.guardmesh.node.doctor;

import java.util.List;
import java.util.Map;
import org.guardmesh.node.doctor.Doctor.Finding;
import org.guardmesh.node.doctor.Doctor.Verdict;
import org.guardmesh.node.rtp.InputStatus;

/** Judges the RTP inputs of a running node by its status. */
final class RtpChecks {
  private static final String NAME = "rtp";

  /** An older discard says nothing about the present sender. */
  private static final long RECENT_MS = 60_000;

  /** An input that has discarded for longer since its last frame does not work. */
  private static final long MAX_STALL_MS = 10_000;

  private RtpChecks() {}

  /** {@code input} is an item of the status field {@code rtp_inputs}. */
  static void checkInput(Map<?, ?> input, List<Finding> findings) {
    Object setting = input.get("setting");
    findings.add(
        new Finding(Verdict.OK, NAME, setting + " has sent " + input.get("frames") + " frames"));
    if ("rtp_video_input".equals(setting)
        && input.get("receive_buffer_bytes") instanceof Number bytes
        && bytes.intValue() > 0
        && bytes.intValue() < InputStatus.MIN_VIDEO_BUFFER_BYTES) {
      findings.add(
          new Finding(
              Verdict.WARN,
              NAME,
              "%s can lose large keyframes in its buffer of %s bytes; set net.core.rmem_max to %d"
                  .formatted(setting, bytes, InputStatus.MIN_VIDEO_BUFFER_BYTES)));
    }
    long frameAgeMs =
        input.get("frame_age_ms") instanceof Number age ? age.longValue() : Long.MAX_VALUE;
    if (input.get("discards") instanceof List<?> discards) {
      for (Object item : discards) {
        if (item instanceof Map<?, ?> discard && discard.get("age_ms") instanceof Number age) {
          long ageMs = age.longValue();
          boolean isStalled =
              !"rtp_dropped_signaling".equals(discard.get("counter"))
                  && ageMs < RECENT_MS
                  && frameAgeMs - ageMs > MAX_STALL_MS;
          findings.add(
              new Finding(
                  isStalled ? Verdict.FAIL : Verdict.WARN,
                  NAME,
                  "%s: %s (%s is %s; the last was %d s ago)"
                      .formatted(
                          setting,
                          discard.get("detail"),
                          discard.get("counter"),
                          discard.get("count"),
                          ageMs / 1000)));
        }
      }
    }
  }
}
