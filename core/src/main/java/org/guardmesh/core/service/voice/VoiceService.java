package org.guardmesh.core.service.voice;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.gradient.LanMembers;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.StreamWriter;
import org.guardmesh.core.transport.Transport;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.StreamId;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/** The voice API of one node: its talk buttons, its talkgroups and the claims that it has heard. */
public final class VoiceService implements VoiceApi, Transport.Listener {
  private static final int MAX_TALKGROUP_COUNT = 512;

  /** Among more talkers, a recorder gets those that no screen plays by upload, not live. */
  private static final int MAX_MONITORED_TALKER_COUNT = 16;

  /** Time left for the client to receive and play a frame. */
  private static final long DELIVERY_MARGIN_US = 10_000;

  /**
   * The stream and the source-clock time of the last frame played from a device on one talkgroup.
   * It outlives its stream, which can expire while its announcements are lost, and then return with
   * cached chunks.
   */
  private record Played(long stream, long sourceTimeUs, boolean isPlayerClosed) {}

  private record PlaybackKey(int source, String talkgroup) {
    PlaybackKey(Stream stream) {
      this(stream.getSource(), stream.getState().getLabel());
    }
  }

  private final NodeContext context;
  private final Transport transport;
  private final Keyring keyring;
  private final VoiceApi.Listener listener;
  private final Counters<MediaCounter> counters;
  private final long bootUs;
  private final Set<String> talkgroups;
  private final Map<String, Talker> talkers = new LinkedHashMap<>();
  private final Claims claims;
  private final Map<Stream, Player> players = new HashMap<>();
  private final Map<PlaybackKey, Played> playedBySource = new HashMap<>();
  private final Flooder flooder;
  private final DemandTable demands;

  /** Null unless this device is a screen. */
  private final @Nullable DemandAnnouncer announcer;

  private boolean isMonitoring;

  public VoiceService(
      NodeContext context,
      LinkLayer link,
      Flooder flooder,
      LanMembers lan,
      Transport transport,
      Keyring keyring,
      VoiceApi.Listener listener) {
    this.flooder = flooder;
    this.context = context;
    this.transport = transport;
    this.keyring = keyring;
    this.listener = listener;
    counters = context.getCounters(MediaCounter.class);
    bootUs = context.getNowUs();
    claims = new Claims(context, keyring);
    talkgroups = new LinkedHashSet<>(context.getConfig().talkgroups());
    demands = new DemandTable(context);
    if (context.getConfig().role() == Role.SCREEN) {
      announcer =
          new DemandAnnouncer(
              context,
              link,
              lan,
              keyring,
              demands,
              this::createInterest,
              claims::hasGuardClaim,
              this::floodDemand);
    } else {
      announcer = null;
      // Relays and wired radios hear the screens' beacons too.
      link.register(VoiceInterest.TYPE, (sender, interest) -> {});
    }
    flooder.register(
        VoiceDemand.TYPE,
        (origin, demand, sender, senderCost, isFirstCopy) -> {
          if (isFirstCopy && keyring.isCommand(origin)) {
            onDemand(origin, demand);
          }
        });
  }

  @Override
  public void pressTalk(String talkgroup, boolean isEmergency) throws RefusedException {
    Announcement.checkLabel("talkgroup", talkgroup);
    releaseTalk(talkgroup);
    if (talkers.size() >= MAX_TALKGROUP_COUNT) {
      throw new RefusedException(
          "too_large", "at most " + MAX_TALKGROUP_COUNT + " talk buttons can be held");
    }
    if (keyring.mayTalk(context.getDeviceId(), talkgroup)) {
      int emergencyLevel = claims.getEmergencyLevel(context.getDeviceId(), talkgroup);
      talkers.put(
          talkgroup,
          new Talker(
              context,
              transport,
              claims,
              listener,
              this::onStreamUpdated,
              writer -> createTransmission(writer, talkgroup, isEmergency),
              talkgroup,
              isEmergency ? emergencyLevel : Precedence.NORMAL));
    } else {
      listener.onTalkRefused(talkgroup, "forbidden");
    }
  }

  @Override
  public void sendVoice(String talkgroup, VoiceFrame frame) throws RefusedException {
    if (frame.payload().length > Bundler.MAX_FRAME_BYTES) {
      throw new RefusedException(
          "too_large",
          "voice frame has "
              + frame.payload().length
              + " bytes; the limit is "
              + VoiceFrame.MAX_PAYLOAD_BYTES);
    }
    if (frame.number() < 0) {
      throw new RefusedException("invalid", "frame number " + frame.number() + " is negative");
    }
    transport.checkCaptureTime(frame.captureTimeUs());
    Talker talker = talkers.get(talkgroup);
    if (talker == null || !talker.send(frame)) {
      counters.increment(MediaCounter.MEDIA_DROPPED_NO_FLOOR);
    }
  }

  @Override
  public void releaseTalk(String talkgroup) {
    Talker talker = talkers.remove(talkgroup);
    if (talker != null) {
      talker.release();
    }
  }

  @Override
  public void setTalkgroups(Collection<String> newTalkgroups) throws RefusedException {
    if (newTalkgroups.size() > MAX_TALKGROUP_COUNT) {
      throw new RefusedException(
          "too_large",
          newTalkgroups.size() + " talkgroups exceed the limit of " + MAX_TALKGROUP_COUNT);
    }
    for (String talkgroup : newTalkgroups) {
      Announcement.checkLabel("talkgroup", talkgroup);
    }
    talkgroups.clear();
    talkgroups.addAll(newTalkgroups);
    claims.forEach(this::updatePlayer);
    refreshDemand();
  }

