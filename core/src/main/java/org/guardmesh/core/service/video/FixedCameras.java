package org.guardmesh.core.service.video;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.message.Announcement;

/** Lists fixed cameras on the LAN, and runs each of this screen's while viewers request it. */
final class FixedCameras implements FixedCameraApi {
  /** Viewers repeat their request, and screens their offers, at this interval. */
  static final long RENEWAL_INTERVAL_US = 3_000_000;

  /** Outlasts two lost renewals. */
  private static final long LIFETIME_US = 10_000_000;

  private static final class OwnCamera {
    final Camera camera;
    FixedCamera description;
    boolean isDemanded;
    long requestUs;

    OwnCamera(Camera camera, FixedCamera description) {
      this.camera = camera;
      this.description = description;
    }
  }

  private record RemoteCamera(FixedCamera description, long heardUs) {}

  private final NodeContext context;
  private final LinkLayer link;
  private final Keyring keyring;
  private final IntFunction<Camera> cameraFactory;
  private final Consumer<Stream> streamListener;
  private final VideoApi.Listener listener;
  private final Timer timer;
  private final TreeMap<Integer, OwnCamera> ownBySource = new TreeMap<>();
  private final Map<Integer, RemoteCamera> remoteBySource = new TreeMap<>();
  private String codec = "";
  private int lastRenewedSource;

  FixedCameras(
      NodeContext context,
      LinkLayer link,
      Keyring keyring,
      IntFunction<Camera> cameraFactory,
      Consumer<Stream> streamListener,
      VideoApi.Listener listener) {
    this.context = context;
    this.link = link;
    this.keyring = keyring;
    this.cameraFactory = cameraFactory;
    this.streamListener = streamListener;
    this.listener = listener;
    timer = context.createTimer(this::renewNextCamera);
    link.register(CameraOffer.TYPE, this::onOffer);
  }

  @Override
  public void setCameras(List<FixedCamera> cameras, String newCodec) throws RefusedException {
    Map<Integer, FixedCamera> camerasBySource = checkCameras(cameras, newCodec);
    for (int source : new ArrayList<>(ownBySource.keySet())) {
      if (!camerasBySource.containsKey(source) || !newCodec.equals(codec)) {
        Objects.requireNonNull(ownBySource.remove(source)).camera.stop();
      }
    }
    codec = newCodec;
    for (FixedCamera description : cameras) {
      OwnCamera own = ownBySource.get(description.source());
      if (own == null) {
        own = new OwnCamera(cameraFactory.apply(description.source()), description);
        ownBySource.put(description.source(), own);
      } else if (own.description.equals(description)) {
        continue;
      }
      own.description = description;
      sendOffer(description);
    }
    scheduleRenewal();
  }

  private Map<Integer, FixedCamera> checkCameras(List<FixedCamera> cameras, String newCodec)
      throws RefusedException {
    Map<Integer, FixedCamera> camerasBySource = new TreeMap<>();
    for (FixedCamera camera : cameras) {
      if (!keyring.hasAuthority(context.getDeviceId())) {
        throw new RefusedException("forbidden", "only a screen can publish fixed cameras");
      }
      Announcement.checkLabel("codec", newCodec);
      checkLength("name", camera.name(), 1, MAX_NAME_BYTES);
      checkLength("error", camera.error(), 0, MAX_ERROR_BYTES);
      if (camerasBySource.put(camera.source(), camera) != null) {
        throw new RefusedException(
            "invalid", "camera " + FeedId.getCameraNumber(camera.source()) + " is listed twice");
      }
    }
    return camerasBySource;
  }

  private static void checkLength(String field, String value, int minBytes, int maxBytes)
      throws RefusedException {
    int length = value.getBytes(StandardCharsets.UTF_8).length;
    if (length < minBytes || length > maxBytes) {
      throw new RefusedException(
          "invalid",
          field + " has " + length + " bytes; it must have " + minBytes + " to " + maxBytes);
    }
  }

  @Override
  public List<FixedCamera> listCameras() {
    remoteBySource.values().removeIf(remote -> context.getNowUs() - remote.heardUs() > LIFETIME_US);
    Map<Integer, FixedCamera> cameras = new TreeMap<>();
    remoteBySource.forEach((source, remote) -> cameras.put(source, remote.description()));
    ownBySource.forEach((source, own) -> cameras.put(source, own.description));
    return new ArrayList<>(cameras.values());
  }

  @Override
  public void publishFrame(int source, VideoFrame frame) throws RefusedException {
    OwnCamera own = ownBySource.get(source);
    if (own == null) {
      throw new RefusedException(
          "not_publishing", "this device has no camera " + FeedId.getCameraNumber(source));
    }
    if (own.isDemanded && !own.camera.isOn() && frame.isKeyframe()) {
      streamListener.accept(own.camera.start(codec));
    }
    if (own.camera.isOn()) {
      own.camera.publish(frame, streamListener);
    }
  }

  void onRequest(int origin, FeedRequest request) {
    OwnCamera own = ownBySource.get(request.source());
    if (own == null) {
      // A camera that is off answers that it is not publishing.
      cameraFactory.apply(request.source()).onRequest(origin, request);
      return;
    }
    if (keyring.mayWatch(origin) && !request.isLeaving()) {
      own.requestUs = context.getNowUs();
      setDemanded(own, true);
    }
    own.camera.onRequest(origin, request);
  }

  private void setDemanded(OwnCamera own, boolean isDemanded) {
    if (own.isDemanded != isDemanded) {
      own.isDemanded = isDemanded;
      listener.onCameraDemand(own.description.source(), isDemanded);
    }
  }

  /** Takes the cameras in turn, so that their offers do not leave in one burst. */
  private void renewNextCamera() {
    if (ownBySource.isEmpty()) {
      return;
    }
    Map.Entry<Integer, OwnCamera> next = ownBySource.higherEntry(lastRenewedSource);
    OwnCamera own = (next == null ? ownBySource.firstEntry() : next).getValue();
    lastRenewedSource = own.description.source();
    if (context.getNowUs() - own.requestUs > LIFETIME_US) {
      own.camera.stop();
      setDemanded(own, false);
    }
    sendOffer(own.description);
    scheduleRenewal();
  }

  private void scheduleRenewal() {
    if (!ownBySource.isEmpty()) {
      timer.scheduleNoLaterThan(context.getNowUs() + RENEWAL_INTERVAL_US / ownBySource.size());
    }
  }

  private void sendOffer(FixedCamera camera) {
    link.broadcast(
        Medium.LAN,
        TrafficClass.VIDEO_SIGNAL,
        new CameraOffer(FeedId.getCameraNumber(camera.source()), camera.name(), camera.error()),
        context.getNowUs() + RENEWAL_INTERVAL_US);
  }

  private void onOffer(Neighbor sender, CameraOffer offer) {
    if (keyring.hasAuthority(sender.getId()) && keyring.isCommand(context.getDeviceId())) {
      int source = FeedId.create(sender.getId(), offer.number());
      remoteBySource.put(
          source,
          new RemoteCamera(
              new FixedCamera(source, offer.name(), offer.error()), context.getNowUs()));
    }
  }
}
