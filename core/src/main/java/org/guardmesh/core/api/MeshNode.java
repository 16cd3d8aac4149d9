package org.guardmesh.core.api;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.PingApi;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.uplink.UplinkService;
import org.guardmesh.core.service.alert.facade.AlertService;
import org.guardmesh.core.service.call.CallService;
import org.guardmesh.core.service.footage.FootageService;
import org.guardmesh.core.service.footage.FootageStorage;
import org.guardmesh.core.service.location.LocationService;
import org.guardmesh.core.service.photo.OrderPhotoService;
import org.guardmesh.core.service.presence.PresenceService;
import org.guardmesh.core.service.privacy.PrivacyService;
import org.guardmesh.core.service.revocation.SecurityService;
import org.guardmesh.core.service.staff.StaffService;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.voice.VoiceApi;

/** The guardmesh protocol: the composition of one device's services. */
public final class MeshNode implements Protocol {
  /** A poll that is this late follows a pause of the process or a suspend of the host. */
  private static final long MIN_PAUSE_US = 1_000_000;

  private final NodeContext context;
  private final Keyring keyring;
  private final LinkLayer link;
  private final RoutingService routing;
  private final RadioAirtime airtime;
  private final CommandGradient commandGradient;
  private final UplinkService uplink;
  private final SecurityService security;
  private final AlertService alerts;
  private final MediaService media;
  private final StaffService staff;
  private final PrivacyService privacy;
  private final PresenceService presence;
  private final CallService calls;
  private final OrderPhotoService orderPhotos;
  private final ClientListener listener;

  /** When the driver was asked to poll next. */
  private long pollDueUs = Timer.NEVER;

  /** Boots a node; see {@link Protocol.Factory#create}. */
  public MeshNode(
      NodeConfig config,
      Credentials credentials,
      Host host,
      Storage storage,
      ClientListener listener,
      byte[] entropy) {
    this(config, credentials, host, storage, List.of(storage), List.of(), listener, entropy);
  }

  /**
   * Boots a node that keeps its venue updates and assignments in each of {@code updateStorages}. It
   * also applies the venue updates in {@code updateArchives}, which it only reads.
   */
  public MeshNode(
      NodeConfig config,
      Credentials credentials,
      Host host,
      Storage storage,
      List<Storage> updateStorages,
      List<? extends Storage> updateArchives,
      ClientListener listener,
      byte[] entropy) {
    this.listener = listener;
    context = new NodeContext(config, host, entropy);
    keyring = new Keyring(credentials);
    keyring.setSignatureListener(host::onSignatureOperation);
    link = new LinkLayer(context, keyring);
    routing = new RoutingService(context, link, listener);
    airtime = new RadioAirtime(context, link);
    commandGradient = new CommandGradient(context, link, airtime);
    routing.getRouter().setScreenGradient(commandGradient::rankNextHops);
    uplink = new UplinkService(context, link, commandGradient);
    security = new SecurityService(context, link, keyring, updateStorages, updateArchives);
    staff =
        new StaffService(
            context,
            link,
            routing,
            security,
            updateStorages,
            listener,
            listener::onAlertsAvailable);
    alerts =
        new AlertService(
            context,
            link,
            routing,
            commandGradient,
            this::isCommandReachable,
            keyring,
            storage,
            listener);
    alerts.setCongestionListener(airtime::onSignal);
    orderPhotos =
        new OrderPhotoService(
            context,
            link,
            airtime,
            routing::isBackbone,
            keyring.getDirectory(),
            alerts.getUrgentAlerts(),
            storage);
    alerts.setPhotoCheck(orderPhotos::checkNewOrder);
    privacy = new PrivacyService(context, routing, keyring, listener, listener);
    media =
        new MediaService(
            context,
            link,
            airtime,
            routing,
            commandGradient,
            uplink,
            keyring,
            storage,
            alerts::hasOwnOpenEmergency,
            privacy.getVideo(),
            privacy.getVoice());
    privacy.attach(media.getVideo(), media.getVoice());
    calls = new CallService(context, routing.getRouter(), keyring.getDirectory());
    LocationService location = new LocationService(context, link);
    alerts.setDraftLocator(location::locateDraft);
    presence =
        new PresenceService(
            context,
            link,
            commandGradient,
            routing,
            media.getSites(),
            location,
            storage,
            alerts::hasOwnOpenEmergency);
  }

  /**
   * Opens the footage store, once for each boot. The caller connects it to the device's sessions.
   */
  public FootageService openFootage(FootageStorage storage, long capacityBytes) throws IOException {
    FootageService footage =
        new FootageService(
            context,
            link,
            routing,
            keyring,
            storage,
            capacityBytes,
            alerts::hasOwnOpenEmergency,
            listener::onKeyframeRequest);
    orderPhotos.setFootage(footage);
    return footage;
  }

  @Override
  public void onDatagram(Medium medium, long address, Datagram datagram, int signalDbm) {
    link.onDatagram(medium, address, datagram, signalDbm);
  }

  @Override
  public long poll() {
    long nowUs = context.getNowUs();
    link.getLoadMonitor().onPoll(context.getTimers().getNextDeadlineUs(), nowUs);
    if (nowUs - MIN_PAUSE_US >= pollDueUs) {
      alerts.onResumed();
    }
    context.getTimers().runDueTimers(nowUs);
    orderPhotos.followOpenOrders();
    link.flush();
    long deadlineUs = context.getTimers().getNextDeadlineUs();
    pollDueUs = Math.max(nowUs, deadlineUs);
    return deadlineUs;
  }

  @Override
  public boolean isBooting() {
    return staff.isBooting();
  }

  @Override
  public boolean isSuspended() {
    return keyring.getDirectory().isSuspended(context.getDeviceId());
  }

  @Override
  public AlertService getAlerts() {
    return alerts;
  }

  @Override
  public VideoApi getVideo() {
    return privacy.getVideo();
  }

  @Override
  public VoiceApi getVoice() {
    return privacy.getVoice();
  }

  @Override
  public PingApi getPing() {
    return routing.getPing();
  }

  @Override
  public Map<String, Long> getCounters() {
    return context.exportCounters();
  }

  @Override
  public NodeContext getContext() {
    return context;
  }

  public Keyring getKeyring() {
    return keyring;
  }

  public LinkLayer getLink() {
    return link;
  }

  public RoutingService getRouting() {
    return routing;
  }

  public RadioAirtime getAirtime() {
    return airtime;
  }

  public CommandGradient getCommandGradient() {
    return commandGradient;
  }

  /** Returns whether this node is command, or has a path to a screen. */
  public boolean isCommandReachable() {
    return commandGradient.isCommand()
        || commandGradient.getNextHop() != null
        || uplink.reachesMeshBridge();
  }

  public SecurityService getSecurity() {
    return security;
  }

  public StaffService getStaff() {
    return staff;
  }

  public OrderPhotoService getOrderPhotos() {
    return orderPhotos;
  }

  public CallService getCalls() {
    return calls;
  }

  public PresenceService getPresence() {
    return presence;
  }
}
