package org.guardmesh.system.console;

import static org.guardmesh.node.api.Json.createObject;

import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.incident.IncidentTable;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.lab.clip.DemoClip;
import org.guardmesh.node.api.IncidentJson;
import org.guardmesh.node.api.MediaFrames;

/**
 * A scripted stand-in for one node of the 2,462-device venue. It gives a page what a real node
 * cannot on demand: frames past their deadline, chosen refusals, and a whole venue on two cores.
 */
final class StubNode implements AutoCloseable {
  static final int SCREEN_ID = 2401;

  private static final Path DEVICE_FILE = Path.of("../scenarios/pemberton/devices.csv");
  private static final int PAGE_ENTRIES = 500;

  private final int deviceId;
  private final Map<Integer, Map<String, Object>> devices = new LinkedHashMap<>();
  private final Map<String, Object> status;
  private final List<Map<String, Object>> entries = new ArrayList<>();
  private final List<Map<String, Object>> requests = new ArrayList<>();
  private final Map<Integer, Boolean> pinsBySource = new TreeMap<>();
  private final Map<Integer, DemoClip.Camera> watchedCameras = new TreeMap<>();
  private final IncidentTable incidents = new IncidentTable();
  private final DemoClip clip = DemoClip.load();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final ScheduledFuture<?> videoTask;
  private final StubServer server = new StubServer(this::onRequest, this::describeRoster);
  private List<?> contacts = List.of();
  private boolean isSubscribed;
  private long videoAgeUs;
  private boolean isBaseLayerOnly;
  private long frameNumber;

  StubNode(int deviceId) throws IOException {
    this.deviceId = deviceId;
    for (String line : Files.readAllLines(DEVICE_FILE).stream().skip(1).toList()) {
      String[] fields = line.split(",", -1);
      int id = Integer.parseInt(fields[0]);
      var post = createObject("x_m", Double.valueOf(fields[3]), "y_m", Double.valueOf(fields[4]));
      List<String> talkgroups = fields[6].isEmpty() ? List.of() : List.of(fields[6].split(" "));
      devices.put(
          id,
          createObject(
              "id",
              id,
              "name",
              fields[1],
              "role",
              fields[2],
              "post",
              post,
              "talkgroups",
              talkgroups,
              "zone",
              talkgroups.isEmpty() ? "all" : talkgroups.get(0),
              "device_name",
              fields[1],
              "staff_id",
              ""));
    }
    status = new LinkedHashMap<>(devices.get(deviceId));
    status.putAll(
        Map.of(
            "neighbor_count",
            30,
            "command_reachable",
            true,
            "mesh_path",
            true,
            "alerts_current",
            true));
    status.put("version", "0.4.0");
    status.put("alerts_sync_age_ms", 0);
    status.put("guard_silence_ms", 0);
    videoTask = timer.scheduleAtFixedRate(this::sendVideo, 0, 33_333, TimeUnit.MICROSECONDS);
  }

  void openIn(Browser browser) {
    browser.openConsole(server.getPort(), "stub");
  }

  Map<String, Object> getDevice(int id) {
    return devices.get(id);
  }

  /** Returns the page's requests for one operation, oldest first. */
  synchronized List<Map<String, Object>> getRequests(String op) {
    return requests.stream().filter(request -> request.get("op").equals(op)).toList();
  }

  synchronized void setStatusField(String name, Object value) {
    status.put(name, value);
  }

  synchronized void setContacts(List<?> contacts) {
    this.contacts = contacts;
  }

  void setRunning(boolean isRunning) {
    synchronized (this) {
      isSubscribed = false;
    }
    server.setAccepting(isRunning);
  }

  synchronized void startCamera(int source) {
    pinsBySource.put(source, false);
  }

  /** Stops a feed, and refuses it to a page that is watching. */
  synchronized void stopCamera(int source, String reason) {
    pinsBySource.remove(source);
    if (watchedCameras.remove(source) != null) {
      sendEvent("video_refused", "source", source, "reason", reason);
    }
  }

  /** Resumes a stopped feed for a page that is still watching it. */
  synchronized void resumeCamera(int source) {
    startCamera(source);
    startWatch(source);
  }

  /** Sheds every enhancement layer, as a crowded radio does. */
  synchronized void shedEnhancementLayers() {
    isBaseLayerOnly = true;
  }

  /** Sets how old video frames are when they are sent. */
  synchronized void setVideoAgeMs(long ageMs) {
    videoAgeUs = ageMs * 1000;
  }

