package org.guardmesh.core.api.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.platform.NodeContext;

/**
 * The last public transmissions that this device heard, in memory, for its present holder to
 * replay. See journal/design/replay.md.
 */
public final class SpeechHistory {
  static final int MAX_ENDED_COUNT = 10;

  /** A wall plays up to 16 emergency channels beside its talkgroups. */
  static final int MAX_OPEN_COUNT = 32;

  /** A transmission has ended once no frame has arrived for this long. */
  static final long END_TIMEOUT_US = 1_000_000;

  private final NodeContext context;
  private final Directory directory;

  /** Kept apart, so that more than {@link #MAX_ENDED_COUNT} talkers do not evict each other. */
  private final List<HeardTransmission> openTransmissions = new ArrayList<>();

  private final Deque<HeardTransmission> endedTransmissions = new ArrayDeque<>();
  private String holderStaffId;
  private int rosterVersion;
  private long minCaptureUs = Long.MIN_VALUE;
  private long lastId;

  /** Starts to keep the speech that {@code sessions} delivers. */
  public SpeechHistory(Sessions sessions, Directory directory) {
    this.directory = directory;
    context = sessions.getProtocol().getContext();
    holderStaffId = directory.getIdentity(context.getDeviceId()).staffId();
    rosterVersion = directory.getRoster().getVersion();
    directory.addChangeListener(this::onDirectoryChanged);
    sessions.setSpeechListener(this::onSpeech);
  }

  /** Returns the transmissions that have ended, the latest first. */
  public List<HeardTransmission> listTransmissions() {
    endSilentTransmissions();
    return List.copyOf(endedTransmissions);
  }

  void onSpeech(Speech speech) {
    if (speech.frame().captureTimeUs() < minCaptureUs || !isReplayable(speech.talkgroup())) {
      return;
    }
    endSilentTransmissions();
    HeardTransmission transmission =
        openTransmissions.stream()
            .filter(open -> open.getSource() == speech.source())
            .filter(open -> open.getTalkgroup().equals(speech.talkgroup()))
            .findFirst()
            .orElse(null);
    if (transmission != null && !transmission.canAppend(speech.frame())) {
      endTransmission(transmission);
      transmission = null;
    }
    if (transmission == null) {
      if (openTransmissions.size() == MAX_OPEN_COUNT) {
        context.getCounters(SessionCounter.class).increment(SessionCounter.REPLAY_VOICE_DROPPED);
        return;
      }
      // The wall clock keeps a restarted node from reusing an ID that a client still has.
      lastId = Math.max(lastId + 1, context.getHost().getWallTimeMs());
      transmission = new HeardTransmission(lastId, speech, directory.getIdentity(speech.source()));
      openTransmissions.add(transmission);
    }
    transmission.appendFrame(speech.frame(), context.getNowUs());
  }

  private void endSilentTransmissions() {
    openTransmissions.stream()
        .filter(open -> context.getNowUs() - open.getLastArrivalUs() >= END_TIMEOUT_US)
        .sorted(Comparator.comparingLong(HeardTransmission::getLastArrivalUs))
        .forEachOrdered(this::endTransmission);
  }

  private void endTransmission(HeardTransmission transmission) {
    openTransmissions.remove(transmission);
    endedTransmissions.addFirst(transmission);
    if (endedTransmissions.size() > MAX_ENDED_COUNT) {
      endedTransmissions.removeLast();
    }
  }

  private boolean isReplayable(String talkgroup) {
    return directory.getRoster().findTalkgroup(talkgroup) != null
        && !directory.getRoster().isPrivate(talkgroup)
        && !directory.isAudienceUnknown(talkgroup)
        && directory.mayListen(context.getDeviceId(), talkgroup);
  }

  private void onDirectoryChanged() {
    String staffId = directory.getIdentity(context.getDeviceId()).staffId();
    boolean hasNewHolder = !staffId.equals(holderStaffId);
    holderStaffId = staffId;
    if (rosterVersion != directory.getRoster().getVersion()) {
      rosterVersion = directory.getRoster().getVersion();
      // A frame that is still queued may have been private, on a talkgroup that is now public.
      minCaptureUs = context.getNowUs();
    }
    openTransmissions.removeIf(open -> hasNewHolder || !isReplayable(open.getTalkgroup()));
    endedTransmissions.removeIf(ended -> hasNewHolder || !isReplayable(ended.getTalkgroup()));
  }
}
