package org.guardmesh.gateway.rtsp;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.node.codec.VideoCodec;
import org.jspecify.annotations.Nullable;

/**
 * The stream that a request's URL names.
 *
 * @param number the device's ID, or the number of the emergency path
 */
record StreamPath(boolean isEmergency, int number, VideoCodec codec) {
  static final String TRACK_NAME = "video";

  private static final Pattern URL =
      Pattern.compile(
          "(?:(?i:rtsp)://[^/]+)?/(device|emergency)/([1-9]\\d{0,4})(?:/(h264|vp8|vp9))?"
              + "(?:/"
              + TRACK_NAME
              + ")?/?(?:\\?.*)?");

  static @Nullable StreamPath parse(String url) {
    Matcher matcher = URL.matcher(url);
    if (!matcher.matches()) {
      return null;
    }
    return new StreamPath(
        matcher.group(1).equals("emergency"),
        Integer.parseInt(matcher.group(2)),
        matcher.group(3) == null ? VideoCodec.H264 : VideoCodec.fromLabel(matcher.group(3)));
  }

  @Override
  public String toString() {
    return (isEmergency ? "/emergency/" : "/device/")
        + number
        + (codec == VideoCodec.H264 ? "" : "/" + codec.name().toLowerCase(Locale.ROOT));
  }
}