  /** Appends an alert, or whatever {@code namesAndValues} make of it, and returns its ID. */
  synchronized String addEntry(int sender, Object... namesAndValues) {
    String id = formatId(sender, entries.size());
    Map<String, Object> entry =
        createObject(
            "id",
            id,
            "sender",
            sender,
            "created_at_ms",
            System.currentTimeMillis(),
            "post",
            devices.get(sender).get("post"),
            "kind",
            "alert",
            "type",
            "",
            "emergency",
            false,
            "text",
            "",
            "subject",
            "");
    entry.putAll(createObject(namesAndValues));
    entry.putIfAbsent("received_at_ms", entry.get("created_at_ms"));
    entry.put("sender_name", identifyDevice(sender).get("name"));
    entry.put("sender_zone", identifyDevice(sender).get("zone"));
    entries.add(entry);
    incidents.addEntry(toEntry(entry));
    if (isSubscribed) {
      sendEntries(entries.size() - 1);
    }
    return id;
  }

  /** Returns the ID of the entry of {@code sender} at {@code index} in the log. */
  static String formatId(int sender, int index) {
    return "%d-%016x-%d".formatted(sender, 1, index + 1);
  }

  private static AlertApi.Entry toEntry(Map<String, Object> entry) {
    Map<?, ?> post = (Map<?, ?>) entry.get("post");
    long createdAtMs = ((Number) entry.get("created_at_ms")).longValue();
    return new AlertApi.Entry(
        "",
        (String) entry.get("id"),
        (Integer) entry.get("sender"),
        createdAtMs,
        createdAtMs,
        new Position((Double) post.get("x_m"), (Double) post.get("y_m")),
        new AlertApi.Draft(
            AlertApi.Kind.valueOf(((String) entry.get("kind")).toUpperCase(Locale.ROOT)),
            (String) entry.get("type"),
            (Boolean) entry.get("emergency"),
            (String) entry.get("text"),
            (String) entry.get("subject"),
            null,
            0),
        false,
        true,
        new Identity((String) entry.get("sender_name"), (String) entry.get("sender_zone"), ""),
        Map.of());
  }

  void addConfirmations(String orderId, IntStream guardIds) {
    List<?> guards = guardIds.mapToObj(this::identifyDevice).toList();
    addEntry(SCREEN_ID, "kind", "confirmed", "subject", orderId, "guards", guards);
  }

  void sendEvent(String event, Object... namesAndValues) {
    Map<String, Object> message = createObject(namesAndValues);
    message.put("event", event);
    server.sendJson(message);
  }

  synchronized void sendKeyframe(int source, byte[] payload) {
    VideoFrame frame =
        new VideoFrame(++frameNumber, 0, VideoFrame.NO_REFERENCE, getTimeUs(), payload);
    server.sendFrame(MediaFrames.encodeVideo(source, frame));
  }

  void sendPreview(int source, byte[] payload, long ageMs) {
    Preview preview = new Preview(getTimeUs(), getTimeUs() - ageMs * 1000, payload);
    server.sendFrame(MediaFrames.encodePreview(source, preview));
  }

  /** Returns the previews that the page has published. */
  List<Preview> getPreviews() {
    return server.getPreviews().stream().map(MediaFrames.Still::preview).toList();
  }

  void sendVoice(int source, String talkgroup, long number, long ageMs) {
    VoiceFrame frame =
        new VoiceFrame(number, getTimeUs() - ageMs * 1000, clip.getSpeechFrame(number));
    server.sendFrame(MediaFrames.encodeVoice(source, talkgroup, frame));
  }

  @Override
  public void close() {
    videoTask.cancel(false);
    timer.shutdown();
    server.close();
  }

  private synchronized void onRequest(Map<String, Object> request) {
    requests.add(request);
    server.sendJson(createObject("call", request.get("call"), "result", runOperation(request)));
  }

