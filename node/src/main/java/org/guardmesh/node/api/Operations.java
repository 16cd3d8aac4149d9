package org.guardmesh.node.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.session.AlertPage;
import org.guardmesh.core.api.session.Pings;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.api.session.SpeechHistory;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.incident.IncidentService;
import org.guardmesh.core.service.staff.StaffService;
import org.guardmesh.node.config.MapSettings;
import org.guardmesh.node.loop.EventLoop;
import org.jspecify.annotations.Nullable;

/** The table of operations that need no session. */
final class Operations {
  static final String PATH_PREFIX = "/api/v1";

  private static final Pattern SMALL_READ =
      Pattern.compile("GET (/health|" + PATH_PREFIX + "/(socket|clock|status|alert-status))");
  private static final int MAX_ALERTS_PER_READ = 1_000;
  private static final int MAX_PING_TIMEOUT_MS = 10_000;

  /** An operation that completes at once. */
  interface ImmediateHandler {
    Map<String, ?> handle(Request request) throws ApiException, RefusedException;
  }

  /** An operation that completes at once and has no result. */
  interface Action {
    void perform(Request request) throws ApiException, RefusedException;
  }

  private final MeshNode mesh;
  private final Sessions sessions;
  private final EventLoop loop;
  private final IncidentService incidents;
  private final HeadsetLink headset;
  private final PatchTable patches;
  private final Map<String, Operation> operationsByName = new HashMap<>();
  private final Map<String, Operation> operationsByRoute = new TreeMap<>();

  Operations(
      MeshNode mesh, Sessions sessions, NodeReports reports, MapSettings map, EventLoop loop) {
    this.mesh = mesh;
    this.sessions = sessions;
    this.loop = loop;
    incidents = new IncidentService(mesh.getContext(), mesh.getAlerts());
    addImmediate("submit_alert", "POST /alerts", AlertJson.DRAFT_FIELDS, this::submitAlert);
    addImmediate("read_alerts", "GET /alerts", List.of("cursor", "limit"), this::readAlerts);
    addImmediate(
        "get_alert_status",
        "GET /alert-status",
        List.of("id"),
        request -> describeAlertStatus(request.getString("id")));
    addImmediate("get_incidents", "GET /incidents", List.of("closed_limit"), this::listIncidents);
    addReport("clock", reports::getClock);
    headset = new HeadsetLink(loop, mesh.getContext().getConfig().role());
    patches = new PatchTable(sessions, getDirectory(), mesh.getContext().getConfig().role());
    addReport("status", () -> describeStatus(reports));
    addReport("roster", reports::describeRoster);
    addReport("contacts", reports::describeContacts);
    addStaffOperations(mesh.getStaff(), reports.getRollCallStatus());
    addReport("neighbors", reports::describeNeighbors);
    addReport("routes", reports::describeRoutes);
    addReport("feeds", reports::describeFeeds);
    addReport("cameras", reports::describeCameras);
    addReport("counters", () -> Json.createObject("counters", reports.getCounters()));
    add("set_pinned", "POST /pin", List.of("source", "pinned"), this::setPinned);
    new ReplayOperations(new SpeechHistory(sessions, getDirectory()), mesh.getContext())
        .register(this);
    new OrderPhotoOperations(mesh.getOrderPhotos(), loop).addTo(this);
    addDispatchOperations(new DispatchOperations(mesh, map));
    add(
        "set_talkgroups",
        "POST /talkgroups",
        List.of("talkgroups"),
        toHandler(
            request -> sessions.getTalkgroups().setDefaults(request.getStrings("talkgroups"))));
    add(
        "publish_venue_update",
        "POST /venue-updates",
        List.of("update", "sync"),
        this::publishUpdate);
    add("ping", "POST /ping", List.of("target", "timeout_ms"), this::sendPing);
    add(
        "start_call",
        "POST /call",
        List.of("peer"),
        toHandler(request -> mesh.getCalls().startCall(request.getDeviceId("peer"))));
    add("end_call", "POST /end-call", List.of(), toHandler(request -> mesh.getCalls().endCall()));
  }

