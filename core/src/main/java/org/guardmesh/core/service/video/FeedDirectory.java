package org.guardmesh.core.service.video;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.transport.message.Announcement;
import org.jspecify.annotations.Nullable;

/** The video streams that this node knows. */
final class FeedDirectory {
  private final Set<Stream> streams = new LinkedHashSet<>();

  /** Adds a stream, and returns whether it is new. */
  boolean add(Stream stream) {
    return streams.add(stream);
  }

  void remove(Stream stream) {
    streams.remove(stream);
  }

  Collection<Stream> getStreams() {
    return streams;
  }

  /** Returns the source's live stream that showed life most recently, if any. */
  @Nullable Stream find(int source) {
    Stream latest = null;
    for (Stream stream : streams) {
      if (FeedId.fromStream(stream) == source
          && !stream.getState().isEnded()
          && (latest == null || stream.getState().getAliveUs() >= latest.getState().getAliveUs())) {
        latest = stream;
      }
    }
    return latest;
  }

  /**
   * Returns how many devices' own cameras other than {@code own} have started after {@code
   * sinceUs}.
   */
  int countStarting(Stream own, long sinceUs) {
    return (int)
        streams.stream()
            .filter(stream -> !FeedId.isFixedCamera(FeedId.fromStream(stream)))
            .filter(stream -> !stream.equals(own) && isStarting(stream, sinceUs))
            .count();
  }

  /** Returns whether data of a stream other than {@code own} arrives at this node. */
  boolean overhearsOther(Stream own, long nowUs) {
    return streams.stream()
        .anyMatch(
            stream -> !stream.equals(own) && stream.getChunks().getArrivals().isReceiving(nowUs));
  }

  static boolean isStarting(Stream stream, long sinceUs) {
    Announcement announcement = stream.getState().getAnnouncement();
    return announcement != null
        && announcement.isStarting()
        && stream.getState().getAnnouncedUs() > sinceUs;
  }
}