  private Map<String, ?> runOperation(Map<String, Object> request) {
    Integer source = (Integer) request.get("source");
    String op = (String) request.get("op");
    switch (op) {
      case "subscribe_alerts" -> {
        isSubscribed = true;
        sendEntries(Integer.parseInt("0" + request.get("cursor")));
      }
      case "set_pinned" -> pinsBySource.put(source, (Boolean) request.get("pinned"));
      case "watch" -> startWatch(source);
      case "unwatch" -> watchedCameras.remove(source);
      default -> {}
    }
    return switch (op) {
      case "get_clock" ->
          Map.of("time_us", getTimeUs(), "wall_time_ms", System.currentTimeMillis());
      case "get_status" -> status;
      case "get_contacts" -> Map.of("contacts", contacts);
      case "get_evidence" ->
          Map.of(
              "recorders",
              List.of(Map.of("id", SCREEN_ID + 1, "state", "recording", "free_mib", 100_000)),
              "footage",
              Map.of());
      case "get_nearest_guards" ->
          Map.of("guards", listNearestGuards((Integer) request.get("device")));
      case "get_photo" -> Map.of("jpeg", createPhoto());
      case "get_incidents" -> IncidentJson.formatList(incidents.listIncidents(), 50, true);
      case "get_cameras" -> Map.of("cameras", List.of());
      case "get_feeds" -> describeFeeds();
      case "get_alert_status" -> Map.of("id", request.get("id"), "status", "sending");
      case "submit_alert" -> Map.of("id", submitAlert(request), "status", "sending");
      default -> Map.of();
    };
  }

  private synchronized Map<String, ?> describeRoster() {
    return Map.of("devices", List.copyOf(devices.values()), "talkgroups", listTalkgroups());
  }

  private Map<String, Object> identifyDevice(int id) {
    List<?> talkgroups = (List<?>) devices.get(id).get("talkgroups");
    return createObject("id", id, "name", devices.get(id).get("name"), "zone", talkgroups.get(0));
  }

  private static List<?> listNearestGuards(int sender) {
    return IntStream.rangeClosed(1, 10)
        .mapToObj(
            rank ->
                Map.of(
                    "id",
                    sender + rank,
                    "basis",
                    rank % 2 == 0 ? "hops" : "position",
                    "distance_m",
                    9 * rank,
                    "hop_count",
                    rank / 2))
        .toList();
  }

  private Map<String, ?> describeFeeds() {
    return Map.of(
        "feeds",
            pinsBySource.keySet().stream()
                .map(source -> Map.of("source", source, "stream_id", 1))
                .toList(),
        "pinned_sources", pinsBySource.keySet().stream().filter(pinsBySource::get).toList());
  }

  private List<?> listTalkgroups() {
    return devices.values().stream()
        .flatMap(device -> ((List<?>) device.get("talkgroups")).stream())
        .distinct()
        .map(name -> Map.of("name", name, "may_talk", true))
        .toList();
  }

  private Object submitAlert(Map<String, Object> request) {
    for (Map<String, Object> entry : entries) {
      if (Objects.equals(entry.get("request_id"), request.get("request_id"))) {
        return entry.get("id");
      }
    }
    return addEntry(
        deviceId,
        request.entrySet().stream()
            .flatMap(field -> List.of(field.getKey(), field.getValue()).stream())
            .toArray());
  }

  private void sendEntries(int startIndex) {
    int index = startIndex;
    do {
      List<?> page = entries.subList(index, Math.min(index + PAGE_ENTRIES, entries.size()));
      index += page.size();
      sendEvent("alerts", "alerts", page, "cursor", "" + index, "current", index == entries.size());
    } while (index < entries.size());
  }

  private void startWatch(int source) {
    if (pinsBySource.containsKey(source)) {
      sendEvent("video_codec", "source", source, "codec", DemoClip.CODEC);
      watchedCameras.put(source, clip.openCamera());
    } else {
      sendEvent("video_refused", "source", source, "reason", "not_publishing");
    }
  }

  private synchronized void sendVideo() {
    frameNumber++;
    watchedCameras.forEach(
        (source, camera) -> {
          DemoClip.Frame frame = camera.readFrame();
          if (isBaseLayerOnly && frame.layer() > 0) {
            return;
          }
          long reference =
              frame.isKeyframe()
                  ? VideoFrame.NO_REFERENCE
                  : frameNumber - frame.referenceDistance();
          long captureTimeUs = getTimeUs() - videoAgeUs;
          server.sendFrame(
              MediaFrames.encodeVideo(
                  source,
                  new VideoFrame(
                      frameNumber, frame.layer(), reference, captureTimeUs, frame.payload())));
        });
  }

  private static String createPhoto() {
    ByteArrayOutputStream jpeg = new ByteArrayOutputStream();
    try {
      ImageIO.write(new BufferedImage(640, 480, BufferedImage.TYPE_INT_RGB), "jpg", jpeg);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return Base64.getEncoder().encodeToString(jpeg.toByteArray());
  }

  private static long getTimeUs() {
    return System.nanoTime() / 1000;
  }
}
