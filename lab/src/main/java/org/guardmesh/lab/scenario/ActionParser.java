package org.guardmesh.lab.scenario;

import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.footage.FootageService;
import org.guardmesh.emulator.Cell;
import org.guardmesh.node.input.YamlMapping;

/** Parses and validates the entries of a scenario's {@code events} list. */
final class ActionParser {
  static final double MAX_TIME_S = 30 * 86_400;

  private static final Set<Role> ANY_ROLE = EnumSet.allOf(Role.class);
  private static final Set<Role> CLIENTS = EnumSet.of(Role.GUARD, Role.SCREEN);
  private static final int MAX_ALERT_COUNT = 1_000_000;
  private static final int MAX_TEXT_BYTES = 480;
  private static final int MIN_PHOTO_BYTES = 1000;

  /** Keeps the trace's largest keyframe under the node's frame size limit. */
  private static final double MAX_KEYFRAME_SCALE = 9;

  private static final int DEFAULT_TRACE_COUNT = 200;

  private enum Name {
    ALERT,
    PUBLISH,
    WATCH,
    PIN,
    TALK,
    PING,
    EMERGENCY,
    LISTEN,
    WALL,
    ORDER,
    ROLL_CALL,
    TRACE_ROUTES,
    MOVE,
    CRASH,
    PAUSE,
    FILL_DISK,
    FLIP_BIT,
    SIGN_IN,
    SIGN_OUT,
    MOVE_GUARDS,
    SET_SUSPENDED,
    PARTITION,
    CUT_LAN,
    JAM,
    CELL,
    RELAY,
    CLOCK
  }

  private final List<Device> devices;
  private final DeviceSelector selector;
  private final List<String> cellNames;
  private final List<String> lanNames;
  private final double scenarioDurationS;

  ActionParser(List<Device> devices, List<Cell> cells, List<Lan> lans, double scenarioDurationS) {
    this.devices = devices;
    this.selector = new DeviceSelector(devices);
    this.cellNames = cells.stream().map(Cell::name).toList();
    this.lanNames = lans.stream().map(Lan::name).toList();
    this.scenarioDurationS = scenarioDurationS;
  }

