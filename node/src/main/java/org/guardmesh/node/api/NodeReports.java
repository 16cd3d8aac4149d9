package org.guardmesh.node.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.call.Call;
import org.guardmesh.core.service.footage.FootageService;
import org.guardmesh.core.service.footage.RecorderStatus;
import org.guardmesh.core.service.presence.DeviceHealth;
import org.guardmesh.core.service.presence.PresenceService;
import org.guardmesh.core.service.video.FeedId;
import org.guardmesh.node.net.Network;
import org.guardmesh.node.rtp.InputStatus;
import org.guardmesh.node.rtp.RtpGateway;
import org.jspecify.annotations.Nullable;

/** Read-only views of a running node, as the API returns them. */
public final class NodeReports {
  private final MeshNode mesh;
  private final Network network;
  private final RollCallStatus rollCallStatus;
  private final Sessions sessions;
  private final int deviceId;
  private final long startTimeUs;
  private Supplier<RecorderStatus.@Nullable State> recorderState = () -> null;
  private Supplier<List<String>> rtpErrors = List::of;
  private Supplier<List<InputStatus>> rtpInputs = List::of;

  public NodeReports(
      MeshNode mesh, Network network, RollCallStatus rollCallStatus, Sessions sessions) {
    this.mesh = mesh;
    this.network = network;
    this.rollCallStatus = rollCallStatus;
    this.sessions = sessions;
    deviceId = mesh.getContext().getDeviceId();
    startTimeUs = network.getTimeUs();
  }

  RollCallStatus getRollCallStatus() {
    return rollCallStatus;
  }

  /** Sets the source of the recorder's state, which is null on a node that does not record. */
  public void setRecorderState(Supplier<RecorderStatus.@Nullable State> source) {
    recorderState = source;
  }

  /** Sets the source of the RTP sockets' errors and of the RTP inputs' status. */
  public void setRtpGateway(RtpGateway gateway) {
    rtpErrors = gateway::listBindErrors;
    rtpInputs = gateway::listInputs;
  }

  Map<String, ?> getClock() {
    return Json.createObject(
        "time_us", network.getTimeUs(), "wall_time_ms", network.getWallTimeMs());
  }

  Map<String, @Nullable Object> getStatus() {
    Long syncAgeUs = mesh.getAlerts().getSyncAgeUs();
    Map<String, @Nullable Object> status =
        RosterJson.formatDevice(
            mesh.getKeyring().getDirectory(),
            Objects.requireNonNull(getRoster().findMember(deviceId)));
    status.putAll(
        Json.createObject(
            "talkgroups",
            mesh.getVoice().getTalkgroups(),
            "default_talkgroups",
            sessions.getTalkgroups().getDefaults(),
            "venue",
            getRoster().getVenueId(),
            "roster_version",
            getRoster().getVersion(),
            "roster_digest",
            getRoster().getDigest(),
            "key_epoch",
            getRoster().getEpoch(),
            "active_key_epoch",
            mesh.getKeyring().getSendEpoch(),
            "revoked",
            getRoster().isRevoked(deviceId),
            "awaiting_key",
            mesh.getKeyring().isAwaitingKey(),
            "awaiting_assignments",
            mesh.getKeyring().getDirectory().isAudienceUnknown(),
            "second_history",
            getRoster().isSecondHistory(),
            "version",
            RollCallStatus.VERSION,
            "uptime_ms",
            (network.getTimeUs() - startTimeUs) / 1_000,
            "neighbor_count",
            mesh.getLink().getNeighbors().stream().filter(Neighbor::isVerified).count(),
            "command_reachable",
            mesh.isCommandReachable(),
            "mesh_path",
            mesh.getCommandGradient().hasMeshPath(),
            "utilization",
            mesh.getLink().getLoadMonitor().getUtilization(),
            "busy_share",
            mesh.getLink().getLoadMonitor().getBusyShare(),
            "alerts_current",
            mesh.getAlerts().isCurrent(),
            "alerts_sync_age_ms",
            syncAgeUs == null ? null : syncAgeUs / 1_000,
            "guard_silence_ms",
            findGuardSilenceMs(),
            "private_call",
            formatCall(mesh.getCalls().getLastCall()),
            "position",
            AlertJson.formatPosition(mesh.getPresence().findOwnPosition()),
            "publishing",
            sessions.isPublishing(),
            "recorder",
            recorderState.get(),
            "disk_error",
            rollCallStatus.getDiskError(),
            "rtp_errors",
            rtpErrors.get(),
            "rtp_inputs",
            rtpInputs.get().stream().map(NodeReports::formatRtpInput).toList(),
            "radio_signals",
            getRadioSignals(),
            "interfaces",
            network.getInterfaceStates().stream().map(NodeReports::formatInterface).toList()));
    return status;
  }

