package org.guardmesh.node.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.jspecify.annotations.Nullable;

/**
 * The radio patches that a gateway runs on this screen: their last reports for the wall, and the
 * wall's switches for the gateway. See journal/design/radio-patch.md.
 */
final class PatchTable {
  static final List<String> REPORT_FIELDS =
      List.of("name", "talkgroup", "enabled", "state", "detail");

  private static final int MAX_PATCH_COUNT = 64;
  private static final int MAX_TEXT_LENGTH = 300;
  private static final long REPORT_TIMEOUT_US = 3_000_000;

  /** {@code client} is null once its connection has closed. */
  private record Report(
      @Nullable SocketEvents client, long timeUs, Map<String, @Nullable Object> fields) {}

  private final Sessions sessions;
  private final Directory directory;
  private final Role role;
  private final Map<String, Report> reportsByName = new TreeMap<>();

  PatchTable(Sessions sessions, Directory directory, Role role) {
    this.directory = directory;
    this.sessions = sessions;
    this.role = role;
  }

  /** Returns each patch's last report. One that is no longer reported stays, as {@code down}. */
  List<Map<String, @Nullable Object>> listPatches() {
    return reportsByName.values().stream().map(this::formatReport).toList();
  }

  /**
   * Records the report, and then refuses it if its talkgroup cannot be patched, so that the wall
   * shows the cause.
   */
  void reportPatch(SocketEvents client, Request request) throws ApiException, RefusedException {
    checkRole();
    String name = readText(request, "name");
    Report previous = reportsByName.get(name);
    if (previous != null && isCurrent(previous) && !client.equals(previous.client())) {
      throw new RefusedException("busy", "another client runs the patch " + name);
    }
    Map<String, @Nullable Object> fields =
        Json.createObject(
            "name", name,
            "talkgroup", readText(request, "talkgroup"),
            "enabled", request.getBoolean("enabled", true),
            "state", readText(request, "state"),
            "detail", request.has("detail") ? readText(request, "detail") : "");
    if (previous == null || !client.equals(previous.client())) {
      // A gateway that starts reports every patch that it still has.
      reportsByName.values().removeIf(report -> report.client() == null);
    }
    if (!reportsByName.containsKey(name) && reportsByName.size() == MAX_PATCH_COUNT) {
      throw new RefusedException("too_large", "the node has " + MAX_PATCH_COUNT + " patches");
    }
    reportsByName.put(name, new Report(client, sessions.getTimeUs(), fields));
    client.setPatch(talkgroup -> findRefusal(talkgroup) == null);
    String refusal = findRefusal(request.getString("talkgroup"));
    if (refusal != null) {
      fields.put("state", "fault");
      fields.put("detail", refusal);
      throw new RefusedException("forbidden", refusal);
    }
  }

  /** Passes the wall's switch to the gateway, whose next report shows the result. */
  void switchPatch(Request request) throws ApiException, RefusedException {
    checkRole();
    Report report = reportsByName.get(request.getString("name"));
    boolean isEnabled = request.getBoolean("enabled", true);
    if (report == null || report.client() == null || !isCurrent(report)) {
      throw new RefusedException("unavailable", "no gateway runs a patch of that name");
    }
    report.client().sendJson(Json.createObject("event", "patch_switch", "enabled", isEnabled));
    report.client().flush();
  }

  void removeClient(SocketEvents client) {
    reportsByName.replaceAll(
        (name, report) ->
            client.equals(report.client())
                ? new Report(null, report.timeUs(), report.fields())
                : report);
  }

  /**
   * Returns why speech on {@code name} must not reach a radio. The roster has no call's channel.
   */
  private @Nullable String findRefusal(String name) {
    if (directory.getRoster().isRevoked(sessions.getProtocol().getContext().getDeviceId())) {
      return "this screen is revoked";
    }
    String talkgroup =
        name.equals(Talkgroups.ALL) ? name : directory.getRoster().findTalkgroup(name);
    if (talkgroup == null) {
      return "the venue has no talkgroup " + name;
    } else if (directory.getRoster().isPrivate(talkgroup)) {
      return "the talkgroup " + name + " is private";
    }
    return directory.isAudienceUnknown(talkgroup) ? "the node is restoring its roster" : null;
  }

  private Map<String, @Nullable Object> formatReport(Report report) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>(report.fields());
    if (!isCurrent(report)) {
      fields.put("state", "down");
      fields.put("detail", "");
    }
    return fields;
  }

  private boolean isCurrent(Report report) {
    return report.client() != null && sessions.getTimeUs() - report.timeUs() < REPORT_TIMEOUT_US;
  }

  private void checkRole() throws RefusedException {
    directory.checkNotObserver(
        sessions.getProtocol().getContext().getDeviceId(), "have radio patches");
    if (role != Role.SCREEN) {
      throw new RefusedException("forbidden", "only a screen can have radio patches");
    }
  }

  private static String readText(Request request, String field) throws ApiException {
    String text = request.getString(field);
    if (text.length() > MAX_TEXT_LENGTH) {
      throw request.createValueError(field, "at most " + MAX_TEXT_LENGTH + " characters");
    }
    return text;
  }
}
