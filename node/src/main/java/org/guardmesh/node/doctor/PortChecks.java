package org.guardmesh.node.doctor;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.node.config.RtpSettings;
import org.guardmesh.node.rtp.RtpGateway;

/** Binds, for a moment, the UDP ports that a node will bind. */
final class PortChecks {
  private PortChecks() {}

  /** A local address, and the configuration key that sets it. */
  record Binding(String setting, InetSocketAddress address) {}

  static Binding checkPort(String setting, InetSocketAddress address) throws IOException {
    Binding binding = new Binding(setting, address);
    checkBindings(List.of(binding));
    return binding;
  }

  static void checkRtpPorts(RtpSettings settings, List<Binding> interfaceBindings)
      throws IOException {
    List<Binding> bindings = new ArrayList<>();
    if (settings.videoInput() != null) {
      bindings.addAll(listInputBindings("rtp_video_input", settings.videoInput().address()));
    }
    if (settings.voiceInput() != null) {
      bindings.addAll(listInputBindings("rtp_voice_input", settings.voiceInput().address()));
    }
    for (RtpSettings.Output<?> output : settings.videoOutputs()) {
      bindings.add(new Binding("rtp_video_outputs", output.getLocalAddress()));
    }
    for (RtpSettings.Output<?> output : settings.voiceOutputs()) {
      bindings.add(new Binding("rtp_voice_outputs", output.getLocalAddress()));
    }
    bindings.removeIf(binding -> binding.address().getPort() == 0);
    checkBindings(bindings);
    for (Binding interfaceBinding : interfaceBindings) {
      checkBindings(Stream.concat(Stream.of(interfaceBinding), bindings.stream()).toList());
    }
  }

  private static List<Binding> listInputBindings(String setting, InetSocketAddress address) {
    return List.of(
        new Binding(setting, address),
        new Binding(setting + "'s RTCP port", RtpGateway.toControlAddress(address)));
  }

  /** Holds all {@code bindings} at once, so that a conflict between two of them fails too. */
  private static void checkBindings(List<Binding> bindings) throws IOException {
    if (bindings.isEmpty()) {
      return;
    }
    InetSocketAddress address = bindings.get(0).address();
    try (DatagramChannel channel = DatagramChannel.open(StandardProtocolFamily.INET)) {
      channel.setOption(StandardSocketOptions.SO_REUSEADDR, false);
      channel.bind(address);
      checkBindings(bindings.subList(1, bindings.size()));
    } catch (BindException exception) {
      throw new IOException(
          "cannot bind "
              + bindings.get(0).setting()
              + " "
              + address.getPort()
              + " on "
              + address.getHostString()
              + ": "
              + exception.getMessage(),
          exception);
    }
  }
}
