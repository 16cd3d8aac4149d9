package org.guardmesh.node.evidence;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.footage.FootageRequester;
import org.guardmesh.core.service.footage.FootageService;
import org.guardmesh.core.service.footage.RecorderStatus;
import org.guardmesh.core.service.presence.PresenceService;
import org.guardmesh.core.service.video.FeedId;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.Log;

/**
 * A client session that watches the live feeds, listens to every talkgroup, reads alerts, and
 * stores them.
 */
public final class Recorder implements SessionListener, AutoCloseable {
  /** The refusal that the recorder stores for a feed beyond {@code record_max_feeds}. */
  public static final String FEED_LIMIT_REASON = "feed_limit";

  /** A longer wait is a freeze. The base layer alone has a frame every 133 ms. */
  public static final long MAX_FRAME_INTERVAL_US = 500_000;

  /** The most that a crash loses, besides a write in progress. */
  private static final long FLUSH_INTERVAL_MS = 500;

  private static final long CONTACT_POLL_INTERVAL_MS = 2000;
  private static final long REQUEST_POLL_INTERVAL_MS = 250;

  /** Short, so that a recording starts with a new feed's first keyframe. */
  private static final long FEED_POLL_INTERVAL_MS = 100;

  /** Bounds what one damaged frame makes undecodable, and how far apart a player can seek. */
  private static final long MAX_KEYFRAME_INTERVAL_US = 20_000_000;

  private final RecorderSettings settings;
  private final Sessions sessions;
  private final Counters<EvidenceCounter> counters;
  private final Recording recording;
  private final AlertCopier alerts;
  private final ContactLog contacts;
  private final RequestServer requests;
  private final ClientSession session;

  /** The live feeds in order of appearance. */
  private final Map<Integer, Feed> feeds = new LinkedHashMap<>();

  private static final class Feed {
    private String codec = "";
    private boolean isWatched;
    private boolean isSkipped;
    private long frameDueUs = Long.MIN_VALUE;
    private long keyframeDueUs;
  }

  /** Starts recording. */
  public Recorder(
      RecorderSettings settings,
      Keyring keyring,
      PresenceService presence,
      Sessions sessions,
      FootageService footage,
      EventLoop loop) {
    this.settings = settings;
    this.sessions = sessions;
    NodeContext context = sessions.getProtocol().getContext();
    counters = context.getCounters(EvidenceCounter.class);
    RecordQueue queue =
        new RecordQueue(new SegmentWriter(settings), loop, counters, this::repeatLostState);
    recording = new Recording(context, keyring.getDirectory(), queue);
    alerts =
        new AlertCopier(
            queue, recording::encodeAlert, AlertCursorFile.readCursor(settings.directory()));
    contacts = new ContactLog(context, presence, keyring.getDirectory(), recording);
    queue.setRemovalListener(
        () -> {
          alerts.resetCursor();
          repeatLostState();
        });
    recording.flush();
    session = sessions.open(this);
    session.setMonitoring(true);
    session.subscribeAlerts(alerts.restartSubscription());
    sessions.addCaptureListener(recording::addOwnVoice);
    FootageRequester requester = footage.startRecorder(recording);
    recording.setBacklogRequester(requester::requestBacklog);
    recording.setUploadExclusionSource(footage::isExcludedFromUploads);
    requests = new RequestServer(settings.directory(), recording, requester, contacts, loop);
    requests.pollRequests();
    loop.repeat(REQUEST_POLL_INTERVAL_MS, requests::pollRequests);
    loop.repeat(CONTACT_POLL_INTERVAL_MS, contacts::recordChanges);
    loop.repeat(FEED_POLL_INTERVAL_MS, this::selectFeeds);
    loop.repeat(FLUSH_INTERVAL_MS, recording::flush);
    Log.info("recording to " + settings.directory());
  }

  /**
   * Runs {@code task} once all that the recorder has received is on the disk, or has failed to be.
   */
  public void runAfterSync(Runnable task) {
    recording.runAfterSync(task);
  }

  public RecorderStatus getStatus() {
    return recording.getStatus();
  }

