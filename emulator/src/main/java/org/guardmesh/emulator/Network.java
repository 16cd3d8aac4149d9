package org.guardmesh.emulator;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A venue's radio, LAN and uplinks as a deterministic discrete-event model with no I/O. It never
 * looks inside a payload, and the simulator and the real-time emulator drive it alike.
 *
 * <p>A driver calls {@link #advanceTo} before it sends or applies an action, and again no later
 * than {@link #getNextEventUs}. Stations are addressed by their index in {@link Venue#stations},
 * and start {@link PowerState#OFF}. Times are microseconds within 200 days of zero. Not
 * thread-safe.
 */
public final class Network<P> {
  /** The destination of a radio or LAN datagram for every station in range. */
  public static final int BROADCAST = -1;

  /** The result of {@link #getNextEventUs} when no event is pending. */
  public static final long NEVER = Long.MAX_VALUE;

  /** The value of an interface signal that the station cannot read. */
  public static final int UNAVAILABLE = -1;

  public static final int MAX_PAYLOAD_BYTES = 1472;
  public static final int MAX_STATIONS = 65_535;

  /** The interval for {@link #updatePositions}. Positions change at every tenth multiple of it. */
  public static final long UPDATE_PERIOD_US = Mobility.STEP_US / 10;

  /** About 0.3 ms of work, which covers 2,500 radios in two steps of the positions. */
  private static final int RADIOS_PER_UPDATE = 128;

  private final Venue venue;
  private final Scheduler scheduler;
  private final Reachability reachability;
  private final Mobility mobility;
  private final Topology topology;
  private final Channel channel;
  private final StationTables<P> stationTables;
  private final SocketBuffers<P> sockets;
  private final RadioModel<P> radio;
  private final IntToLongFunction busyTimeReader;
  private final Lan<P> lan;
  private final Uplinks<P> uplinks;
  private final AirtimeSampler airtime;
  private final SplittableRandom jamRandom;
  private TransmissionObserver<P> observer = (linkType, sender, payload, sizeBytes) -> {};

  public Network(Venue venue, long seed, long startUs, Receiver<P> receiver) {
    this(venue, seed, startUs, receiver, null);
  }

  /** Creates a network whose radio model comes from {@code radioFactory}, if that is present. */
  public Network(
      Venue venue,
      long seed,
      long startUs,
      Receiver<P> receiver,
      RadioModel.@Nullable Factory<P> radioFactory) {
    this(
        venue,
        seed,
        startUs,
        receiver,
        radioFactory,
        venue.radio() instanceof FieldParameters ? AccessMode.IBSS : AccessMode.EDCA);
  }

  /** Creates a network whose radios use {@code mode} in either profile, as a calibration needs. */
  Network(
      Venue venue,
      long seed,
      long startUs,
      Receiver<P> receiver,
      RadioModel.@Nullable Factory<P> radioFactory,
      AccessMode mode) {
    int count = venue.stations().size();
    if (count > MAX_STATIONS) {
      throw new IllegalArgumentException(count + " stations exceed the limit of " + MAX_STATIONS);
    }
    SplittableRandom random = new SplittableRandom(seed);
    this.venue = venue;
    scheduler = new Scheduler(startUs);
    reachability = new Reachability(count);
    mobility = new Mobility(venue, random.split(), startUs);
    long propagationSeed = random.nextLong();
    SplittableRandom radioRandom = random.split();
    Transceiver<P>[] transceivers = Transceiver.createArray(count, mode, startUs);
    if (venue.radio() instanceof FieldParameters field) {
      FieldPropagation propagation =
          new FieldPropagation(venue, field, mobility, propagationSeed, startUs);
      channel = new FieldChannel(field, propagation, reachability, transceivers, radioRandom);
      topology = propagation;
    } else {
      DiscPropagation propagation =
          new DiscPropagation(
              venue,
              (RadioParameters) venue.radio(),
              mobility,
              reachability,
              propagationSeed,
              startUs);
      channel = new DiscChannel(propagation, transceivers, radioRandom);
      topology = propagation;
    }
    sockets = new SocketBuffers<>(receiver, reachability);
    stationTables = new StationTables<>(venue.radio().maxStations(), scheduler, sockets);
    radio =
        radioFactory != null
            ? radioFactory.create(this, this::deliverUnlessCut)
            : new Radio<>(
                transceivers,
                scheduler,
                channel,
                mode,
                venue.radio().broadcastMbps(),
                radioRandom,
                stationTables,
                this::notifyObserver);
    busyTimeReader =
        venue.radio() instanceof FieldParameters
            ? new ChannelSurvey(scheduler, radio, count)::getBusyUs
            : radio::getChannelBusyUs;
    lan = new Lan<>(venue, scheduler, reachability, sockets);
    uplinks = new Uplinks<>(venue, scheduler, mobility, reachability, random.split(), sockets);
    airtime = new AirtimeSampler(venue, radio, reachability, startUs);
    jamRandom = random.split();
  }

  /**
   * Declares that only the radio receptions and interface signals of {@code stations} are needed.
   * The field profile then evaluates a frame at another radio only while that one contends for the
   * channel or is the addressee, so the others' receptions and busy times are incomplete.
   */
  public void setLocalStations(int[] stations) {
    channel.setLocalRadios(
        Arrays.stream(stations).filter(index -> venue.stations().get(index).hasRadio()).toArray());
  }

  /** Reports the frames that win the channel in this network, for {@link #replayFrame}. */
  public void setAirFrameObserver(AirFrameObserver airFrameObserver) {
    radio.setAirFrameObserver(airFrameObserver);
  }

  /**
   * Puts a frame on the air that has won the channel in another network. It is sensed and it
   * interferes, but it does not contend and is not delivered. It starts now, or when {@code sender}
   * has ended its present exchange.
   */
  public void replayFrame(int sender, int rateMbps, int frameBits) {
    radio.replayFrame(sender, rateMbps, frameBits);
  }

  /**
   * Returns false if walls or shadowing keep {@code station} from sensing the frames that {@code
   * sender} sends now. It may return true at any distance.
   */
  public boolean canSense(int sender, int station) {
    topology.advanceTo(getTimeUs());
    return topology.canSense(sender, station, getTimeUs());
  }

  public long getTimeUs() {
    return scheduler.getTimeUs();
  }

  /** Returns the time of the next internal event, or {@link #NEVER}. */
  public long getNextEventUs() {
    return Math.min(radio.getNextEventUs(), scheduler.getNextEventUs());
  }

  /** Runs every event up to and including {@code timeUs}. The clock never goes back. */
  public void advanceTo(long timeUs) {
    for (long nextUs = getNextEventUs(); nextUs <= timeUs; nextUs = getNextEventUs()) {
      scheduler.setTimeUs(nextUs);
      if (nextUs == radio.getNextEventUs()) {
        radio.runNextEvent();
      } else {
        scheduler.runNextEvent();
      }
    }
    scheduler.setTimeUs(Math.max(timeUs, getTimeUs()));
  }

  /**
   * Queues a datagram. It is dropped silently if the sender is off or lacks the interface, if the
   * destination is no station, or if a queue is full.
   *
   * @param destination a station index or {@link #BROADCAST}
   * @param category used by the radio only
   * @param sizeBytes the size of the UDP payload, at most {@link #MAX_PAYLOAD_BYTES}
   */
  public void send(
      int sender,
      LinkType linkType,
      int destination,
      AccessCategory category,
      P payload,
      int sizeBytes) {
    if (sizeBytes < 0 || sizeBytes > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "sizeBytes " + sizeBytes + " is outside 0 to " + MAX_PAYLOAD_BYTES);
    }
    if (!reachability.isPowered(sender)
        || destination < BROADCAST
        || destination >= venue.stations().size()) {
      return;
    }
    if (linkType == LinkType.RADIO) {
      if (venue.stations().get(sender).hasRadio()) {
        radio.send(sender, destination, category, payload, sizeBytes);
      }
      return;
    }
    notifyObserver(linkType, sender, payload, sizeBytes);
    if (linkType == LinkType.LAN) {
      lan.send(sender, destination, payload, sizeBytes);
    } else {
      uplinks.send(sender, destination, payload, sizeBytes);
    }
  }

  /**
   * Returns the queued frames that were sent with {@code category}, the one on the air included, or
   * {@link #UNAVAILABLE}.
   */
  public int getQueueLength(int station, AccessCategory category) {
    return hasSignals(station) ? radio.getQueueLength(station, category) : UNAVAILABLE;
  }

  /** Returns a radio's cumulative busy time, jamming included, or {@link #UNAVAILABLE}. */
  public long getChannelBusyUs(int station) {
    return hasSignals(station) ? busyTimeReader.applyAsLong(station) : UNAVAILABLE;
  }

  /** Returns whether a guard is attached to a cell. A relay is always attached. */
  public boolean isUplinkAttached(int station) {
    return uplinks.isAttached(station);
  }

  public PowerState getPowerState(int station) {
    return reachability.getState(station);
  }

  /**
   * Changes a station's state. On a resume, its waiting datagrams are delivered during the call.
   */
  public void setPowerState(int station, PowerState state) {
    reachability.setState(station, state);
    radio.setPowered(station, state != PowerState.OFF && venue.stations().get(station).hasRadio());
    if (state == PowerState.OFF) {
      stationTables.clearTable(station);
    }
    if (state != PowerState.PAUSED) {
      sockets.release(station);
    }
  }

  /** Moves each post by (dxM, dyM) plus its own random offset of up to {@code scatterM}. */
  public void moveBy(int[] stations, double dxM, double dyM, double scatterM, long durationUs) {
    for (int station : stations) {
      mobility.movePost(station, dxM, dyM, scatterM, getTimeUs(), durationUs);
    }
  }

  /** Moves each post {@code fraction} of the way to {@code target}, with scatter as in moveBy. */
  public void moveToward(
      int[] stations, Point target, double fraction, double scatterM, long durationUs) {
    for (int station : stations) {
      Point post = mobility.getPost(station, getTimeUs());
      double dxM = (target.xM() - post.xM()) * fraction;
      double dyM = (target.yM() - post.yM()) * fraction;
      mobility.movePost(station, dxM, dyM, scatterM, getTimeUs(), durationUs);
    }
  }

  /**
   * Cuts every link between {@code stations} and the rest. Frames still interfere across the cut.
   *
   * @param isOneWay whether {@code stations} still receive from the rest
   */
  public Partition addPartition(int[] stations, boolean isOneWay) {
    Partition partition = new Partition(stations, isOneWay);
    reachability.addPartition(partition);
    return partition;
  }

  /** Makes the wired {@code stations} a LAN of their own. Their radios and uplinks still work. */
  public Partition addLanPartition(int[] stations) {
    Partition partition = new Partition(stations, false);
    reachability.addLanPartition(partition);
    return partition;
  }

  public void removePartition(Partition partition) {
    reachability.removePartition(partition);
  }

  /** Lets foreign traffic take {@code share} of the airtime in a disc. */
  public void jam(Point center, double radiusM, double share, long durationUs) {
    if (share > 0) {
      new Jammer(scheduler, mobility, radio, jamRandom.split(), center, radiusM)
          .start(share, durationUs);
    }
  }

  public Cell getCell(String name) {
    return uplinks.getCell(name);
  }

  /** Replaces the parameters of the cell with the same name. */
  public void setCell(Cell cell) {
    uplinks.setCell(cell);
  }

  /** Caps a relay's uplink side in each direction. */
  public void setRelayKbps(int station, double kbps) {
    uplinks.setRelayKbps(station, kbps);
  }

  /**
   * Returns the connected components of running stations other than the largest, each in ascending
   * order, ordered by their first station. A link counts if it is two-way and in range, wired, or
   * an uplink with at least 256 kbps each way and a loss under 0.5.
   */
  public List<List<Integer>> findMinorComponents() {
    topology.advanceTo(getTimeUs());
    return new ComponentSearch(venue, reachability, topology, lan, uplinks).findMinorComponents();
  }

  /** Returns the radio load since the previous call, or since the start. */
  public AirtimeSample sampleAirtime() {
    return airtime.takeSample(getTimeUs());
  }

  /**
   * Evaluates the positions and part of what follows from them, which otherwise happens on demand
   * and in one piece. Networks with one seed and the same moves that call this at every multiple of
   * {@link #UPDATE_PERIOD_US} agree on each pair's shadowing, whatever their traffic.
   */
  public void updatePositions() {
    topology.advanceTo(getTimeUs());
    topology.mergeCandidates(RADIOS_PER_UPDATE);
  }

  public Point getPosition(int station) {
    mobility.advanceTo(getTimeUs());
    return new Point(mobility.xM[station], mobility.yM[station]);
  }

  /** Returns the cumulative time in which a radio sent or sensed mesh frames. */
  public long getMeshBusyUs(int station) {
    return radio.getMeshBusyUs(station);
  }

  /** Returns a radio's cumulative time on air, retries and acknowledgements included. */
  public long getTransmitUs(int station) {
    return radio.getTransmitUs(station);
  }

  public void setObserver(TransmissionObserver<P> observer) {
    this.observer = observer;
  }

  private void deliverUnlessCut(LinkType linkType, int sender, P payload, Receptions receptions) {
    receptions.retainIf((station, signalDbm) -> !reachability.isCut(sender, station));
    stationTables.onDelivery(linkType, sender, payload, receptions);
  }

  private void notifyObserver(LinkType linkType, int sender, P payload, int sizeBytes) {
    observer.onTransmission(linkType, sender, payload, sizeBytes);
  }

  private boolean hasSignals(int station) {
    return venue.radio().signals() && venue.stations().get(station).hasRadio();
  }
}
