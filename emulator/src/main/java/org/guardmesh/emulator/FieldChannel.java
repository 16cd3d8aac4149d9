package org.guardmesh.emulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The field profile's physical layer: detection and decoding follow from each receiver's SINR. */
final class FieldChannel implements Channel {
  private static final float DETECTION_SINR_DB = 4;

  /** The total power that makes the channel busy even if no single frame is detectable. */
  private static final float ENERGY_DETECTION_MW = Decibels.toRatio(-62);

  /** Fewer undetectable frames than this cannot add up to {@link #ENERGY_DETECTION_MW}. */
  private static final int ENERGY_DETECTION_FRAME_COUNT = 100;

  private final FieldPropagation propagation;
  private final Reachability reachability;
  private final Transceiver<?>[] transceivers;
  private final SplittableRandom random;
  private final SignalMeters meters;

  /** Each sender's current or last frame. */
  private final Transmission[] frames;

  /** For each sender, its frame's reception from the detection to the end. */
  private final @Nullable FrameReception[] receptions;

  private final List<Transmission> airborneFrames = new ArrayList<>();

  /** The distance between two senders beyond which neither affects the other's frames. */
  private final double maxSenderDistanceM;

  /** Null if every radio is evaluated. */
  private @Nullable TrackedRadios trackedRadios;

  FieldChannel(
      FieldParameters radio,
      FieldPropagation propagation,
      Reachability reachability,
      Transceiver<?>[] transceivers,
      SplittableRandom random) {
    this.propagation = propagation;
    this.reachability = reachability;
    this.transceivers = transceivers;
    this.random = random;
    meters = new SignalMeters(radio, transceivers.length, random);
    frames = new Transmission[transceivers.length];
    receptions = new FrameReception[transceivers.length];
    maxSenderDistanceM = radio.computeInterferenceRangeM() + radio.computeSenseRangeM();
  }

  @Override
  public void setLocalRadios(int[] stations) {
    trackedRadios = new TrackedRadios(transceivers, stations);
  }

  /** A radio that becomes tracked senses the frames that are on the air. */
  @Override
  public void trackRadio(int station, long timeUs, long endUs) {
    if (trackedRadios == null || !trackedRadios.add(station, endUs)) {
      return;
    }
    Transceiver<?> radio = transceivers[station];
    int[] stations = {station};
    for (Transmission frame : airborneFrames) {
      if (receptions[frame.sender()] != null
          && frame.sender() != station
          && propagation.isInReach(frame.sender(), station)
          && propagation.findPowers(frame, stations, FieldParameters.DETECTION_DBM).count > 0) {
        radio.addMeshBusy(frame.startUs(), frame.endUs(), frame.startUs() + Timing.DETECTION_US);
        if (radio.untrackedReceptionEndUs <= frame.startUs()) {
          radio.untrackedReceptionEndUs = frame.endUs();
        }
      }
    }
  }

  @Override
  public void startFrame(int sender, int rateMbps, int frameBits) {
    Transceiver<?> radio = transceivers[sender];
    ErrorTable errors = ErrorTable.findTable(rateMbps, frameBits);
    frames[sender] =
        propagation.createTransmission(sender, radio.transmitStartUs, radio.transmitEndUs, errors);
    airborneFrames.add(frames[sender]);
    for (Transmission other : airborneFrames) {
      FrameReception reception = receptions[other.sender()];
      if (reception != null
          && reception.stations.length > 0
          && canInterfere(other, sender, radio.transmitStartUs)) {
        reception.addInterferer(frames[sender], propagation);
      }
    }
  }

  /** Of frames that start together, only the strongest can have the SINR for a detection. */
  @Override
  public void detectFrame(int sender, long timeUs) {
    propagation.advanceTo(timeUs);
    FrameReception reception = senseFrame(frames[sender], timeUs);
    receptions[sender] = reception;
    if (reception.stations.length > 0) {
      for (Transmission other : airborneFrames) {
        if (canInterfere(other, sender, timeUs)) {
          reception.addInterferer(other, propagation);
        }
      }
    }
    for (int index = 0; index < reception.stations.length; index++) {
      if (reception.getMinSinrDb(index) >= DETECTION_SINR_DB) {
        transceivers[reception.stations[index]].receivingFrom = sender;
      }
    }
    if (airborneFrames.size() >= ENERGY_DETECTION_FRAME_COUNT) {
      detectEnergy(frames[sender], timeUs);
    }
  }

