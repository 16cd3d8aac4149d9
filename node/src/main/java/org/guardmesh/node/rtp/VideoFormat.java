package org.guardmesh.node.rtp;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The video formats that an input recognizes, whichever one it is configured for. */
enum VideoFormat {
  H264("H.264; check rtp_video_codec"),
  H265("H.265; set the camera to H.264"),
  VP8("VP8; check rtp_video_codec");

  /** The start of a video parameter set with ID 0 (H.265, section 7.3.2.1). */
  private static final byte[] H265_SIGNATURE = {0x40, 0x01, 0x0c};

  private static final int H265_AGGREGATE_HEADER = 0x60;

  /** The header of an aggregate, and the size of its first unit (RFC 7798, section 4.4.2). */
  private static final int H265_AGGREGATE_OFFSET = 4;

  /** Why an input for another format discards this one. */
  final String discardCause;

  VideoFormat(String description) {
    discardCause = "it is " + description;
  }

  /** Returns the format whose keyframes start with the non-empty {@code payload}, if any. */
  static @Nullable VideoFormat identifyPayload(byte[] payload) {
    if (H264Depacketizer.hasSignature(payload)) {
      return H264;
    }
    int start = payload[0] == H265_AGGREGATE_HEADER ? H265_AGGREGATE_OFFSET : 0;
    int end = start + H265_SIGNATURE.length;
    if (end <= payload.length
        && Arrays.equals(payload, start, end, H265_SIGNATURE, 0, H265_SIGNATURE.length)) {
      return H265;
    }
    return Vp8Depacketizer.hasSignature(payload) ? VP8 : null;
  }
}