  Action parseAction(YamlMapping event) {
    double atS = event.getDouble("at_s", 0, scenarioDurationS);
    return switch (event.getEnum("action", Name.class)) {
      case ALERT ->
          new Action.Alert(
              atS,
              getDevices(event, CLIENTS),
              getText(event, "text", MAX_TEXT_BYTES),
              event.getInt("count", 1, MAX_ALERT_COUNT, 1),
              event.getDouble("interval_s", 0, MAX_TIME_S, 0),
              event.getDouble("spread_s", 0, MAX_TIME_S, 0),
              event.getBoolean("emergency", false));
      case ORDER ->
          new Action.Order(
              atS,
              getDevices(event, EnumSet.of(Role.SCREEN)),
              getText(event, "text", MAX_TEXT_BYTES),
              event.has("talkgroup") ? getOrderTalkgroup(event) : Talkgroups.ALL,
              event.getDouble("confirm_after_s", 0, MAX_TIME_S, 1),
              event.getDouble("confirm_spread_s", 0, MAX_TIME_S, 8),
              event.has("photo_bytes")
                  ? event.getInt("photo_bytes", MIN_PHOTO_BYTES, FootageService.MAX_PHOTO_BYTES)
                  : null);
      case ROLL_CALL -> new Action.RollCall(atS, getDevices(event, EnumSet.of(Role.SCREEN)));
      case TRACE_ROUTES ->
          new Action.TraceRoutes(
              atS,
              getDevices(event, ANY_ROLE),
              event.getInt("count", 1, DeviceIds.MAX_ID, DEFAULT_TRACE_COUNT));
      case PUBLISH ->
          new Action.Publish(
              atS, getDevices(event, CLIENTS), getDurationS(event), getKeyframeScale(event));
      case EMERGENCY ->
          new Action.Emergency(
              atS,
              getDevices(event, EnumSet.of(Role.GUARD)),
              getDurationS(event),
              event.getDouble("spread_s", 0, getDurationS(event), 0),
              getKeyframeScale(event));
      case LISTEN ->
          new Action.Listen(
              atS,
              getDevices(event, CLIENTS),
              getListenTalkgroup(event),
              getDurationS(event),
              event.getBoolean("enabled", true));
      case WALL ->
          new Action.Wall(atS, getDevices(event, EnumSet.of(Role.SCREEN)), getDurationS(event));
      case WATCH ->
          new Action.Watch(
              atS,
              getDevices(event, CLIENTS),
              getSource(event),
              getDurationS(event),
              event.getDouble("spread_s", 0, getDurationS(event), 0));
      case PIN ->
          new Action.Pin(
              atS,
              getDevices(event, EnumSet.of(Role.SCREEN)),
              getSource(event),
              getDurationS(event));
      case TALK ->
          new Action.Talk(
              atS,
              getDevices(event, CLIENTS),
              getText(event, "talkgroup", Member.MAX_TALKGROUP_BYTES),
              getDurationS(event),
              event.getBoolean("emergency", false));
      case PING -> parsePing(atS, event);
      case MOVE -> parseMove(atS, event);
      case CRASH ->
          new Action.Crash(
              atS,
              getDevices(event, ANY_ROLE),
              event.has("down_s") ? event.getDouble("down_s", 0, MAX_TIME_S) : null,
              event.has("disk") ? event.getEnum("disk", Disk.class) : Disk.KEEP);
      case PAUSE -> new Action.Pause(atS, getDevices(event, ANY_ROLE), getDurationS(event));
      case FILL_DISK -> new Action.FillDisk(atS, getDevices(event, ANY_ROLE), getDurationS(event));
      case FLIP_BIT ->
          new Action.FlipBit(
              atS, getDevices(event, ANY_ROLE), event.getEnum("files", FileKind.class));
      case SIGN_IN ->
          new Action.SignIn(
              atS,
              getDevices(event, CLIENTS),
              getText(event, "staff_id", Person.MAX_STAFF_ID_BYTES));
      case SIGN_OUT -> new Action.SignOut(atS, getDevices(event, CLIENTS));
      case MOVE_GUARDS ->
          new Action.MoveGuards(
              atS,
              getDevices(event, EnumSet.of(Role.SCREEN)),
              selector.selectDevices(event, "guards", EnumSet.of(Role.GUARD)),
              getText(event, "zone", Member.MAX_TALKGROUP_BYTES));
      case SET_SUSPENDED ->
          new Action.SetSuspended(
              atS,
              getDevices(event, EnumSet.of(Role.SCREEN)),
              selector.selectDevice(event, "guard", EnumSet.of(Role.GUARD)).id(),
              event.getBoolean("suspended", true));
      case PARTITION ->
          new Action.Partition(
              atS,
              getDevices(event, ANY_ROLE),
              getDurationS(event),
              event.getBoolean("one_way", false));
      case CUT_LAN -> parseLanCut(atS, event);
      case JAM ->
          new Action.Jam(
              atS,
              VenueFiles.getCoordinate(event, "x_m"),
              VenueFiles.getCoordinate(event, "y_m"),
              event.getDouble("radius_m", 0, VenueFiles.MAX_COORDINATE_M),
              event.getDouble("share", 0, 1),
              getDurationS(event));
      case CELL -> parseCellChange(atS, event);
      case RELAY ->
          new Action.Relay(
              atS, getDevices(event, EnumSet.of(Role.RELAY)), event.getDouble("kbps", 0, 1e8));
      case CLOCK ->
          new Action.Clock(atS, getDevices(event, ANY_ROLE), event.getDouble("step_s", -1e9, 1e9));
    };
  }

  /** Returns the two coordinates of a point or vector. */
  static List<Double> getPair(YamlMapping fields, String key) {
    try {
      List<Double> pair = fields.getStrings(key).stream().map(Double::valueOf).toList();
      if (pair.size() == 2
          && pair.stream().allMatch(value -> Math.abs(value) <= VenueFiles.MAX_COORDINATE_M)) {
        return pair;
      }
    } catch (NumberFormatException e) {
      // The error below describes the expected form.
    }
    throw fields.createError(key, "expected two coordinates in metres, such as [10, -2.5]");
  }

