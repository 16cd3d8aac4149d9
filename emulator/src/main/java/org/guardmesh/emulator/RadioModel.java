package org.guardmesh.emulator;

/** The radios of a {@link Network} and the channel between them, on the network's clock. */
public interface RadioModel<P> {
  /** Creates a model that replaces the built-in one, to compare the two. */
  interface Factory<P> {
    /** {@code network} is still under construction: only its time and positions are readable. */
    RadioModel<P> create(Network<P> network, Receiver<P> receiver);
  }

  /** Queues a frame, or drops it if the queue is full. */
  void send(int sender, int destination, AccessCategory category, P payload, int sizeBytes);

  /** Returns the time of the next event, or {@link Network#NEVER}. */
  long getNextEventUs();

  void runNextEvent();

  void setPowered(int station, boolean isPowered);

  /**
   * Returns the queued frames that were sent with {@code category}, the one on the air included.
   */
  int getQueueLength(int station, AccessCategory category);

  /** Returns the cumulative time in which a radio sent or sensed mesh frames. */
  long getMeshBusyUs(int station);

  /** Returns {@link #getMeshBusyUs} with the foreign bursts included. */
  long getChannelBusyUs(int station);

  /** Returns a radio's cumulative time on air. */
  long getTransmitUs(int station);

  /** Returns a future time while a radio is in a frame exchange, which defers a foreign burst. */
  long getExchangeEndUs(int station);

  /** Makes a radio sense a foreign burst from now until {@code endUs}. */
  void addForeignBurst(int station, long endUs);

  /** See {@link Network#setAirFrameObserver}. Only the built-in model runs on several hosts. */
  default void setAirFrameObserver(AirFrameObserver observer) {
    throw new UnsupportedOperationException("this radio model does not report its frames");
  }

  /** See {@link Network#replayFrame}. */
  default void replayFrame(int sender, int rateMbps, int frameBits) {
    throw new UnsupportedOperationException("this radio model does not replay frames");
  }
}
