package org.guardmesh.core.service.video;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.Transport;
import org.guardmesh.core.transport.message.Announcement;
import org.jspecify.annotations.Nullable;

/** One camera of this device: checks its client's frames, and answers viewers and command. */
final class Camera {
  private final NodeContext context;
  private final Transport transport;
  private final FeedDirectory directory;
  private final Router router;
  private final Keyring keyring;
  private final int source;
  private final BooleanSupplier hasEmergency;
  private final Encoder encoder;
  private @Nullable Publisher publisher;

  Camera(
      NodeContext context,
      Transport transport,
      FeedDirectory directory,
      RoutingService routing,
      Keyring keyring,
      int source,
      BooleanSupplier hasEmergency,
      Encoder encoder) {
    this.context = context;
    this.transport = transport;
    this.directory = directory;
    router = routing.getRouter();
    this.keyring = keyring;
    this.source = source;
    this.hasEmergency = hasEmergency;
    this.encoder = encoder;
  }

  /** Makes this the camera that command demands, pins and asks to resend. */
  void registerCommandMessages(RoutingService routing) {
    router.register(
        ResendRequest.TYPE,
        (origin, request, hopCount) -> {
          if (keyring.isCommand(origin)) {
            for (int mask = request.mask(); mask != 0; mask &= mask - 1) {
              resend(request.firstSequence() + Integer.numberOfTrailingZeros(mask));
            }
          }
        });
    router.register(Demand.TYPE, (origin, demand, hopCount) -> onDemand(origin, demand));
    routing
        .getFlooder()
        .register(
            PinRequest.TYPE,
            (origin, request, sender, senderCost, isFirstCopy) -> {
              if (isFirstCopy && request.source() == context.getDeviceId()) {
                onDemand(origin, new Demand(request.isPushed(), true));
              }
            });
  }

  boolean isOn() {
    return publisher != null;
  }

  /** Turns the camera on, and returns its new stream. */
  Stream start(String codec) throws RefusedException {
    Announcement.checkLabel("codec", codec);
    stop();
    publisher =
        new Publisher(
            context,
            transport,
            directory,
            FeedId.getCameraNumber(source),
            codec,
            hasEmergency,
            encoder);
    return publisher.getStream();
  }

  void stop() {
    if (publisher != null) {
      publisher.stop();
    }
    publisher = null;
  }

  /** If {@link Publisher#needsNewStream}, first passes a new stream to {@code streamListener}. */
  void publish(VideoFrame frame, Consumer<Stream> streamListener) throws RefusedException {
    if (publisher != null && publisher.needsNewStream(frame)) {
      streamListener.accept(start(publisher.getStream().getState().getLabel()));
    }
    if (publisher == null) {
      throw new RefusedException(
          "not_publishing", "frame " + frame.number() + " arrived while the camera is off");
    }
    if (frame.payload().length > FrameChunks.MAX_FRAME_BYTES) {

      throw new RefusedException(
          "too_large",
          "frame has "
              + frame.payload().length
              + " bytes; the limit is "
              + VideoFrame.MAX_PAYLOAD_BYTES);
    }
    if (frame.layer() < 0 || frame.layer() > (frame.isKeyframe() ? 0 : VideoFrame.MAX_LAYER)) {
      throw new RefusedException(
          "invalid",
          "layer is "
              + frame.layer()
              + "; it must be 0 to "
              + VideoFrame.MAX_LAYER
              + ", and 0 for a keyframe");
    }
    if (frame.reference() < VideoFrame.NO_REFERENCE || frame.reference() >= frame.number()) {
      throw new RefusedException(
          "invalid",
          "reference " + frame.reference() + " does not precede frame number " + frame.number());
    }
    transport.checkCaptureTime(frame.captureTimeUs());
    publisher.publish(frame);
  }

  void publishPreview(Preview preview) throws RefusedException {
    if (preview.payload().length > PreviewPublisher.MAX_PAYLOAD_BYTES) {
      throw new RefusedException(
          "too_large",
          "preview has "
              + preview.payload().length
              + " bytes; the limit is "
              + Preview.MAX_PAYLOAD_BYTES);
    }
    if (preview.number() < 0) {
      throw new RefusedException("invalid", "preview number " + preview.number() + " is negative");
    }
    transport.checkCaptureTime(preview.captureTimeUs());
    if (publisher != null) {
      publisher.publishPreview(preview);
    }
  }

  void onOversizedFrame() {
    if (publisher != null) {
      publisher.onOversizedFrame(VideoFrame.MAX_PAYLOAD_BYTES);
    }
  }

  void resend(int sequence) {
    if (publisher != null) {
      publisher.resend(sequence);
    }
  }

  void onRequest(int origin, FeedRequest request) {
    if (!keyring.mayWatch(origin)) {
      return;
    }
    if (publisher != null) {
      publisher.setViewerLeft(request.isLeaving());
    }
    if (request.isLeaving()) {
      return;
    }
    Refusal refusal = getRefusal(origin);
    // A refused viewer's sporadic probes would make the feed's rank alternate.
    if (publisher != null
        && !(refusal == Refusal.NO_AIRTIME && (keyring.isCommand(origin) || request.isProbe()))) {
      publisher.onRequest(request, keyring.isCommand(origin));
    }
    // A viewer that probes a live feed may be following the stream from before a restart.
    boolean needsAnnouncement =
        request.needsAnnouncement() || (request.isProbe() && refusal == Refusal.NONE);
    Announcement announcement =
        publisher != null && needsAnnouncement ? publisher.createAnnouncement() : null;
    // A viewer that has had the feed learns of a lack of airtime from the announcements.
    boolean isAnnounced = refusal == Refusal.NO_AIRTIME && request.hasLostPicture();
    if ((refusal != Refusal.NONE && !isAnnounced) || announcement != null || request.isProbe()) {
      sendReply(origin, refusal, announcement);
    }
  }

  private void onDemand(int origin, Demand demand) {
    if (!keyring.isCommand(origin)) {
      return;
    }
    if (publisher != null && keyring.hasAuthority(origin)) {
      publisher.onDemand(demand);
    } else if (publisher != null && publisher.getStream().getFlowClass() != FlowClass.PINNED_BASE) {
      // An observer's demand neither makes nor ends a pin.
      publisher.onDemand(new Demand(demand.isPushed(), false));
    }
    Refusal refusal = demand.isPushed() ? getRefusal(origin) : Refusal.NONE;
    // The announcements tell command of a lack of airtime.
    if (refusal != Refusal.NONE && refusal != Refusal.NO_AIRTIME) {
      sendReply(origin, refusal, null);
    }
  }

  private Refusal getRefusal(int requester) {
    return publisher == null
        ? Refusal.NOT_PUBLISHING
        : publisher.getRefusal(keyring.isCommand(requester));
  }

  private void sendReply(int requester, Refusal refusal, @Nullable Announcement announcement) {
    router.send(requester, TrafficClass.VIDEO_SIGNAL, new FeedReply(source, refusal, announcement));
  }
}
