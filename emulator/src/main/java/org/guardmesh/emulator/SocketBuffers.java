package org.guardmesh.emulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Passes deliveries on to the driver, except that a paused station's wait until it resumes. */
final class SocketBuffers<P> implements Receiver<P> {
  private static final int CAPACITY = 256;

  private record Waiting<P>(LinkType linkType, int sender, P payload, int signalDbm) {}

  private final Receiver<P> driver;
  private final Reachability reachability;
  private final Map<Integer, List<Waiting<P>>> buffers = new HashMap<>();

  SocketBuffers(Receiver<P> driver, Reachability reachability) {
    this.driver = driver;
    this.reachability = reachability;
  }

  @Override
  public void onDelivery(LinkType linkType, int sender, P payload, Receptions receptions) {
    receptions.retainIf(
        (station, signalDbm) -> {
          PowerState state = reachability.getState(station);
          if (state == PowerState.PAUSED) {
            List<Waiting<P>> buffer = buffers.computeIfAbsent(station, unused -> new ArrayList<>());
            if (buffer.size() < CAPACITY) {
              buffer.add(new Waiting<>(linkType, sender, payload, signalDbm));
            }
          }
          return state == PowerState.RUNNING;
        });
    if (receptions.getCount() > 0) {
      driver.onDelivery(linkType, sender, payload, receptions);
    }
  }

  /** Empties the buffer of a station that is no longer paused, into the driver if it is running. */
  void release(int station) {
    List<Waiting<P>> buffer = buffers.remove(station);
    if (buffer != null) {
      for (Waiting<P> entry : buffer) {
        onDelivery(
            entry.linkType(),
            entry.sender(),
            entry.payload(),
            Receptions.of(station, entry.signalDbm()));
      }
    }
  }
}
