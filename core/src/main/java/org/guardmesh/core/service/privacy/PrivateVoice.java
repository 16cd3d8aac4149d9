package org.guardmesh.core.service.privacy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.voice.Audience;
import org.guardmesh.core.service.voice.VoiceApi;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.jspecify.annotations.Nullable;

/** Resolves talkgroup names, enforces membership, and encrypts private talkgroups and calls. */
public final class PrivateVoice implements VoiceApi, VoiceApi.Listener {
  private static final int MAX_TALKGROUP_COUNT = 256;

  /** A held talk button. Its label is fixed, so speech never loses its encryption midway. */
  private record Press(String talkgroup, String label, boolean isPrivate, boolean isEmergency) {}

  private final Map<String, Press> pressesByNormalizedName = new LinkedHashMap<>();

  /** Held buttons that the directory refuses at present. */
  private final Map<String, Press> blockedPresses = new LinkedHashMap<>();

  private Set<String> selectedTalkgroups = Set.of();
  private Set<String> subscribedLabels = Set.of();
  private boolean isMonitoring;
  private final NodeContext context;
  private final Directory directory;
  private final Encryptor encryptor;
  private final Decryptor decryptor;
  private final VoiceApi.Listener listener;

  @SuppressWarnings("NullAway.Init") // The two refer to each other, so attach sets it.
  private VoiceApi mesh;

  PrivateVoice(
      NodeContext context,
      Directory directory,
      Encryptor encryptor,
      Decryptor decryptor,
      VoiceApi.Listener listener) {
    this.context = context;
    this.directory = directory;
    this.encryptor = encryptor;
    this.decryptor = decryptor;
    this.listener = listener;
  }

  void attach(VoiceApi meshVoice) {
    mesh = meshVoice;
    subscribedLabels = new HashSet<>(mesh.getTalkgroups());
    selectedTalkgroups = new LinkedHashSet<>(directory.getTalkgroups(context.getDeviceId()));
    updateSubscriptions();
    directory.addChangeListener(this::onDirectoryChanged);
  }

  @Override
  public String resolveTalkgroup(String name) throws RefusedException {
    return directory.resolveTalkgroup(name);
  }

  @Override
  public boolean isPrivate(String name) {
    String talkgroup = directory.getRoster().findTalkgroup(name);
    return talkgroup != null && directory.getRoster().isPrivate(talkgroup);
  }

  @Override
  public boolean isAudienceUnknown(String talkgroup) {
    return directory.isAudienceUnknown(talkgroup);
  }

  @Override
  public boolean hasBecomePublic(String name) {
    Press press = blockedPresses.get(Talkgroups.normalizeName(name));
    return press != null && press.isPrivate() && !isPrivate(name);
  }

  @Override
  public void checkMembership(String talkgroup) throws RefusedException {
    int deviceId = context.getDeviceId();
    if (!directory.mayListen(deviceId, talkgroup) && !directory.isSuspended(deviceId)) {
      throw new RefusedException(
          "forbidden", "this device is not a member of the private talkgroup '" + talkgroup + "'");
    }
  }

  @Override
  public void pressTalk(String name, boolean isEmergency) throws RefusedException {
    String talkgroup = directory.resolveTalkgroup(name);
    releaseTalk(talkgroup);
    Press press =
        new Press(
            talkgroup,
            directory.toLabel(talkgroup),
            directory.getRoster().isPrivate(talkgroup),
            isEmergency);
    String reason = findRefusal(press);
    if (reason != null) {
      blockPress(press, reason);
      return;
    }
    mesh.pressTalk(press.label(), isEmergency);
    pressesByNormalizedName.put(Talkgroups.normalizeName(talkgroup), press);
    if (press.isPrivate()) {
      encryptor.prepareKey(press.label());
    }
  }

  @Override
  public void sendVoice(String name, VoiceFrame frame) throws RefusedException {
    PrivacyService.checkPayloadSize("voice", frame.payload(), VoiceFrame.MAX_PAYLOAD_BYTES);
    Press press = pressesByNormalizedName.get(Talkgroups.normalizeName(name));
    if (press == null) {
      // The voice service validates, counts and drops a frame without a floor.
      mesh.sendVoice("", frame);
    } else if (press.isPrivate()) {
      byte[] ciphertext = encryptor.encrypt(press.label(), frame.number(), frame.payload());
      mesh.sendVoice(press.label(), replacePayload(frame, ciphertext));
    } else {
      mesh.sendVoice(press.label(), frame);
    }
  }

  @Override
  public void releaseTalk(String name) {
    blockedPresses.remove(Talkgroups.normalizeName(name));
    Press press = pressesByNormalizedName.remove(Talkgroups.normalizeName(name));
    if (press != null) {
      mesh.releaseTalk(press.label());
    }
  }

