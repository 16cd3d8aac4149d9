package org.guardmesh.lab.baseline;

import java.util.Map;
import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.routing.PingApi;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.voice.VoiceApi;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** One device: a baseline's routing under the application layer that all baselines share. */
final class BaselineNode implements Protocol, PingApi {
  private final NodeContext context;
  private final Routing routing;
  private final ClientListener listener;
  private final Forwarder forwarder;
  private final BaselineAlerts alerts;
  private final BaselineVideo video;
  private final BaselineVoice voice;

  BaselineNode(Station station, Routing routing, ClientListener listener) {
    this.context = station.context;
    this.routing = routing;
    this.listener = listener;
    forwarder = new Forwarder(station, routing, this::deliverData);
    alerts = new BaselineAlerts(context, forwarder, listener);
    video = new BaselineVideo(station, forwarder, listener);
    voice = new BaselineVoice(context, forwarder, listener);
  }

  @Override
  public void onDatagram(Medium medium, long address, Datagram datagram, int signalDbm) {
    Packet packet = Packet.decode(datagram);
    if (signalDbm != Host.SIGNAL_UNAVAILABLE) {
      routing.onSignal(packet.sender(), signalDbm);
    }
    for (Packet.Part part : packet.parts()) {
      if (part instanceof Packet.Data data) {
        forwarder.onData(packet.sender(), data);
      } else {
        routing.onControl(packet.sender(), medium, address, part);
      }
    }
  }

  private void deliverData(int origin, Packet.Port port, byte[] body) {
    WireReader reader = new WireReader(body);
    switch (port) {
      case ALERT -> alerts.onAlert(origin, reader);
      case VOICE -> voice.onBundle(origin, reader);
      case SUBSCRIPTION -> video.onSubscription(origin);
      case KEYFRAME_REQUEST -> listener.onKeyframeRequest();
      case VIDEO -> video.onFragment(origin, Fragment.decode(body));
      case PING ->
          listener.onPing(origin, reader.readLong(), reader.readBytes(reader.getRemaining()));
    }
  }

  @Override
  public void sendPing(int target, long sequence, byte[] payload, boolean isReplyRequested)
      throws RefusedException {
    if (isReplyRequested) {
      throw new RefusedException("unsupported", "the baselines send only one-way probes");
    }
    WireWriter writer = new WireWriter();
    writer.writeLong(sequence);
    writer.writeBytes(payload);
    forwarder.send(target, Packet.Port.PING, writer.toByteArray());
  }

  @Override
  public long poll() {
    context.getTimers().runDueTimers(context.getNowUs());
    return context.getTimers().getNextDeadlineUs();
  }

  @Override
  public NodeContext getContext() {
    return context;
  }

  @Override
  public AlertApi getAlerts() {
    return alerts;
  }

  @Override
  public VideoApi getVideo() {
    return video;
  }

  @Override
  public VoiceApi getVoice() {
    return voice;
  }

  @Override
  public PingApi getPing() {
    return this;
  }

  @Override
  public Map<String, Long> getCounters() {
    return context.exportCounters();
  }
}
