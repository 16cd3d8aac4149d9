package org.guardmesh.core.api.session;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.service.footage.CaptureListener;
import org.jspecify.annotations.Nullable;

/**
 * Shares one protocol instance among the device's clients: WebSocket connections, the RTP gateway
 * and the recorder. Every method runs on the event loop.
 */
public final class Sessions {
  private final Protocol protocol;
  private final ProtocolEvents events;
  private final LongSupplier clockUs;
  private final Counters<SessionCounter> counters;

  // Copied on write, because a listener may close its session during an iteration.
  private List<ClientSession> openSessions = List.of();
  private final TalkgroupSelection talkgroups;
  private final WatchedFeeds feeds;
  private final Camera camera;
  private final FixedCameraSession fixedCameras;
  private final TalkButtons talkButtons;
  private final Pings pings;
  private final List<CaptureListener> captureListeners = new ArrayList<>();
  private Consumer<Speech> speechListener = speech -> {};

  /** {@code events} is the listener that {@code protocol} was created with. */
  public Sessions(Protocol protocol, ProtocolEvents events) {
    this.protocol = protocol;
    this.events = events;
    clockUs = protocol.getContext()::getNowUs;
    counters = protocol.getContext().getCounters(SessionCounter.class);
    talkgroups = new TalkgroupSelection(protocol.getVoice(), protocol.getContext().getConfig());
    feeds = new WatchedFeeds(protocol.getVideo(), events, clockUs, counters);
    camera = new Camera(protocol.getVideo(), protocol::isSuspended);
    fixedCameras = new FixedCameraSession(protocol.getVideo());
    talkButtons = new TalkButtons(protocol.getVoice(), events, protocol.getContext().getConfig());
    pings = new Pings(protocol.getPing(), clockUs);
  }

  public ClientSession open(SessionListener listener) {
    ClientSession session = new ClientSession(this, listener);
    openSessions = new ArrayList<>(openSessions);
    openSessions.add(session);
    return session;
  }

  /** Passes every frame that a client of this device publishes or speaks to {@code listener}. */
  public void addCaptureListener(CaptureListener listener) {
    captureListeners.add(listener);
  }

  /** Passes the speech of the selected talkgroups to {@code listener}, except that of a page. */
  void setSpeechListener(Consumer<Speech> listener) {
    speechListener = listener;
  }

  List<CaptureListener> getCaptureListeners() {
    return captureListeners;
  }

  void removeSession(ClientSession session) {
    openSessions = new ArrayList<>(openSessions);
    openSessions.remove(session);
  }

  /** Returns the protocol, for requests that belong to no session, such as submitting an alert. */
  public Protocol getProtocol() {
    return protocol;
  }

  /** Returns the device clock, on which frames carry their capture time. */
  public long getTimeUs() {
    return clockUs.getAsLong();
  }

  public TalkgroupSelection getTalkgroups() {
    return talkgroups;
  }

  public Pings getPings() {
    return pings;
  }

  /** Returns how many clients watch {@code source}. */
  public int countViewers(int source) {
    return feeds.countViewers(source);
  }

  /** Returns whether a page, or another program outside the node, is subscribed to alerts. */
  public boolean isPageOpen() {
    return openSessions.stream().anyMatch(ClientSession::isDisplayingAlerts);
  }

  public boolean isPublishing() {
    return camera.isInUse();
  }

  /** Delivers pending events, and returns whether a listener may have called the protocol. */
  public boolean dispatchEvents() {
    camera.stopIfSuspended();
    boolean hasDispatched = events.dispatchTo(this);
    for (ClientSession session : openSessions) {
      hasDispatched |= session.deliverAlerts();
      session.getListener().flush();
    }
    return hasDispatched;
  }

  /** Closes every session, which releases the camera, the watches and the talk buttons. */
  public void closeAll() {
    openSessions.forEach(ClientSession::close);
  }

  List<ClientSession> getOpenSessions() {
    return openSessions;
  }

  WatchedFeeds getFeeds() {
    return feeds;
  }

  Camera getCamera() {
    return camera;
  }

  FixedCameraSession getFixedCameras() {
    return fixedCameras;
  }

  TalkButtons getTalkButtons() {
    return talkButtons;
  }

  /** Delivers {@code speech}. {@code localTalker} is null if it comes from another device. */
  void onVoiceFrame(Speech speech, @Nullable SessionListener localTalker) {
    if (getTimeUs() > speech.frame().getDeadlineUs()) {
      counters.increment(SessionCounter.CLIENT_MEDIA_DROPPED_LATE);
      return;
    }
    if (talkgroups.isSelected(speech) && (localTalker == null || !localTalker.isInteractive())) {
      speechListener.accept(speech);
    }
    for (ClientSession session : openSessions) {
      if (!session.isAudible(speech, localTalker)) {
        continue;
      }
      SessionListener client = session.getListener();
      if (!client.canAcceptMedia()) {
        counters.increment(SessionCounter.CLIENT_VOICE_DROPPED_SLOW_READER);
      } else if (speech.isAllCall()) {
        client.onAllCallFrame(speech.source(), speech.frame());
      } else {
        client.onVoiceFrame(speech.source(), speech.talkgroup(), speech.frame());
      }
    }
  }
}