  private String getOrderTalkgroup(YamlMapping event) {
    String talkgroup = event.getString("talkgroup");
    if (!talkgroup.equals(Talkgroups.ALL)
        && devices.stream().noneMatch(device -> device.talkgroups().contains(talkgroup))) {
      throw event.createValueError("talkgroup", "all, or a talkgroup of the scenario's devices");
    }
    return talkgroup;
  }

  /** The node would refuse a whole selection for one name that it does not know. */
  private String getListenTalkgroup(YamlMapping event) {
    String talkgroup = getText(event, "talkgroup", Member.MAX_TALKGROUP_BYTES);
    if (Talkgroups.isReserved(talkgroup)
        && devices.stream()
            .noneMatch(device -> Talkgroups.getEmergencyName(device.id()).equals(talkgroup))) {
      throw event.createValueError(
          "talkgroup", "a talkgroup, or emergency-ID with the ID of one of the scenario's devices");
    }
    return talkgroup;
  }

  private Action parsePing(double atS, YamlMapping event) {
    DeviceIds devices = getDevices(event, CLIENTS);
    DeviceIds targets = selector.selectDevices(event, "targets", CLIENTS);
    if (targets.ids().size() != devices.ids().size()) {
      throw event.createError(
          "targets",
          "expected one target for each of "
              + devices.ids().size()
              + " devices, found "
              + targets.ids().size());
    }
    return new Action.Ping(
        atS,
        devices,
        targets,
        event.getDouble("interval_s", 0.001, MAX_TIME_S),
        getDurationS(event));
  }

  private Action parseMove(double atS, YamlMapping event) {
    boolean isRelative = event.has("by_m");
    if (isRelative == event.has("toward_m")) {
      throw event.createError("action", "move needs either by_m, or toward_m with fraction");
    }
    return new Action.Move(
        atS,
        getDevices(event, ANY_ROLE),
        event.getDouble("duration_s", 0, MAX_TIME_S),
        isRelative ? getPair(event, "by_m") : null,
        isRelative ? null : getPair(event, "toward_m"),
        isRelative ? null : event.getDouble("fraction", -10, 10),
        event.getDouble("scatter_m", 0, VenueFiles.MAX_COORDINATE_M, 0));
  }

  private Action parseLanCut(double atS, YamlMapping event) {
    String name = event.getString("name");
    if (!lanNames.contains(name)) {
      throw event.createValueError("name", "one of the scenario's LANs " + lanNames);
    }
    return new Action.CutLan(atS, name, getDurationS(event));
  }

  private Action parseCellChange(double atS, YamlMapping event) {
    String name = event.getString("name");
    if (!cellNames.contains(name)) {
      throw event.createValueError("name", "one of the scenario's cells " + cellNames);
    }
    return new Action.Cell(atS, name, CellParameters.parseChanges(event));
  }

  private DeviceIds getDevices(YamlMapping event, Set<Role> roles) {
    DeviceIds devices = selector.selectDevices(event, "devices", roles);
    Set<Integer> seenIds = new HashSet<>();
    for (int id : devices) {
      if (!seenIds.add(id)) {
        throw event.createError("devices", "device " + id + " is listed twice");
      }
    }
    return devices;
  }

  private int getSource(YamlMapping event) {
    return selector.selectDevice(event, "source", CLIENTS).id();
  }

  private static double getKeyframeScale(YamlMapping event) {
    return event.getDouble("keyframe_scale", 0.01, MAX_KEYFRAME_SCALE, 1);
  }

  private static double getDurationS(YamlMapping event) {
    return event.getDouble("duration_s", 0.001, MAX_TIME_S);
  }

  private static String getText(YamlMapping event, String key, int maxBytes) {
    String text = event.getString(key);
    if (text.isEmpty() || text.getBytes(StandardCharsets.UTF_8).length > maxBytes) {
      throw event.createValueError(key, "1 to " + maxBytes + " bytes of text");
    }
    return text;
  }
}
