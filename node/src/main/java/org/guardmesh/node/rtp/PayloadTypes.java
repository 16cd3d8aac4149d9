package org.guardmesh.node.rtp;

import java.util.Map;

/** The static payload types (RFC 3551, section 6), none of which is a format of an input. */
public final class PayloadTypes {
  private static final int COMFORT_NOISE = 13;
  private static final int LAST_SPEECH_TYPE = 18;
  private static final int FIRST_VIDEO_TYPE = 24;
  private static final int LAST_STATIC_TYPE = 34;
  private static final Map<Integer, String> NAMES =
      Map.of(
          0, "G.711 PCMU",
          3, "GSM",
          8, "G.711 PCMA",
          9, "G.722",
          13, "comfort noise",
          18, "G.729",
          26, "JPEG",
          32, "MPEG video",
          33, "MPEG-TS",
          34, "H.263");

  private PayloadTypes() {}

  static boolean isStatic(int type) {
    return type <= LAST_STATIC_TYPE;
  }

  static boolean isStaticSpeech(int type) {
    return type <= LAST_SPEECH_TYPE && type != COMFORT_NOISE;
  }

  static boolean isStaticVideo(int type) {
    return type >= FIRST_VIDEO_TYPE && isStatic(type);
  }

  /** Returns the message for a packet of {@code type} on an input that expects {@code format}. */
  public static String describeDiscard(int type, String format) {
    String name = NAMES.containsKey(type) ? " (" + NAMES.get(type) + ")" : "";
    return "ignored payload type " + type + name + ", which is not the input's " + format;
  }
}
