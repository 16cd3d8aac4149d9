package org.guardmesh.lab.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.Seeds;
import org.jspecify.annotations.Nullable;

/** The application on one guard's or screen's device. It uses only the node's public API. */
final class ScriptedClient {
  private static final int PING_BYTES = 32;

  /** What a request occupies. Overlapping requests for one resource end with the last of them. */
  private record Resource(Class<?> type, Object key) {}

  private record ActiveRequest(long endUs, Runnable stopAction) {}

  private final ClientContext context;
  private final AlertClient alerts;
  private final OrderClient orders;
  private final PhotoClient photos;
  private final Camera camera;
  private final Microphone microphone;
  private final Speaker speaker;
  private final Handheld handheld;
  private final Wall wall;
  private final Map<Integer, Viewer> viewers = new HashMap<>();
  private final Map<Resource, ActiveRequest> activeRequests = new LinkedHashMap<>();
  private final List<ClientContext.Ticker> pingTickers = new ArrayList<>();

  /** Events that the node sent before a pause, and that the client reads when it resumes. */
  private final ArrayDeque<Runnable> unreadEvents = new ArrayDeque<>();

  private long nextPingSequence;

  ScriptedClient(ClientContext context, Set<String> alertMessages) {
    this.context = context;
    alerts = new AlertClient(context, alertMessages);
    orders = new OrderClient(context);
    photos = new PhotoClient(context, orders::onOrder);
    camera = new Camera(context);
    microphone = new Microphone(context);
    speaker = new Speaker(context);
    handheld = new Handheld(context, alerts, microphone, speaker);
    wall = new Wall(context, speaker, this::getViewer);
  }

  /** Starts to use {@code session}, and returns the receiver of its events. */
  NodeEvents connect(NodeSession session) {
    context.setSession(session);
    alerts.subscribe();
    orders.resumeConfirmations();
    photos.resumeRequests();
    updateHandheld();
    return new SessionEvents(session);
  }

  void crash(Disk disk) {
    context.setSession(null);
    alerts.onCrash(disk);
    orders.onCrash(disk);
    camera.reset();
    microphone.reset();
    speaker.reset();
    handheld.onCrash(disk);
    wall.onCrash(disk);
    viewers.clear();
    activeRequests.clear();
    pingTickers.forEach(ClientContext.Ticker::cancel);
    pingTickers.clear();
    unreadEvents.clear();
  }

  void pause() {
    context.setPaused(true);
  }

  void resume() {
    context.setPaused(false);
    orders.resumeConfirmations();
    endExpiredRequests();
    updateHandheld();
    while (!unreadEvents.isEmpty()) {
      unreadEvents.remove().run();
    }
  }

  OrderClient getOrders() {
    return orders;
  }

  void sendOrder(Action.Order order) {
    if (context.isRunning()) {
      alerts.sendOrder(order);
    }
  }

  void sendAlert(Action.Alert alert) {
    if (context.isRunning()) {
      alerts.send(alert.text(), alert.emergency());
    }
  }

  /**
   * Presses the emergency button, unless the device is down or paused, and returns whether it did.
   * The node starts the feed towards command only if {@code cameraRequest} precedes the alert.
   */
  boolean pressEmergency(Action.Publish cameraRequest, long endUs) {
    if (!context.isRunning()) {
      return false;
    }
    issueRequest(cameraRequest, endUs);
    handheld.pressEmergency(endUs);
    return true;
  }

  private void handleEntry(LogEntry entry) {
    if (entry.photo() != null) {
      photos.onOrder(entry.photo(), entry);
    } else if (entry.kind() == AlertApi.Kind.ORDER) {
      orders.onOrder(entry);
    } else if (context.isScreen) {
      wall.onEntry(entry);
    } else {
      handheld.onEntry(entry);
    }
  }

  private void updateHandheld() {
    if (!context.isScreen) {
      handheld.update();
    }
  }

  /** Keeps {@code request} in force until {@code endUs}, unless the device is down or paused. */
  void issueRequest(Action.Request request, long endUs) {
    if (!context.isRunning() || endUs <= context.clock.getTimeUs()) {
      return;
    }
    endExpiredRequests();
    if (request instanceof Action.Publish publish) {
      camera.start(publish.keyframeScale());
      holdResource(request, "", endUs, camera::stop);
    } else if (request instanceof Action.Watch watch) {
      Viewer viewer = getViewer(watch.source());
      viewer.start(Viewer.Requester.SCRIPT);
      holdResource(request, watch.source(), endUs, () -> viewer.stop(Viewer.Requester.SCRIPT));
    } else if (request instanceof Action.Wall) {
      wall.open();
      holdResource(request, "", endUs, wall::close);
    } else if (request instanceof Action.Listen listen) {
      speaker.setOverride(listen.talkgroup(), listen.enabled());
      holdResource(
          request,
          List.of(listen.talkgroup(), listen.enabled()),
          endUs,
          () -> speaker.clearOverride(listen.talkgroup(), listen.enabled()));
    } else if (request instanceof Action.Pin pin) {
      NodeSession session = context.getSession();
      session.setPinned(pin.source(), true);
      holdResource(request, pin.source(), endUs, () -> session.setPinned(pin.source(), false));
    } else if (request instanceof Action.Talk talk) {
      microphone.press(talk.talkgroup(), talk.emergency());
      holdResource(request, talk.talkgroup(), endUs, () -> microphone.release(talk.talkgroup()));
    } else if (request instanceof Action.Ping ping) {
      int target = ping.targets().ids().get(ping.devices().ids().indexOf(context.deviceId));
      ClientContext.Ticker ticker =
          context.startTicker(ping.intervalS() * 1e6, () -> sendPing(target));
      pingTickers.add(ticker);
      context.clock.schedule(endUs, ticker::cancel);
    }
  }