  @Override
  public List<String> getTalkgroups() {
    return new ArrayList<>(talkgroups);
  }

  @Override
  public void setMonitoring(boolean isMonitoring) {
    this.isMonitoring = isMonitoring;
    claims.forEach(this::updatePlayer);
    refreshDemand();
  }

  @Override
  public void onStreamUpdated(Stream stream) {
    String talkgroup = stream.getState().getLabel();
    if (talkgroup.isEmpty()
        || (stream.getSource() == context.getDeviceId() && !claims.isAllCall(stream))
        || !keyring.mayTalk(stream.getSource(), talkgroup)) {
      return;
    }
    claims.add(stream);
    if (isAudible(stream)) {
      claims.forEach(this::updatePlayer);
    }
    refreshDemand();
    talkers.forEach(
        (group, talker) -> {
          boolean isOwnClaim =
              stream.getSource() == context.getDeviceId() && group.equals(talkgroup);
          if (!isOwnClaim && claims.contendsFor(stream, group)) {
            talker.onCompetingClaim(stream);
          }
        });
  }

  @Override
  public void onStreamRemoved(Stream stream) {
    claims.remove(stream);
    closePlayer(stream);
  }

  /** Delivers a chunk's frames, except those that are late or older than the source's last one. */
  void play(Stream stream, Chunk chunk) {
    List<VoiceFrame> frames;
    try {
      frames = Bundler.unpack(chunk.getData(), chunk.getCaptureUs());
    } catch (MalformedException e) {
      counters.increment(MediaCounter.MEDIA_DROPPED_MALFORMED);
      return;
    }
    PlaybackKey key = new PlaybackKey(stream);
    for (VoiceFrame frame : frames) {
      long sourceTimeUs =
          chunk.getHeader().sourceTimeUs() + frame.captureTimeUs() - chunk.getCaptureUs();
      Played played = playedBySource.get(key);
      boolean isPassed =
          played != null
              && (played.isPlayerClosed() || played.stream() != stream.getId())
              && StreamId.isSameBoot(played.stream(), stream.getId())
              && sourceTimeUs <= played.sourceTimeUs();
      // A frame from before this boot may have been played before a crash.
      if (isPassed
          || frame.captureTimeUs() < bootUs
          || context.getNowUs() + DELIVERY_MARGIN_US > frame.getDeadlineUs()) {
        counters.increment(MediaCounter.MEDIA_DROPPED_LATE_FRAME);
      } else {
        playedBySource.put(key, new Played(stream.getId(), sourceTimeUs, false));
        if (claims.isAllCall(stream)) {
          listener.onAllCallFrame(key.source(), frame);
        } else {
          listener.onVoiceFrame(key.source(), key.talkgroup(), frame);
        }
      }
    }
  }

  private Transmission createTransmission(
      StreamWriter writer, String talkgroup, boolean isEmergency) {
    return new Transmission(
        context,
        writer,
        isEmergency,
        demands,
        () -> announcer != null && announcer.isHeardOnLan(context.getDeviceId()),
        audience -> listener.onTalkAudience(talkgroup, audience));
  }

  private VoiceInterest createInterest() {
    return new VoiceInterest(
        isMonitoring && claims.countAlive() <= MAX_MONITORED_TALKER_COUNT,
        talkgroups.stream().map(VoiceInterest::hashLabel).collect(Collectors.toSet()),
        players.entrySet().stream()
            // A talker must not take an observer for command.
            .filter(entry -> !keyring.getDirectory().isObserver(context.getDeviceId()))
            .filter(entry -> isSelected(entry.getKey()) && entry.getValue().isHeard())
            .map(entry -> entry.getKey().getSource())
            .collect(Collectors.toSet()));
  }

  private void refreshDemand() {
    if (announcer != null) {
      announcer.refresh();
    }
  }

  private void floodDemand(VoiceDemand demand) {
    flooder.flood(TrafficClass.SIGNAL, demand, Flooder.UNLIMITED_HOPS);
    onDemand(context.getDeviceId(), demand);
  }

  private void onDemand(int origin, VoiceDemand demand) {
    if (demands.add(demand)) {
      talkers.values().forEach(Talker::onDemand);
    }
    if (announcer != null) {
      announcer.onDemand(origin, demand);
    }
  }

  private boolean isAudible(Stream claim) {
    return claim.getSource() != context.getDeviceId() && (isMonitoring || isSelected(claim));
  }

  private boolean isSelected(Stream claim) {
    return talkgroups.contains(claim.getState().getLabel()) || claims.isAllCall(claim);
  }

  /** Listeners join while a claim is pending, so that its tree is ready by the grant. */
  private void updatePlayer(Stream stream) {
    if (claims.isLosing(stream) || !isAudible(stream)) {
      closePlayer(stream);
    } else if (!players.containsKey(stream) && !stream.getState().isEnded()) {
      players.put(
          stream, new Player(context, stream, chunk -> play(stream, chunk), this::refreshDemand));
    }
  }

  private void closePlayer(Stream stream) {
    Player player = players.remove(stream);
    if (player != null) {
      player.close();
    }
    PlaybackKey key = new PlaybackKey(stream);
    // The stream's next player starts from the cache, which holds frames that were played.
    Played played = playedBySource.get(key);
    if (played != null && played.stream() == stream.getId()) {
      playedBySource.put(key, new Played(played.stream(), played.sourceTimeUs(), true));
    }
  }
}