  /** Returns whether {@code route}, such as {@code GET /api/v1/alerts}, can have a large reply. */
  static boolean isBulkRead(String route) {
    return route.startsWith("GET ") && !SMALL_READ.matcher(route).matches();
  }

  static Operation.Handler toHandler(Action action) {
    return (request, reply) -> {
      action.perform(request);
      reply.accept(Map.of());
    };
  }

  HeadsetLink getHeadset() {
    return headset;
  }

  PatchTable getPatches() {
    return patches;
  }

  private Map<String, ?> describeStatus(NodeReports reports) {
    Map<String, @Nullable Object> status = reports.getStatus();
    status.put("headset", headset.getState());
    status.put("patches", patches.listPatches());
    return status;
  }

  Directory getDirectory() {
    return mesh.getKeyring().getDirectory();
  }

  @Nullable Operation findByName(String name) {
    return operationsByName.get(name);
  }

  /**
   * Returns the operation of {@code route}, such as {@code GET /api/v1/status}, if there is one.
   */
  @Nullable Operation findByRoute(String route) {
    return operationsByRoute.get(route);
  }

  void add(String name, String route, List<String> fieldNames, Operation.Handler handler) {
    String fullRoute = route.replace(" ", " " + PATH_PREFIX);
    Operation operation = new Operation(fieldNames, isBulkRead(fullRoute), handler);
    operationsByName.put(name, operation);
    operationsByRoute.put(fullRoute, operation);
  }

  void addImmediate(String name, String route, List<String> fieldNames, ImmediateHandler handler) {
    add(name, route, fieldNames, (request, reply) -> reply.accept(handler.handle(request)));
  }

  void addReport(String name, Supplier<Map<String, ?>> report) {
    addImmediate("get_" + name, "GET /" + name, List.of(), request -> report.get());
  }

  private void addDispatchOperations(DispatchOperations dispatch) {
    add(
        "set_position",
        "POST /position",
        DispatchOperations.POSITION_FIELDS,
        toHandler(dispatch::setPosition));
    addImmediate(
        "get_nearest_guards",
        "GET /nearest-guards",
        DispatchOperations.NEAREST_FIELDS,
        dispatch::findNearestGuards);
    addReport("map", dispatch::describeMap);
    addImmediate(
        "get_floor_plan", "GET /floor-plan", List.of(), request -> dispatch.readFloorPlan());
  }

  private Map<String, ?> submitAlert(Request request) throws ApiException, RefusedException {
    long expiresAtMs =
        request.getLong("expires_at_ms", 0, Request.MAX_SAFE_INTEGER, Long.MAX_VALUE);
    int level = DispatchOperations.getPostLevel(mesh, mesh.getContext().getDeviceId());
    AlertApi.Draft draft = incidents.prepareDraft(AlertJson.readDraft(request, level));
    if (mesh.getContext().getHost().getWallTimeMs() > expiresAtMs
        && mesh.getAlerts().findSubmission(draft) == null) {
      throw new RefusedException("expired", "the node's wall clock is past expires_at_ms");
    }
    return describeAlertStatus(
        mesh.getAlerts()
            .submitAlert(
                draft,
                AlertJson.readAgeMs(request),
                request.getString("author_staff_id", ""),
                request.has("staff_ids") ? request.getStrings("staff_ids") : List.of()));
  }

  private Map<String, ?> readAlerts(Request request) throws ApiException {
    int limit = (int) request.getLong("limit", 1, MAX_ALERTS_PER_READ, MAX_ALERTS_PER_READ / 2);
    AlertPage page =
        AlertPageLimit.truncatePage(
            AlertPage.read(mesh.getAlerts(), request.getString("cursor", ""), limit));
    return AlertJson.formatPage(page.entries(), page.cursor(), page.isCurrent(), getDirectory());
  }

  private Map<String, ?> listIncidents(Request request) throws ApiException {
    int closedLimit = (int) request.getLong("closed_limit", 0, MAX_ALERTS_PER_READ, 50);
    return IncidentJson.formatList(incidents.listIncidents(), closedLimit, incidents.isCurrent());
  }