  private void holdResource(Action.Request request, Object key, long endUs, Runnable stopAction) {
    activeRequests.merge(
        new Resource(request.getClass(), key),
        new ActiveRequest(endUs, stopAction),
        (earlier, later) -> earlier.endUs() > later.endUs() ? earlier : later);
    context.clock.schedule(endUs, this::endExpiredRequests);
  }

  private void endExpiredRequests() {
    if (!context.isRunning()) {
      return;
    }
    for (Iterator<ActiveRequest> requests = activeRequests.values().iterator();
        requests.hasNext(); ) {
      ActiveRequest request = requests.next();
      if (request.endUs() <= context.clock.getTimeUs()) {
        requests.remove();
        request.stopAction().run();
      }
    }
  }

  private Viewer getViewer(int source) {
    return viewers.computeIfAbsent(source, unused -> new Viewer(context, source));
  }

  private byte[] createPingPayload(int source, int target, long sequence) {
    return Seeds.createBytes(
        PING_BYTES, context.seed, Seeds.Stream.PING_PAYLOAD, source, target, sequence);
  }

  private void sendPing(int target) {
    long sequence = nextPingSequence++;
    context.history.accept(
        new HistoryEvent.PingSend(context.clock.getTimeMs(), context.deviceId, target, sequence));
    byte[] payload = createPingPayload(context.deviceId, target, sequence);
    context.getSession().sendPing(target, sequence, payload);
  }

  private void receivePing(int source, long sequence, byte[] payload) {
    byte[] expected = createPingPayload(source, context.deviceId, sequence);
    if (Arrays.equals(payload, expected)) {
      context.history.accept(
          new HistoryEvent.PingReceive(
              context.clock.getTimeMs(), context.deviceId, source, sequence));
    } else {
      context.reportCorruption("probe " + source + "/" + sequence);
    }
  }

  /** Defers events during a pause, and drops those of a session that a crash has ended. */
  private final class SessionEvents implements NodeEvents {
    private final NodeSession session;

    SessionEvents(NodeSession session) {
      this.session = session;
    }

    @Override
    public void onAlert(String cursor, String id, String text, boolean isLate, boolean isDurable) {
      dispatch(() -> alerts.onAlert(cursor, id, text, isLate, isDurable));
    }

    @Override
    public void onAlertSaved(String text, String id) {
      dispatch(() -> alerts.onSaved(text, id));
    }

    @Override
    public void onConfirmed(String orderId, String guardIds) {
      dispatch(() -> orders.onConfirmed(orderId, guardIds));
    }

    @Override
    public void onOrderPhoto(PhotoId id, byte @Nullable [] photo) {
      dispatch(() -> photos.onPhoto(id, photo));
    }

    @Override
    public void onContacts(List<Integer> inContactIds) {
      dispatch(() -> orders.onContacts(inContactIds));
    }

    @Override
    public void onEntry(LogEntry entry) {
      dispatch(() -> handleEntry(entry));
    }

    @Override
    public void onIncidents(Map<String, String> incidentIdsByAlertId) {
      dispatch(() -> wall.onIncidents(incidentIdsByAlertId));
    }

    @Override
    public void onFeeds(List<Integer> liveSources, List<Integer> pinnedSources) {
      dispatch(() -> wall.onFeeds(liveSources, pinnedSources));
    }

    @Override
    public void onPing(int source, long sequence, byte[] payload) {
      dispatch(() -> receivePing(source, sequence, payload));
    }

    @Override
    public void onVideoFrame(int source, VideoFrame frame) {
      dispatch(() -> getViewer(source).onFrame(frame));
    }

    @Override
    public void onVideoRefused(int source, String reason) {
      dispatch(() -> getViewer(source).onRefused(reason));
    }

    @Override
    public void onKeyframeRequest() {
      dispatch(camera::requestKeyframe);
    }

    @Override
    public void onPreviewRequest() {
      dispatch(camera::requestPreview);
    }

    @Override
    public void onPreview(int source, Preview preview) {
      dispatch(() -> getViewer(source).onPreview(preview));
    }

    @Override
    public void onTalkGranted(String talkgroup) {
      dispatch(() -> microphone.onGranted(talkgroup));
    }

    @Override
    public void onTalkRefused(String talkgroup, String reason) {
      dispatch(() -> microphone.onRefused(talkgroup, reason));
    }

    @Override
    public void onVoiceFrame(int source, String talkgroup, VoiceFrame frame) {
      dispatch(() -> speaker.onFrame(source, talkgroup, frame));
    }

    private void dispatch(Runnable handler) {
      if (!context.isCurrentSession(session)) {
        return;
      }
      if (context.isRunning()) {
        handler.run();
      } else {
        unreadEvents.add(handler);
      }
    }
  }
}
