package org.guardmesh.node.evidence;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.evidence.EvidenceRecord.RecordType;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.Log;

/**
 * A client session that watches the live feeds, listens to voice, reads alerts, and stores them.
 */
public final class Recorder implements SessionListener, AutoCloseable {
  /** The most that a crash loses, besides a write in progress. */
  private static final long FLUSH_INTERVAL_MS = 500;

  /** Short, so that a recording starts with a new feed's first keyframe. */
  private static final long FEED_POLL_INTERVAL_MS = 100;

  /** Bounds what one damaged frame makes undecodable, and how far apart a player can seek. */
  private static final long MAX_KEYFRAME_INTERVAL_US = 20_000_000;

  private final RecorderSettings settings;
  private final Sessions sessions;
  private final Keyring keyring;
  private final NodeContext context;
  private final Counters<EvidenceCounter> counters;
  private final RecordQueue queue;
  private final ClientSession session;
  private final Set<Integer> namedDevices = new HashSet<>();

  /** The live feeds in order of appearance. */
  private final Map<Integer, Feed> feeds = new LinkedHashMap<>();

  private static final class Feed {
    private String codec = "";
    private boolean isWatched;
    private boolean isSkipped;
    private long keyframeDueUs;
  }

  /** Starts recording. */
  public Recorder(RecorderSettings settings, Keyring keyring, Sessions sessions, EventLoop loop) {
    this.settings = settings;
    this.sessions = sessions;
    this.keyring = keyring;
    context = sessions.getProtocol().getContext();
    counters = context.getCounters(EvidenceCounter.class);
    queue = new RecordQueue(new SegmentWriter(settings), loop, counters, this::repeatLostState);
    session = sessions.open(this);
    session.setListening(true);
    session.subscribeAlerts("");
    queue.addRecord(createNote(RecordType.START, context.getDeviceId()));
    loop.repeat(FEED_POLL_INTERVAL_MS, this::selectFeeds);
    loop.repeat(FLUSH_INTERVAL_MS, () -> queue.flush(createNote(RecordType.HEARTBEAT, 0)));
    Log.info("recording to " + settings.directory());
  }

  /**
   * Each watch costs airtime, so only the feeds that command requests are exempt from the limit.
   */
  private void selectFeeds() {
    Map<Integer, VideoApi.Feed> live = new HashMap<>();
    for (VideoApi.Feed feed : sessions.getProtocol().getVideo().getFeeds()) {
      live.put(feed.source(), feed);
      feeds.putIfAbsent(feed.source(), new Feed());
    }
    int watchCount = 0;
    for (Map.Entry<Integer, Feed> entry : List.copyOf(feeds.entrySet())) {
      int source = entry.getKey();
      Feed feed = entry.getValue();
      VideoApi.Feed liveFeed = live.get(source);
      if (liveFeed == null) {
        session.unwatch(source);
        feeds.remove(source);
        addRecord(createNote(RecordType.FEED_END, source));
      } else if (liveFeed.isPinned()
          || sessions.countViewers(source) > (feed.isWatched ? 1 : 0)
          || watchCount++ < settings.maxFeedCount()) {
        watchFeed(source, feed);
      } else {
        skipFeed(source, feed, "feed_limit");
      }
    }
  }

  private void watchFeed(int source, Feed feed) {
    try {
      if (!feed.isWatched) {
        session.watch(source);
        feed.isWatched = true;
        feed.isSkipped = false;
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

  /** Dropped records may have held names, alerts and the keyframes that later frames need. */
  private void repeatLostState() {
    namedDevices.clear();
    session.subscribeAlerts("");
    for (Map.Entry<Integer, Feed> entry : feeds.entrySet()) {
      session.unwatch(entry.getKey());
      entry.setValue(new Feed());
    }
    selectFeeds();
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
    String codec = frame.isKeyframe() ? feed.codec : "";
    addMedia(
        RecordType.VIDEO,
        source,
        frame.captureTimeUs(),
        frame.number(),
        frame.reference(),
        codec,
        frame.payload());
  }

  @Override
  public void onVideoRefused(int source, String reason) {
    addRecord(createNote(RecordType.NO_VIDEO, source, reason));
  }

  @Override
  public void onVoiceFrame(int source, String talkgroup, VoiceFrame frame) {
    addMedia(
        RecordType.VOICE,
        source,
        frame.captureTimeUs(),
        frame.number(),
        0,
        talkgroup,
        frame.payload());
  }

  @Override
  public void onAlerts(List<AlertApi.Entry> entries, String cursor, boolean isCurrent) {
    for (AlertApi.Entry entry : entries) {
      AlertApi.Draft content = entry.content();
      addRecord(
          EvidenceRecord.createNote(
              RecordType.ALERT,
              context.getHost().getWallTimeMs(),
              sessions.getTimeUs(),
              entry.sender(),
              entry.createdAtMs(),
              entry.id(),
              content.kind().name().toLowerCase(Locale.ROOT),
              content.isEmergency() ? "emergency" : "",
              content.type(),
              content.subject(),
              content.text()));
    }
  }

  private void addMedia(
      RecordType type,
      int source,
      long captureTimeUs,
      long number,
      long reference,
      String label,
      byte[] payload) {
    long wallTimeMs =
        context.getHost().getWallTimeMs() - (sessions.getTimeUs() - captureTimeUs) / 1000;
    addRecord(
        new EvidenceRecord(
            type, wallTimeMs, captureTimeUs, source, number, reference, List.of(label), payload));
  }

  private void addRecord(EvidenceRecord record) {
    Roster roster = keyring.getRoster();
    Member member = namedDevices.add(record.device()) ? roster.findMember(record.device()) : null;
    if (member != null) {
      queue.addRecord(createNote(RecordType.DEVICE, member.id(), member.name()));
    }
    queue.addRecord(record);
    counters.increment(EvidenceCounter.EVIDENCE_RECORDS_QUEUED);
  }

  private EvidenceRecord createNote(RecordType type, int device, String... texts) {
    return EvidenceRecord.createNote(
        type, context.getHost().getWallTimeMs(), sessions.getTimeUs(), device, 0, texts);
  }

  @Override
  public void close() throws IOException {
    queue.close(createNote(RecordType.STOP, context.getDeviceId()));
  }
}