  @Override
  public void endFrame(int sender, Receptions decoders) {
    FrameReception reception = Objects.requireNonNull(receptions[sender]);
    receptions[sender] = null;
    airborneFrames.removeIf(frame -> frame.sender() == sender);
    for (int index = 0; index < reception.stations.length; index++) {
      int station = reception.stations[index];
      Transceiver<?> radio = transceivers[station];
      if (radio.receivingFrom == sender) {
        radio.receivingFrom = Transceiver.NONE;
        double hazard = reception.computeHazard(index);
        if ((hazard == 0 || random.nextExponential() > hazard)
            && !reachability.isCut(sender, station)) {
          decoders.add(station, meters.readSignalDbm(station, reception.powersDbm[index]));
        } else {
          radio.deferUntil(reception.frame.endUs() + Timing.EIFS_US);
        }
      }
    }
  }

  /** Makes the channel busy wherever the frame is detectable, and returns the idle radios there. */
  private FrameReception senseFrame(Transmission frame, long timeUs) {
    int[] candidates = findCandidates(frame.sender(), timeUs);
    ReceivedPowers powers =
        propagation.findPowers(frame, candidates, FieldParameters.DETECTION_DBM);
    int[] stations = new int[powers.count];
    float[] powersDbm = new float[powers.count];
    int idleCount = 0;
    for (int i = 0; i < powers.count; i++) {
      int station = candidates[powers.indexes[i]];
      Transceiver<?> radio = transceivers[station];
      if (reachability.isPowered(station)) {
        radio.addMeshBusy(frame.startUs(), frame.endUs(), timeUs);
        if (radio.receivingFrom == Transceiver.NONE
            && Math.max(radio.transmitEndUs, radio.untrackedReceptionEndUs) <= frame.startUs()) {
          stations[idleCount] = station;
          powersDbm[idleCount++] = powers.powersDbm[i];
        }
      }
    }
    return new FrameReception(
        frame, Arrays.copyOf(stations, idleCount), Arrays.copyOf(powersDbm, idleCount));
  }

  private int[] findCandidates(int sender, long timeUs) {
    return trackedRadios == null
        ? propagation.getCandidates(sender)
        : trackedRadios.findNear(sender, propagation, timeUs);
  }

  /** Returns whether {@code other} lasts beyond {@code timeUs}, near enough to {@code sender}. */
  private boolean canInterfere(Transmission other, int sender, long timeUs) {
    return other.sender() != sender
        && other.endUs() > timeUs
        && propagation.getSquaredDistance(sender, other.sender())
            < maxSenderDistanceM * maxSenderDistanceM;
  }

  /** Keeps each radio near a new frame busy until the total power falls under the threshold. */
  private void detectEnergy(Transmission frame, long timeUs) {
    List<Transmission> nearFrames =
        airborneFrames.stream()
            .filter(other -> other.equals(frame) || canInterfere(other, frame.sender(), timeUs))
            .sorted(Comparator.comparingLong(Transmission::endUs).reversed())
            .toList();
    if (nearFrames.size() < ENERGY_DETECTION_FRAME_COUNT) {
      return;
    }
    int[] stations =
        Arrays.stream(findCandidates(frame.sender(), timeUs))
            .filter(
                station ->
                    reachability.isPowered(station)
                        && transceivers[station].meshBusyUntilUs < frame.endUs())
            .toArray();
    float[] totalsMw = new float[stations.length];
    for (Transmission other : nearFrames) {
      ReceivedPowers powers =
          propagation.findPowers(other, stations, FieldParameters.SENSITIVITY_DBM);
      for (int i = 0; i < powers.count; i++) {
        int index = powers.indexes[i];
        totalsMw[index] += Decibels.toRatio(powers.powersDbm[i]);
        if (totalsMw[index] >= ENERGY_DETECTION_MW) {
          transceivers[stations[index]].addMeshBusy(frame.startUs(), other.endUs(), timeUs);
        }
      }
    }
  }
}
