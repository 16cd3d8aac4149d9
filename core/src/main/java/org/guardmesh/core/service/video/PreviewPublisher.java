package org.guardmesh.core.service.video;

import java.util.List;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.StreamWriter;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.wire.WireWriter;

/** Asks this device's camera for stills while a viewer's video is refused, and sends them. */
final class PreviewPublisher {
  /** The largest payload, after end-to-end encryption. */
  static final int MAX_PAYLOAD_BYTES = Preview.MAX_PAYLOAD_BYTES + 48;

  private final StreamWriter writer;
  private final Runnable cameraRequest;
  private long requestedUs = Timer.DISTANT_PAST_US;
  private boolean isRequested;
  private boolean isCommandBound;

  PreviewPublisher(StreamWriter writer, Runnable cameraRequest) {
    this.writer = writer;
    this.cameraRequest = cameraRequest;
  }

  /** Returns whether a viewer other than command subscribes. */
  boolean hasSubscribers() {
    return writer.getStream().hasChildren();
  }

  /** Asks for a still if one is due; {@code isCommandRefused} tells whether command needs it. */
  void update(boolean isCommandRefused, long nowUs) {
    isCommandBound = isCommandRefused;
    if ((isCommandRefused || hasSubscribers())
        && nowUs - requestedUs >= MediaProfile.PREVIEW.chunkIntervalUs()) {
      requestedUs = nowUs;
      isRequested = true;
      cameraRequest.run();
    }
  }

  /** Sends {@code preview}, unless it is unrequested or too old. */
  void publish(Preview preview, long nowUs) {
    if (isRequested && nowUs < preview.getDeadlineUs()) {
      isRequested = false;
      WireWriter chunk = new WireWriter();
      chunk.writeVarint(preview.number());
      chunk.writeBytes(preview.payload());
      writer.append(
          0,
          preview.captureTimeUs(),
          List.of(chunk.toByteArray()),
          false,
          isCommandBound,
          false,
          0);
    }
  }

  void stop() {
    writer.createAnnouncement(Announcement.Phase.ENDED, 0, 0);
  }
}