  @Override
  public void setTalkgroups(Collection<String> names) throws RefusedException {
    if (names.size() > MAX_TALKGROUP_COUNT) {
      throw new RefusedException(
          "too_large", names.size() + " talkgroups exceed the limit of " + MAX_TALKGROUP_COUNT);
    }
    Set<String> talkgroups = new LinkedHashSet<>();
    for (String name : names) {
      talkgroups.add(resolveTalkgroup(name));
    }
    for (String talkgroup : talkgroups) {
      checkMembership(talkgroup);
    }
    selectedTalkgroups = talkgroups;
    updateSubscriptions();
  }

  @Override
  public List<String> getTalkgroups() {
    return new ArrayList<>(selectedTalkgroups);
  }

  @Override
  public void setMonitoring(boolean isMonitoring) {
    this.isMonitoring = isMonitoring;
    mesh.setMonitoring(isMonitoring);
    updateSubscriptions();
  }

  @Override
  public void onTalkGranted(String label) {
    listener.onTalkGranted(directory.toTalkgroup(label));
  }

  @Override
  public void onTalkRefused(String label, String reason) {
    listener.onTalkRefused(directory.toTalkgroup(label), reason);
  }

  @Override
  public void onTalkAudience(String label, Audience audience) {
    listener.onTalkAudience(directory.toTalkgroup(label), audience);
  }

  @Override
  public void onVoiceFrame(int source, String label, VoiceFrame frame) {
    String talkgroup = directory.toTalkgroup(label);
    // A monitoring node also gets the streams of talkgroups that it is not in, or does not know.
    if (!directory.mayListen(context.getDeviceId(), talkgroup)
        || !directory.mayTalk(source, talkgroup)
        || Talkgroups.isPrivateLabel(talkgroup)) {
      return;
    }
    if (!directory.getRoster().isPrivate(talkgroup)) {
      listener.onVoiceFrame(source, talkgroup, frame);
      return;
    }
    decryptor.decrypt(
        source,
        label,
        frame.number(),
        frame.payload(),
        frame.getDeadlineUs(),
        plaintext -> {
          if (plaintext != null) {
            listener.onVoiceFrame(source, talkgroup, replacePayload(frame, plaintext));
          }
        });
  }

  @Override
  public void onAllCallFrame(int source, VoiceFrame frame) {
    if (directory.mayListen(context.getDeviceId(), Talkgroups.ALL)
        && directory.mayTalk(source, Talkgroups.ALL)) {
      listener.onAllCallFrame(source, frame);
    }
  }

  private void onDirectoryChanged() {
    updateSubscriptions();
    for (Press press : new ArrayList<>(pressesByNormalizedName.values())) {
      String reason = findRefusal(press);
      if (reason != null) {
        blockPress(press, reason);
      } else if (!directory.toLabel(press.talkgroup()).equals(press.label())) {
        repeatPress(press);
      }
    }
    for (Press press : new ArrayList<>(blockedPresses.values())) {
      if (findRefusal(press) == null) {
        repeatPress(press);
      }
    }
  }

  private @Nullable String findRefusal(Press press) {
    boolean isPrivate = directory.getRoster().isPrivate(press.talkgroup());
    boolean isAudienceUnknown = directory.isAudienceUnknown(press.talkgroup());
    if (isAudienceUnknown && directory.hasLostMembership()) {
      // The talker's own membership is unknown too.
      return "awaiting_assignments";
    }
    if (!directory.mayTalk(context.getDeviceId(), press.talkgroup())
        || (press.isPrivate() && !isPrivate)) {
      return "forbidden";
    }
    return isAudienceUnknown ? "awaiting_assignments" : null;
  }

  private void blockPress(Press press, String reason) {
    releaseTalk(press.talkgroup());
    blockedPresses.put(Talkgroups.normalizeName(press.talkgroup()), press);
    listener.onTalkRefused(press.talkgroup(), reason);
  }

  private void repeatPress(Press press) {
    try {
      pressTalk(press.talkgroup(), press.isEmergency());
    } catch (RefusedException unavailable) {
      releaseTalk(press.talkgroup());
      listener.onTalkRefused(press.talkgroup(), "forbidden");
    }
  }

  private void updateSubscriptions() {
    List<String> talkgroups = getTalkgroups();
    talkgroups.add(Talkgroups.getCallName(context.getDeviceId()));
    if (isMonitoring) {
      // Its talker does not store private speech, so a recorder gets it only live.
      directory.getTalkgroups(context.getDeviceId()).stream()
          .filter(this::isPrivate)
          .forEach(talkgroups::add);
    }
    Set<String> labels = new LinkedHashSet<>();
    for (String talkgroup : talkgroups) {
      if (directory.mayListen(context.getDeviceId(), talkgroup)) {
        labels.add(directory.toLabel(talkgroup));
      }
    }
    if (labels.equals(subscribedLabels)) {
      return;
    }
    subscribedLabels = labels;
    try {
      mesh.setTalkgroups(labels);
    } catch (RefusedException refusal) {
      throw new IllegalStateException("the voice service refused the labels " + labels, refusal);
    }
  }

  private static VoiceFrame replacePayload(VoiceFrame frame, byte[] payload) {
    return new VoiceFrame(frame.number(), frame.captureTimeUs(), payload);
  }
}