  /** Returns, on a screen, the age of the newest datagram or roll call report of any guard. */
  private @Nullable Long findGuardSilenceMs() {
    if (!hasRole(deviceId, Role.SCREEN)) {
      return null;
    }
    long nowUs = network.getTimeUs();
    OptionalLong silenceMs =
        LongStream.concat(
                mesh.getLink().getNeighbors().stream()
                    .filter(neighbor -> neighbor.getCost() != Neighbor.UNUSABLE_COST)
                    .filter(neighbor -> hasRole(neighbor.getId(), Role.GUARD))
                    .mapToLong(neighbor -> (nowUs - neighbor.getLastHeardUs()) / 1_000),
                mesh.getPresence().getContacts().stream()
                    .filter(contact -> hasRole(contact.deviceId(), Role.GUARD))
                    .mapToLong(PresenceService.Contact::silenceMs))
            .min();
    return silenceMs.isPresent() ? silenceMs.getAsLong() : null;
  }

  private boolean hasRole(int memberId, Role role) {
    Member member = getRoster().findMember(memberId);
    return member != null && member.role() == role;
  }

  private @Nullable Map<String, ?> formatCall(@Nullable Call call) {
    return call == null
        ? null
        : Json.createObject(
            "id", Long.toHexString(call.getId()),
            "state", call.getState(),
            "peer", RosterJson.formatHolder(call.getPeerId(), call.getPeer()),
            "peer_silence_ms", (network.getTimeUs() - call.getHeardUs()) / 1_000,
            "peer_page_open", call.isPeerPageOpen());
  }

  private Map<String, ?> getRadioSignals() {
    int queueLength =
        Arrays.stream(AccessClass.values()).mapToInt(network::getRadioQueueLength).sum();
    int signalDbm = network.getLastSignalDbm();
    long busyUs = network.getRadioBusyUs();
    return Json.createObject(
        "queue_length", queueLength < 0 ? null : queueLength,
        "signal_dbm", signalDbm == Network.SIGNAL_UNAVAILABLE ? null : signalDbm,
        "busy_us", busyUs == Network.UNAVAILABLE ? null : busyUs);
  }