  /**
   * Each watch costs airtime, so only emergencies and command's requests are exempt from the limit.
   */
  private void selectFeeds() {
    Map<Integer, VideoApi.Feed> live = new HashMap<>();
    for (VideoApi.Feed feed : sessions.getProtocol().getVideo().getFeeds()) {
      // The venue's video system records its fixed cameras.
      if (!FeedId.isFixedCamera(feed.source())) {
        live.put(feed.source(), feed);
        feeds.putIfAbsent(feed.source(), new Feed());
      }
    }
    Set<Integer> emergencySenders =
        live.size() <= settings.maxFeedCount() ? Set.of() : listEmergencySenders();
    int watchCount = 0;
    for (Map.Entry<Integer, Feed> entry : List.copyOf(feeds.entrySet())) {
      int source = entry.getKey();
      Feed feed = entry.getValue();
      VideoApi.Feed liveFeed = live.get(source);
      if (liveFeed == null) {
        session.unwatch(source);
        feeds.remove(source);
        recording.addNote(RecordType.FEED_END, source);
      } else if (liveFeed.isPinned()
          || emergencySenders.contains(source)
          || sessions.countViewers(source) > (feed.isWatched ? 1 : 0)
          || watchCount++ < settings.maxFeedCount()) {
        watchFeed(source, feed);
      } else {
        skipFeed(source, feed, FEED_LIMIT_REASON);
      }
    }
  }

  private Set<Integer> listEmergencySenders() {
    return sessions
        .getProtocol()
        .getAlerts()
        .readUrgentAlerts("", 0, Integer.MAX_VALUE)
        .entries()
        .stream()
        .map(AlertApi.Entry::sender)
        .collect(Collectors.toSet());
  }

  private void watchFeed(int source, Feed feed) {
    try {
      if (!feed.isWatched) {
        session.watch(source);
        feed.isWatched = true;
        feed.isSkipped = false;
        recording.addNote(RecordType.WATCH, source);
      }
    } catch (RefusedException exception) {
      skipFeed(source, feed, exception.getReason());
    }
  }

  private void skipFeed(int source, Feed feed, String reason) {
    if (!feed.isSkipped) {
      session.unwatch(source);
      feed.isWatched = false;
      feed.isSkipped = true;
      counters.increment(EvidenceCounter.EVIDENCE_FEEDS_SKIPPED);
      onVideoRefused(source, reason);
    }
  }

  /** Dropped records may have held alerts and the keyframes that later frames need. */
  private void repeatLostState() {
    session.subscribeAlerts(alerts.restartSubscription());
    contacts.reset();
    for (Map.Entry<Integer, Feed> entry : feeds.entrySet()) {
      session.unwatch(entry.getKey());
      entry.setValue(new Feed());
    }
    selectFeeds();
  }

  /** Live media cannot wait, so the queue takes it or declares its loss. */
  @Override
  public boolean canAcceptMedia() {
    return true;
  }

  @Override
  public boolean isWritable() {
    return alerts.isWritable();
  }

  @Override
  public void onVideoCodec(int source, String codec) {
    getFeed(source).codec = codec;
  }

  private Feed getFeed(int source) {
    return feeds.computeIfAbsent(source, unused -> new Feed());
  }

  @Override
  public void onVideoFrame(int source, VideoFrame frame) {
    Feed feed = getFeed(source);
    if (frame.isKeyframe() || sessions.getTimeUs() >= feed.keyframeDueUs) {
      feed.keyframeDueUs = sessions.getTimeUs() + MAX_KEYFRAME_INTERVAL_US;
      if (!frame.isKeyframe()) {
        sessions.getProtocol().getVideo().requestKeyframe(source);
      }
    }
    if (sessions.getTimeUs() > feed.frameDueUs) {
      recording.addPicture(source, frame.number());
    }
    feed.frameDueUs = sessions.getTimeUs() + MAX_FRAME_INTERVAL_US;
    recording.addVideo(source, frame, feed.codec);
  }

  @Override
  public void onVideoRefused(int source, String reason) {
    Feed feed = feeds.get(source);
    if (feed != null) {
      feed.frameDueUs = Long.MIN_VALUE;
    }
    recording.addNote(RecordType.NO_VIDEO, source, reason);
  }

  @Override
  public void onVoiceFrame(int source, String talkgroup, VoiceFrame frame) {
    recording.addVoice(source, talkgroup, frame);
  }

  @Override
  public void onAlerts(List<AlertApi.Entry> entries, String cursor, boolean isCurrent) {
    alerts.addPage(entries, cursor);
  }

  @Override
  public void onUrgentAlerts(List<AlertApi.Entry> entries) {
    alerts.addUrgentEntries(entries);
  }

  @Override
  public void close() throws IOException {
    try (requests) {
      recording.close();
    }
  }
}
