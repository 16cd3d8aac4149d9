package org.guardmesh.core.testing;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.ProtocolEvents;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.service.staff.StaffService;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.Audience;
import org.guardmesh.core.service.voice.VoiceFrame;

/** A device's media client, which uses the node through a session as a page does. */
public final class SessionClient implements SessionListener {
  private final TestDevice device;
  private final FaultyDisk disk;
  private final List<String> events = new ArrayList<>();
  private final List<String> speech = new ArrayList<>();
  private final List<VideoFrame> videoFrames = new ArrayList<>();
  private final List<Audience> audiences = new ArrayList<>();
  private MeshNode node;
  private Sessions sessions;
  private ClientSession session;

  /** Boots {@code device}. */
  public SessionClient(TestDevice device) {
    this.device = device;
    this.disk = new FaultyDisk(device);
    restart();
  }

  public void restart() {
    ProtocolEvents protocolEvents = new ProtocolEvents();
    node = device.bootNode(protocolEvents, disk);
    sessions = new Sessions(node, protocolEvents);
    session = sessions.open(this);
    session.setListening(true);
  }

  public TestDevice getDevice() {
    return device;
  }

  public FaultyDisk getDisk() {
    return disk;
  }

  public MeshNode getNode() {
    return node;
  }

  public Directory getDirectory() {
    return node.getKeyring().getDirectory();
  }

  public StaffService getStaff() {
    return node.getStaff();
  }

  public Sessions getSessions() {
    return sessions;
  }

  public ClientSession getSession() {
    return session;
  }

  /** Returns the events other than frames, as text. */
  public List<String> getEvents() {
    return events;
  }

  /** Returns each voice frame as {@code TALKGROUP: PAYLOAD}. */
  public List<String> getSpeech() {
    return speech;
  }

  public List<Audience> getAudiences() {
    return audiences;
  }

  public List<VideoFrame> getVideoFrames() {
    return videoFrames;
  }

  @Override
  public void onRosterChanged(int rosterVersion) {
    events.add("roster " + rosterVersion);
  }

  @Override
  public void onTalkGranted(String talkgroup) {
    events.add("granted " + talkgroup);
  }

  @Override
  public void onTalkRefused(String talkgroup, String reason) {
    events.add(reason + " " + talkgroup);
  }

  @Override
  public void onTalkAudience(String talkgroup, Audience audience, boolean isStored) {
    audiences.add(audience);
  }

  @Override
  public void onVideoRefused(int source, String reason) {
    events.add(reason + " video");
  }

  @Override
  public void onCameraDemand(int source, boolean isDemanded) {
    events.add((isDemanded ? "demanded " : "undemanded ") + source);
  }

  @Override
  public void onVoiceFrame(int source, String talkgroup, VoiceFrame frame) {
    speech.add(talkgroup + ": " + new String(frame.payload(), StandardCharsets.UTF_8));
  }

  @Override
  public void onVideoFrame(int source, VideoFrame frame) {
    videoFrames.add(frame);
  }
}
