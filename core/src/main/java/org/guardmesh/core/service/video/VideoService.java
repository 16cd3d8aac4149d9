package org.guardmesh.core.service.video;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.Transport;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.core.transport.site.CommandSites;
import org.guardmesh.core.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * The video API of one node: its camera, its viewers, and at a screen command's demand and pins.
 */
public final class VideoService implements VideoApi, Transport.Listener {
  private static final long SHARING_LIFETIME_US = 100_000;

  /** A fixed camera sends keyframes at its own interval, and no previews. */
  private static final Encoder IGNORED_REQUESTS = new Encoder(() -> {}, () -> {});

  private final NodeContext context;
  private final LinkLayer link;
  private final Router router;
  private final Transport transport;
  private final Keyring keyring;
  private final VideoApi.Listener listener;
  private final FeedDirectory directory = new FeedDirectory();
  private final Map<Integer, Viewer> viewers = new TreeMap<>();
  private final KeyframePrefetcher prefetcher;
  private final Camera camera;
  private final FixedCameras fixedCameras;
  private final FeedRequestHandler requests;
  private final @Nullable CommandPost commandPost;

  /**
   * Creates the service; {@code hasEmergency} tells whether this device's own emergency is open.
   */
  public VideoService(
      NodeContext context,
      LinkLayer link,
      RoutingService routing,
      CommandGradient gradient,
      CommandSites sites,
      Transport transport,
      Keyring keyring,
      Storage storage,
      BooleanSupplier hasEmergency,
      VideoApi.Listener listener) {
    this.context = context;
    this.link = link;
    this.transport = transport;
    this.keyring = keyring;
    this.listener = listener;
    router = routing.getRouter();
    camera =
        new Camera(
            context,
            transport,
            directory,
            routing,
            keyring,
            context.getDeviceId(),
            hasEmergency,
            new Encoder(listener::onKeyframeRequest, listener::onPreviewRequest));
    camera.registerCommandMessages(routing);
    fixedCameras =
        new FixedCameras(
            context,
            link,
            keyring,
            source ->
                new Camera(
                    context,
                    transport,
                    directory,
                    routing,
                    keyring,
                    source,
                    () -> false,
                    IGNORED_REQUESTS),
            this::onStreamUpdated,
            listener);
    requests = new FeedRequestHandler(context, routing, directory, keyring, this::onRequest);
    commandPost =
        context.getConfig().role() == Role.SCREEN
            ? new CommandPost(
                context,
                link,
                routing,
                gradient,
                keyring,
                storage,
                sites,
                directory,
                this::getWatchedSources)
            : null;
    link.register(FeedRequest.TYPE, this::onRequestOverheard);
    prefetcher = new KeyframePrefetcher(context, link, directory, viewers.values());
    link.register(
        FeedReply.TYPE,
        (sender, reply) -> {
          // A refusal of command's path says nothing about the tree, and the reverse.
          if (sender.getMedium() == getPeerMedium()) {
            onReply(reply);
          }
        });
    router.register(
        FeedReply.TYPE,
        (origin, reply, hopCount) -> {
          shareWithPeers(reply);
          onReply(reply);
        });
  }

  @Override
  public void startPublishing(String codec) throws RefusedException {
    onStreamUpdated(camera.start(codec));
  }

  @Override
  public void publishFrame(VideoFrame frame) throws RefusedException {
    camera.publish(frame, this::onStreamUpdated);
  }

  @Override
  public void publishPreview(Preview preview) throws RefusedException {
    camera.publishPreview(preview);
  }

  @Override
  public void reportOversizedFrame() {
    camera.onOversizedFrame();
  }

  @Override
  public void stopPublishing() {
    camera.stop();
  }

  @Override
  public void watch(int source) {
    unwatch(source);
    if (!keyring.mayWatch(context.getDeviceId())) {
      listener.onVideoRefused(source, Refusal.FORBIDDEN.getReason());
    } else if (viewers.size() >= Interest.MAX_COUNT) {
      listener.onVideoRefused(source, Refusal.TOO_MANY_WATCHES.getReason());
    } else {
      Viewer viewer =
          new Viewer(
              context, transport, directory, listener, this::sendRequest, link::isPassive, source);
      prefetcher.onWatch();
      viewers.put(source, viewer);
      Stream stream = directory.find(source);
      if (stream != null) {
        viewer.offer(stream);
      }
      if (commandPost != null) {
        commandPost.onInterestChanged();
      }
    }
  }

