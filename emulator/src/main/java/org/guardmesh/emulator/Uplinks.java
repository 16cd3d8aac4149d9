package org.guardmesh.emulator;

import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The paths between guards and relays: a cell's shared queues, NAT, and each relay's own cap. */
final class Uplinks<P> {
  private static final long NAT_TIMEOUT_US = 30_000_000;
  private static final double RELAY_BUFFER_MS = 1000;

  /** The limits within which an uplink counts as a link for the connected components. */
  private static final double MIN_USABLE_KBPS = 256;

  private static final double MAX_USABLE_LOSS = 0.5;

  private static final class CellState {
    Cell cell;
    final RateLimitedQueue up;
    final RateLimitedQueue down;

    CellState(Scheduler scheduler, Cell cell) {
      this.cell = cell;
      up = new RateLimitedQueue(scheduler, cell.upKbps(), cell.bufferMs());
      down = new RateLimitedQueue(scheduler, cell.downKbps(), cell.bufferMs());
    }
  }

  /** {@code natExpiryUs} is indexed by guard. */
  private record Relay(RateLimitedQueue inbound, RateLimitedQueue outbound, long[] natExpiryUs) {}

  private final Station[] stations;
  private final DeadZone[] deadZones;
  private final Scheduler scheduler;
  private final Mobility mobility;
  private final Reachability reachability;
  private final SplittableRandom random;
  private final Receiver<P> receiver;
  private final CellState[] cells;
  private final Map<Integer, Relay> relays = new TreeMap<>();

  Uplinks(
      Venue venue,
      Scheduler scheduler,
      Mobility mobility,
      Reachability reachability,
      SplittableRandom random,
      Receiver<P> receiver) {
    stations = venue.stations().toArray(Station[]::new);
    deadZones = venue.deadZones().toArray(DeadZone[]::new);
    this.scheduler = scheduler;
    this.mobility = mobility;
    this.reachability = reachability;
    this.random = random;
    this.receiver = receiver;
    cells =
        venue.cells().stream()
            .map(cell -> new CellState(scheduler, cell))
            .toArray(CellState[]::new);
    for (int station = 0; station < venue.stations().size(); station++) {
      if (venue.stations().get(station).kind() == Station.Kind.RELAY) {
        long[] natExpiryUs = new long[venue.stations().size()];
        Arrays.fill(natExpiryUs, Long.MIN_VALUE);
        relays.put(station, new Relay(createRelayQueue(), createRelayQueue(), natExpiryUs));
      }
    }
  }

  Cell getCell(String name) {
    return findCell(name).cell;
  }

  void setCell(Cell cell) {
    CellState state = findCell(cell.name());
    state.cell = cell;
    state.up.setLimits(cell.upKbps(), cell.bufferMs());
    state.down.setLimits(cell.downKbps(), cell.bufferMs());
  }

  void setRelayKbps(int station, double kbps) {
    Relay relay = relays.get(station);
    if (relay == null) {
      throw new IllegalArgumentException("station " + station + " is not a relay");
    }
    relay.inbound().setLimits(kbps, RELAY_BUFFER_MS);
    relay.outbound().setLimits(kbps, RELAY_BUFFER_MS);
  }

  boolean isAttached(int station) {
    return stations[station].kind() == Station.Kind.RELAY || findAttachedCell(station) != null;
  }

  /** Returns the relays whose cap leaves a usable uplink. */
  int[] findUsableRelays() {
    return relays.entrySet().stream()
        .filter(entry -> entry.getValue().inbound().getKbps() >= MIN_USABLE_KBPS)
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }

  boolean hasUsableCell(int station) {
    CellState state = findAttachedCell(station);
    return state != null
        && Math.min(state.cell.upKbps(), state.cell.downKbps()) >= MIN_USABLE_KBPS
        && state.cell.loss() < MAX_USABLE_LOSS;
  }

  void send(int sender, int destination, P payload, int sizeBytes) {
    if (destination == Network.BROADCAST || reachability.isCut(sender, destination)) {
      return;
    }
    Relay source = relays.get(sender);
    Relay target = relays.get(destination);
    if (source != null) {
      source
          .outbound()
          .offer(sizeBytes, () -> sendDown(source, sender, destination, payload, sizeBytes));
    } else if (target != null) {
      sendUp(target, sender, destination, payload, sizeBytes);
    }
  }

  private void sendUp(Relay target, int guard, int relay, P payload, int sizeBytes) {
    CellState state = findAttachedCell(guard);
    if (state != null) {
      Runnable arrival =
          () -> {
            target.natExpiryUs()[guard] = scheduler.getTimeUs() + NAT_TIMEOUT_US;
            target.inbound().offer(sizeBytes, () -> deliver(guard, relay, payload));
          };
      state.up.offer(sizeBytes, () -> propagate(state.cell, arrival));
    }
  }

  private void sendDown(Relay source, int relay, int guard, P payload, int sizeBytes) {
    CellState state = findAttachedCell(guard);
    if (state != null && scheduler.getTimeUs() <= source.natExpiryUs()[guard]) {
      state.down.offer(
          sizeBytes, () -> propagate(state.cell, () -> deliver(relay, guard, payload)));
    }
  }

  private void propagate(Cell cell, Runnable arrival) {
    if (random.nextDouble() >= cell.loss()) {
      double delayMs = cell.delayMs() + cell.jitterMs() * random.nextDouble();
      scheduler.schedule(scheduler.getTimeUs() + Math.round(delayMs * 1000), arrival);
    }
  }

  private void deliver(int sender, int destination, P payload) {
    if (reachability.canDeliver(sender, destination) && isAttached(destination)) {
      receiver.onDelivery(
          LinkType.UPLINK, sender, payload, Receptions.of(destination, Receptions.NO_SIGNAL));
    }
  }

  private @Nullable CellState findAttachedCell(int station) {
    if (cells.length == 0 || stations[station].kind() != Station.Kind.GUARD) {
      return null;
    }
    mobility.advanceTo(scheduler.getTimeUs());
    double x = mobility.xM[station];
    double y = mobility.yM[station];
    for (DeadZone zone : deadZones) {
      if (zone.contains(x, y)) {
        return null;
      }
    }
    CellState nearest = null;
    double nearestSquareM = Double.POSITIVE_INFINITY;
    for (CellState state : cells) {
      Cell cell = state.cell;
      double squareM = (cell.xM() - x) * (cell.xM() - x) + (cell.yM() - y) * (cell.yM() - y);
      if (squareM <= cell.radiusM() * cell.radiusM() && squareM < nearestSquareM) {
        nearest = state;
        nearestSquareM = squareM;
      }
    }
    return nearest;
  }

  private CellState findCell(String name) {
    return Arrays.stream(cells)
        .filter(state -> state.cell.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no cell is named " + name));
  }

  private RateLimitedQueue createRelayQueue() {
    return new RateLimitedQueue(scheduler, Double.POSITIVE_INFINITY, RELAY_BUFFER_MS);
  }
}