  private Map<String, ?> describeAlertStatus(String id) throws ApiException {
    AlertApi.Status status = mesh.getAlerts().getAlertStatus(id);
    if (status == null) {
      throw new ApiException(
          404, "not_found", "id", "id is not an alert that this device submitted");
    }
    return Json.createObject("id", id, "status", status);
  }

  private void addStaffOperations(StaffService staff, RollCallStatus rollCallStatus) {
    add("sign_in", "POST /sign-in", List.of("code"), this::signIn);
    add("sign_out", "POST /sign-out", List.of(), toStaffHandler(request -> staff.signOut()));
    add(
        "move_guards",
        "POST /move",
        List.of("devices", "zone"),
        toStaffHandler(
            request ->
                staff.moveGuards(request.getDeviceIds("devices"), request.getString("zone"))));
    add(
        "set_suspended",
        "POST /suspension",
        List.of("device", "suspended"),
        toStaffHandler(
            request ->
                staff.setSuspended(
                    request.getDeviceId("device"), request.getBoolean("suspended", true))));
    add(
        "set_battery",
        "POST /battery",
        List.of("percent"),
        toHandler(
            request -> rollCallStatus.setBatteryPercent((int) request.getLong("percent", 0, 100))));
  }

  /** Returns a handler that replies once the assignment that {@code action} makes is on disk. */
  private Operation.Handler toStaffHandler(Action action) {
    return (request, reply) -> {
      action.perform(request);
      replyAfterSync(Map.of(), reply);
    };
  }

  private void replyAfterSync(Map<String, ?> fields, Consumer<Map<String, ?>> reply) {
    mesh.getStaff()
        .syncAssignments(
            failure -> {
              Map<String, @Nullable Object> result = Json.createObject("durable", failure == null);
              result.putAll(fields);
              reply.accept(result);
            });
  }

  private void signIn(Request request, Consumer<Map<String, ?>> reply)
      throws ApiException, RefusedException {
    mesh.getStaff().signIn(request.getString("code"));
    replyAfterSync(
        RosterJson.formatIdentity(getDirectory().getIdentity(mesh.getContext().getDeviceId())),
        reply);
  }

  private void publishUpdate(Request request, Consumer<Map<String, ?>> reply)
      throws ApiException, RefusedException {
    boolean needsSync = request.getBoolean("sync", true);
    mesh.getSecurity().submitUpdate(request.getBase64("update"));
    int version = mesh.getKeyring().getRoster().getVersion();
    if (!needsSync) {
      reply.accept(Json.createObject("roster_version", version, "durable", false));
      return;
    }
    mesh.getSecurity()
        .syncUpdates(
            failure ->
                reply.accept(
                    Json.createObject("roster_version", version, "durable", failure == null)));
  }

  private void setPinned(Request request, Consumer<Map<String, ?>> reply)
      throws ApiException, RefusedException {
    mesh.getVideo()
        .setPinned(
            request.getDeviceId("source"),
            request.getBoolean("pinned", true),
            failure -> reply.accept(Json.createObject("durable", failure == null)));
  }

  private void sendPing(Request request, Consumer<Map<String, ?>> reply)
      throws ApiException, RefusedException {
    long timeoutMs = request.getLong("timeout_ms", 1, MAX_PING_TIMEOUT_MS, 1_000);
    Runnable timeoutTask =
        sessions
            .getPings()
            .send(request.getDeviceId("target"), answer -> reply.accept(formatPingReply(answer)));
    loop.schedule(timeoutMs, timeoutTask);
  }

  private static Map<String, ?> formatPingReply(Optional<Pings.Reply> answer) {
    return answer.isEmpty()
        ? Json.createObject("replied", false)
        : Json.createObject(
            "replied",
            true,
            "round_trip_ms",
            answer.get().roundTripUs() / 1e3,
            "hop_count",
            answer.get().hopCount());
  }
}
