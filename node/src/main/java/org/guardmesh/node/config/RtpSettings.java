package org.guardmesh.node.config;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.node.codec.VideoCodec;
import org.jspecify.annotations.Nullable;

/**
 * The RTP gateway's settings; docs/reference/rtp.md describes the keys.
 *
 * @param senders the hosts, other than this one, that may send to an input
 */
public record RtpSettings(
    @Nullable VideoSource videoInput,
    @Nullable VoiceSource voiceInput,
    Set<InetAddress> senders,
    List<Output<Integer>> videoOutputs,
    List<Output<String>> voiceOutputs) {

  private static final Pattern OUTPUT = Pattern.compile("(.+)@([\\d.:]+)(?:/(\\d+))?");
  private static final int MAX_OUTPUT_COUNT = 64;

  /**
   * A camera that sends to this node.
   *
   * @param layerPattern the layer of each VP8 picture ID, repeating, for packets that name none
   * @param parameterSets H.264 parameter sets, for a sender that has them only in its SDP
   * @param feedbackAddress where keyframe requests go, or null for the sender's RTCP port
   */
  public record VideoSource(
      InetSocketAddress address,
      VideoCodec codec,
      List<Integer> layerPattern,
      List<byte[]> parameterSets,
      @Nullable InetSocketAddress feedbackAddress) {}

  /** A microphone that sends to this node. */
  public record VoiceSource(InetSocketAddress address, String talkgroup) {}

  /**
   * A stream that this node sends.
   *
   * @param subject the source device or the talkgroup
   * @param localPort the port that sends it and takes keyframe requests, or 0 for any
   */
  public record Output<S>(S subject, InetSocketAddress destination, int localPort) {
    /** Returns the address to bind, which is a loopback one if {@code destination} is. */
    public InetSocketAddress getLocalAddress() {
      InetAddress host = destination.getAddress();
      return host.isLoopbackAddress()
          ? new InetSocketAddress(host, localPort)
          : new InetSocketAddress(localPort);
    }
  }

  public static RtpSettings read(ConfigFile file) {
    Set<InetAddress> senders = new HashSet<>();
    for (String host : file.getList("rtp_senders")) {
      if (!NetUtil.isValidIpV4Address(host)) {
        throw file.createValueError("rtp_senders", "IPv4 addresses");
      }
      senders.add(NetUtil.createInetAddressFromIpAddressString(host));
    }
    InetSocketAddress voiceAddress =
        findInput(file, "rtp_voice_input", senders, "rtp_voice_talkgroup");
    return new RtpSettings(
        readVideoSource(file, senders),
        voiceAddress == null
            ? null
            : new VoiceSource(voiceAddress, file.getString("rtp_voice_talkgroup")),
        senders,
        readOutputs(file, "rtp_video_outputs", text -> file.parseU16("rtp_video_outputs", text)),
        readOutputs(file, "rtp_voice_outputs", text -> text));
  }

  private static @Nullable VideoSource readVideoSource(ConfigFile file, Set<InetAddress> senders) {
    InetSocketAddress address =
        findInput(
            file,
            "rtp_video_input",
            senders,
            "rtp_video_codec",
            "rtp_video_layers",
            "rtp_h264_parameter_sets",
            "rtp_video_feedback");
    if (address == null) {
      return null;
    }
    VideoCodec codec = VideoCodec.fromLabel(file.getString("rtp_video_codec"));
    if (codec != VideoCodec.VP8 && codec != VideoCodec.H264) {
      throw file.createValueError("rtp_video_codec", "vp8 or h264");
    }
    List<String> layers = file.getList("rtp_video_layers");
    if (!layers.isEmpty()
        && (codec != VideoCodec.VP8
            || !String.join(" ", layers).matches("0( [012]|( [012]){3})?"))) {
      throw file.createValueError(
          "rtp_video_layers", "a VP8 pattern of 1, 2 or 4 layers, such as 0 2 1 2");
    }
    List<byte[]> parameterSets = new ArrayList<>();
    for (String text : file.getList("rtp_h264_parameter_sets")) {
      if (!text.matches("([A-Za-z0-9+/]{4})++([A-Za-z0-9+/]{2}(==)?|[A-Za-z0-9+/]{3}=?)?")) {
        throw file.createValueError(
            "rtp_h264_parameter_sets", "the SDP's sprop-parameter-sets in base64");
      }
      parameterSets.add(Base64.getDecoder().decode(text));
    }
    String feedback = file.findString("rtp_video_feedback");
    return new VideoSource(
        address,
        codec,
        layers.isEmpty() ? List.of(0) : layers.stream().map(Integer::valueOf).toList(),
        parameterSets,
        feedback == null ? null : parseEndpoint(file, "rtp_video_feedback", feedback));
  }

  /** RTP is not authenticated, so an input that other hosts can reach must name its senders. */
  private static @Nullable InetSocketAddress findInput(
      ConfigFile file, String key, Set<InetAddress> senders, String... dependentKeys) {
    for (String dependentKey : dependentKeys) {
      if (file.has(dependentKey) && !file.has(key)) {
        throw file.createError(dependentKey, "has no effect without " + key);
      }
    }
    if (!file.has(key)) {
      return null;
    }
    InetSocketAddress address = parseEndpoint(file, key, file.getString(key));
    if (!address.getAddress().isLoopbackAddress() && senders.isEmpty()) {
      throw file.createError(
          key, "is not a loopback address, so rtp_senders must list the hosts that may send");
    }
    return address;
  }

  private static <S> List<Output<S>> readOutputs(
      ConfigFile file, String key, Function<String, S> parseSubject) {
    List<Output<S>> outputs = new ArrayList<>();
    for (String item : file.getList(key)) {
      Matcher matcher = OUTPUT.matcher(item);
      if (!matcher.matches() || outputs.size() == MAX_OUTPUT_COUNT) {
        throw file.createValueError(
            key, "up to " + MAX_OUTPUT_COUNT + " items of the form NAME@[IPV4:]PORT[/LOCAL_PORT]");
      }
      outputs.add(
          new Output<>(
              parseSubject.apply(matcher.group(1)),
              parseEndpoint(file, key, matcher.group(2)),
              matcher.group(3) == null ? 0 : file.parseU16(key, matcher.group(3))));
    }
    return outputs;
  }

  /** Parses {@code IPV4:PORT}, or a port on loopback. */
  private static InetSocketAddress parseEndpoint(ConfigFile file, String key, String text) {
    InetSocketAddress address =
        file.parseAddress(key, text.matches("\\d+") ? "127.0.0.1:" + text : text);
    if (address.getPort() == 65_535) {
      throw file.createError(key, "port 65535 leaves no next port for RTCP");
    }
    return address;
  }
}
