package org.guardmesh.lab.media;

import java.util.Map;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.PingApi;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.voice.VoiceApi;

/** Passes every call to a node. A subclass adds a fault that the network model does not have. */
public class ForwardingProtocol implements Protocol {
  private final Protocol node;

  public ForwardingProtocol(Protocol node) {
    this.node = node;
  }

  @Override
  public void onDatagram(Medium medium, long address, Datagram datagram, int signalDbm) {
    node.onDatagram(medium, address, datagram, signalDbm);
  }

  @Override
  public long poll() {
    return node.poll();
  }

  @Override
  public NodeContext getContext() {
    return node.getContext();
  }

  @Override
  public AlertApi getAlerts() {
    return node.getAlerts();
  }

  @Override
  public VideoApi getVideo() {
    return node.getVideo();
  }

  @Override
  public VoiceApi getVoice() {
    return node.getVoice();
  }

  @Override
  public PingApi getPing() {
    return node.getPing();
  }

  @Override
  public Map<String, Long> getCounters() {
    return node.getCounters();
  }
}