  @Override
  public void unwatch(int source) {
    Viewer viewer = viewers.remove(source);
    if (viewer != null) {
      viewer.close();
    }
  }

  @Override
  public void requestKeyframe(int source) {
    withViewer(source, Viewer::requestKeyframe);
  }

  @Override
  public void setPinned(int source, boolean isPinned, Storage.Completion completion)
      throws RefusedException {
    if (commandPost == null) {
      throw new RefusedException("forbidden", "only a screen can pin a feed");
    }
    commandPost.getPins().setPinned(source, isPinned, completion);
  }

  @Override
  public List<Integer> getPinnedSources() {
    return commandPost == null
        ? List.of()
        : Arrays.stream(commandPost.getPins().getSources()).boxed().collect(Collectors.toList());
  }

  @Override
  public List<Feed> getFeeds() {
    Map<Integer, Feed> feeds = new TreeMap<>();
    for (Stream stream : directory.getStreams()) {
      int source = FeedId.fromStream(stream);
      boolean isPinned =
          commandPost == null
              ? stream.getFlowClass() == FlowClass.PINNED_BASE
              : commandPost.getPins().contains(source);
      if (!stream.getState().isEnded()) {
        feeds.put(
            source,
            new Feed(
                source,
                stream.getId(),
                stream.getState().getLabel(),
                isPinned,
                stream.isForwarding()));
      }
    }
    return new ArrayList<>(feeds.values());
  }

  @Override
  public FixedCameraApi getFixedCameras() {
    return fixedCameras;
  }

  @Override
  public void onStreamUpdated(Stream stream) {
    if (directory.add(stream) && commandPost != null) {
      commandPost.onCameraStarted(FeedId.fromStream(stream));
    }
    withViewer(FeedId.fromStream(stream), viewer -> viewer.offer(stream));
  }

  @Override
  public void onStreamRemoved(Stream stream) {
    directory.remove(stream);
    withViewer(FeedId.fromStream(stream), viewer -> viewer.onStreamRemoved(stream));
  }

  private void withViewer(int source, Consumer<Viewer> action) {
    Viewer viewer = viewers.get(source);
    if (viewer != null) {
      action.accept(viewer);
    }
  }

  private int[] getWatchedSources() {
    return viewers.keySet().stream()
        .filter(source -> source >= 1 && source <= 0xffff)
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private void sendRequest(FeedRequest request) {
    context.getCounters(MediaCounter.class).increment(MediaCounter.MEDIA_QUERIES_SENT);
    shareWithPeers(request);
    requests.send(request);
  }

  private void onRequest(int origin, FeedRequest request) {
    if (FeedId.isFixedCamera(request.source())) {
      fixedCameras.onRequest(origin, request);
    } else {
      camera.onRequest(origin, request);
    }
  }

  private void onRequestOverheard(Neighbor sender, FeedRequest request) {
    requests.onOverheard(request);
    withViewer(request.source(), viewer -> viewer.onRequestOverheard(request));
    Stream stream =
        request.needsAnnouncement() && sender.getMedium() == Medium.RADIO
            ? directory.find(request.source())
            : null;
    if (stream != null) {
      stream.advertiseKeyframe(sender);
    }
  }

  private void onReply(FeedReply reply) {
    Announcement announcement = reply.announcement();
    if (announcement != null && FeedId.fromStream(announcement.stream()) == reply.source()) {
      transport.addAnnouncement(announcement);
    }
    withViewer(reply.source(), viewer -> viewer.onReply(reply.refusal()));
  }

  /** Returns the medium on which the viewers in this node's situation are. */
  private Medium getPeerMedium() {
    return commandPost == null ? Medium.RADIO : Medium.LAN;
  }

  private void shareWithPeers(Message message) {
    link.broadcast(
        getPeerMedium(),
        TrafficClass.VIDEO_SIGNAL,
        message,
        context.getNowUs() + SHARING_LIFETIME_US);
  }
}