  /** Returns the faults of the device itself. Being out of contact is not one. */
  List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    if (rollCallStatus.getDiskError() != null) {
      problems.add("disk_error");
    }
    if (recorderState.get() != null && recorderState.get() != RecorderStatus.State.RECORDING) {
      problems.add("not_recording");
    }
    if (network.getInterfaceStates().stream().allMatch(state -> state.address() == null)) {
      problems.add("interfaces_down");
    }
    if (network.getInterfaceStates().stream().anyMatch(state -> !state.bindErrors().isEmpty())) {
      problems.add("address_unbound");
    }
    if (getRoster().isRevoked(deviceId)) {
      problems.add("revoked");
    }
    if (mesh.getKeyring().isAwaitingKey()) {
      problems.add("awaiting_key");
    }
    if (mesh.getKeyring().getDirectory().isAudienceUnknown()) {
      problems.add("awaiting_assignments");
    }
    if (getRoster().isSecondHistory()) {
      problems.add("second_history");
    }
    return problems;
  }

  /** Returns what roll call reports of this node, whose footage store has {@code footage}. */
  public DeviceHealth.Details getHealthDetails(FootageService.Status footage) {
    return new DeviceHealth.Details(
        getRoster().getVersion(),
        (int) Math.ceil(footage.byteCount() / (double) (1 << 20)),
        !listProblems().isEmpty());
  }

  Map<String, Long> getCounters() {
    return mesh.getContext().exportCounters();
  }

  Map<String, ?> describeRoster() {
    return RosterJson.formatRoster(mesh.getKeyring().getDirectory(), deviceId);
  }

  Map<String, ?> describeContacts() {
    return formatList(
        "contacts",
        mesh.getPresence().getContacts(),
        contact ->
            RosterJson.formatContact(
                contact, isOnLan(contact.deviceId()), network.getWallTimeMs()));
  }

  private boolean isOnLan(int contactId) {
    Neighbor neighbor = mesh.getLink().findNeighbor(Medium.LAN, contactId);
    return neighbor != null && neighbor.getCost() != Neighbor.UNUSABLE_COST;
  }

  Map<String, ?> describeNeighbors() {
    return formatList(
        "neighbors",
        mesh.getLink().getNeighbors().stream()
            .sorted(Comparator.comparingInt(Neighbor::getId))
            .toList(),
        neighbor ->
            Json.createObject(
                "id", neighbor.getId(),
                "medium", neighbor.getMedium(),
                "verified", neighbor.isVerified(),
                "cost", neighbor.getCost(),
                "inbound_delivery", neighbor.getInboundDelivery(),
                "outbound_delivery", neighbor.getOutboundDelivery(),
                "utilization", neighbor.getUtilization(),
                "silence_ms", (network.getTimeUs() - neighbor.getLastHeardUs()) / 1_000));
  }

  Map<String, ?> describeRoutes() {
    return formatList(
        "routes",
        mesh.getRouting().listRoutes(),
        route ->
            Json.createObject(
                "destination", route.destination(),
                "next_hop", route.nextHop().getId(),
                "hop_count", route.hopCount(),
                "cost", route.cost()));
  }

  Map<String, ?> describeFeeds() {
    List<?> feeds =
        mesh.getVideo().getFeeds().stream()
            .filter(feed -> !FeedId.isFixedCamera(feed.source()))
            .map(
                feed ->
                    Json.createObject(
                        "source", feed.source(),
                        "stream_id", feed.streamId(),
                        "codec", feed.codec(),
                        "pinned", feed.isPinned(),
                        "forwarding", feed.isForwarding()))
            .toList();
    return Json.createObject("feeds", feeds, "pinned_sources", mesh.getVideo().getPinnedSources());
  }

  Map<String, ?> describeCameras() {
    return formatList(
        "cameras",
        mesh.getVideo().getFixedCameras().listCameras(),
        camera ->
            Json.createObject(
                "source", camera.source(),
                "device", FeedId.getDeviceId(camera.source()),
                "number", FeedId.getCameraNumber(camera.source()),
                "name", camera.name(),
                "error", camera.error()));
  }

  private Roster getRoster() {
    return mesh.getKeyring().getRoster();
  }

  private static <T> Map<String, ?> formatList(
      String name, List<T> items, Function<T, Object> formatter) {
    return Json.createObject(name, items.stream().map(formatter).toList());
  }

  private static Map<String, ?> formatRtpInput(InputStatus input) {
    return Json.createObject(
        "setting", input.setting(),
        "frames", input.frameCount(),
        "frame_age_ms", input.frameAgeMs(),
        "receive_buffer_bytes", input.receiveBufferBytes(),
        "discards", input.discards().stream().map(NodeReports::formatDiscard).toList());
  }

  private static Map<String, ?> formatDiscard(InputStatus.Discard discard) {
    return Json.createObject(
        "counter", discard.counter(),
        "count", discard.count(),
        "age_ms", discard.ageMs(),
        "detail", discard.detail());
  }

  private static Map<String, ?> formatInterface(Network.InterfaceState state) {
    return Json.createObject(
        "medium",
        state.medium(),
        "name",
        state.name(),
        "up",
        state.address() != null,
        "address",
        state.address(),
        "bind_errors",
        state.bindErrors());
  }
}
