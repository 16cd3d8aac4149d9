package org.guardmesh.lab.baseline;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.service.voice.VoiceApi;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Voice that is flooded or multicast in bundles. There is no floor control: every press is granted.
 */
final class BaselineVoice implements VoiceApi {
  /** 100 ms of speech, which cuts the packet rate by five and still leaves 300 ms for the path. */
  private static final int BUNDLE_FRAME_COUNT = 5;

  private static final int MAX_BUNDLE_BYTES = 900;
  private static final String GROUP_PREFIX = "t";

  private final NodeContext context;
  private final Forwarder forwarder;
  private final Listener listener;
  private final Map<String, List<VoiceFrame>> pendingByTalkgroup = new HashMap<>();
  private final Map<Integer, Long> latestFrameBySource = new HashMap<>();
  private List<String> talkgroups;
  private boolean isMonitoring;

  BaselineVoice(NodeContext context, Forwarder forwarder, Listener listener) {
    this.context = context;
    this.forwarder = forwarder;
    this.listener = listener;
    talkgroups = context.getConfig().talkgroups();
    forwarder.getMulticast().ifPresent(multicast -> multicast.addMembership(this::isMember));
  }

  private boolean isMember(String groupName) {
    return groupName.startsWith(GROUP_PREFIX)
        && isListening(groupName.substring(GROUP_PREFIX.length()));
  }

  private boolean isListening(String talkgroup) {
    return isMonitoring || talkgroups.contains(talkgroup);
  }

  @Override
  public void pressTalk(String talkgroup, boolean isEmergency) {
    forwarder.getMulticast().ifPresent(multicast -> multicast.openStream(GROUP_PREFIX + talkgroup));
    listener.onTalkGranted(talkgroup);
  }

  @Override
  public void sendVoice(String talkgroup, VoiceFrame frame) {
    List<VoiceFrame> pending =
        pendingByTalkgroup.computeIfAbsent(talkgroup, unused -> new ArrayList<>());
    pending.add(frame);
    if (pending.size() == BUNDLE_FRAME_COUNT
        || pending.stream().mapToInt(each -> each.payload().length).sum() > MAX_BUNDLE_BYTES) {
      sendBundle(talkgroup);
    }
  }

  @Override
  public void releaseTalk(String talkgroup) {
    sendBundle(talkgroup);
    forwarder
        .getMulticast()
        .ifPresent(multicast -> multicast.closeStream(GROUP_PREFIX + talkgroup));
  }

  private void sendBundle(String talkgroup) {
    List<VoiceFrame> frames = pendingByTalkgroup.remove(talkgroup);
    if (frames == null) {
      return;
    }
    WireWriter writer = new WireWriter();
    writer.writeString(talkgroup);
    for (VoiceFrame frame : frames) {
      writer.writeVarint(frame.number());
      writer.writeVarint(frame.payload().length);
      writer.writeBytes(frame.payload());
    }
    forwarder.sendToGroup(
        GROUP_PREFIX + talkgroup, Packet.Port.VOICE, List.of(writer.toByteArray()));
  }

  void onBundle(int source, WireReader reader) {
    String talkgroup = reader.readString(Member.MAX_TALKGROUP_BYTES);
    while (isListening(talkgroup) && reader.getRemaining() > 0) {
      long number = reader.readVarint();
      byte[] payload = reader.readBytes(reader.readVarint(VoiceFrame.MAX_PAYLOAD_BYTES));
      if (number > latestFrameBySource.getOrDefault(source, -1L)) {
        latestFrameBySource.put(source, number);
        listener.onVoiceFrame(
            source, talkgroup, new VoiceFrame(number, context.getNowUs(), payload));
      }
    }
  }

  @Override
  public void setTalkgroups(Collection<String> newTalkgroups) {
    talkgroups = List.copyOf(newTalkgroups);
  }

  @Override
  public void setMonitoring(boolean isMonitoring) {
    this.isMonitoring = isMonitoring;
  }

  @Override
  public List<String> getTalkgroups() {
    return talkgroups;
  }
}
