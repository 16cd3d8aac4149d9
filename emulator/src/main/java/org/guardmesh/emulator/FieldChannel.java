package org.guardmesh.emulator;

import java.util.Arrays;
import java.util.SplittableRandom;

/** The field profile's physical layer: detection and decoding follow from each receiver's SINR. */
final class FieldChannel implements Channel {
  private static final float DETECTION_SINR_DB = 4;
  private static final double MAX_SIGNAL_ERROR_DB = 3;

  private final FieldPropagation propagation;
  private final Interference interference;
  private final Reachability reachability;
  private final Transceiver<?>[] transceivers;
  private final SplittableRandom random;
  private final boolean hasSignals;

  /** Each sender's current or last frame. */
  private final Transmission[] frames;

  /** The power of the frame that each radio is receiving. */
  private final float[] powersDbm;

  /** The fixed error of each radio's signal strength readings. */
  private final double[] signalErrorsDb;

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
    interference = new Interference(radio, propagation);
    hasSignals = radio.signals();
    frames = new Transmission[transceivers.length];
    powersDbm = new float[transceivers.length];
    signalErrorsDb =
        random.doubles(transceivers.length, -MAX_SIGNAL_ERROR_DB, MAX_SIGNAL_ERROR_DB).toArray();
  }

  @Override
  public void startFrame(int sender, int rateMbps, int frameBits) {
    Transceiver<?> radio = transceivers[sender];
    ErrorTable errors = ErrorTable.findTable(rateMbps, frameBits);
    frames[sender] =
        propagation.createTransmission(sender, radio.transmitStartUs, radio.transmitEndUs, errors);
    interference.addFrame(frames[sender]);
  }

  /** Of frames that start together, only the strongest can have the SINR for a detection. */
  @Override
  public void detectFrame(int sender, long timeUs) {
    Transmission frame = frames[sender];
    LinkTable receivers = transceivers[sender].links;
    receivers.count = 0;
    propagation.advanceTo(timeUs);
    interference.selectFrames(frame, timeUs, timeUs + 1);
    for (int station : propagation.getCandidates(sender)) {
      float powerDbm = propagation.getPowerDbm(frame, station, FieldParameters.DETECTION_DBM);
      if (powerDbm < FieldParameters.DETECTION_DBM || !reachability.isPowered(station)) {
        continue;
      }
      Transceiver<?> radio = transceivers[station];
      radio.addMeshBusy(frame.startUs(), frame.endUs(), timeUs);
      if (radio.receivingFrom == Transceiver.NONE
          && radio.transmitEndUs <= frame.startUs()
          && powerDbm - interference.measureTotalDbm(station) >= DETECTION_SINR_DB) {
        radio.receivingFrom = sender;
        powersDbm[station] = powerDbm;
        if (receivers.count == receivers.stations.length) {
          receivers.stations = Arrays.copyOf(receivers.stations, 2 * receivers.count + 1);
        }
        receivers.stations[receivers.count++] = station;
      }
    }
    if (interference.canReachEnergyThreshold()) {
      detectEnergy(frame, timeUs);
    }
  }

  @Override
  public void endFrame(int sender, Receptions decoders) {
    Transmission frame = frames[sender];
    LinkTable receivers = transceivers[sender].links;
    propagation.advanceTo(frame.endUs() + Timing.DETECTION_US);
    interference.selectFrames(frame, frame.startUs() + Timing.PREAMBLE_US, frame.endUs());
    for (int i = 0; i < receivers.count; i++) {
      int station = receivers.stations[i];
      Transceiver<?> radio = transceivers[station];
      if (radio.receivingFrom == sender) {
        radio.receivingFrom = Transceiver.NONE;
        if (!reachability.isCut(sender, station) && isDecoded(frame, station)) {
          decoders.add(station, readSignalDbm(station));
        } else {
          radio.deferUntil(frame.endUs() + Timing.EIFS_US);
        }
      }
    }
  }

  private void detectEnergy(Transmission frame, long timeUs) {
    for (int station : propagation.getCandidates(frame.sender())) {
      if (reachability.isPowered(station)
          && transceivers[station].meshBusyUntilUs < frame.endUs()) {
        long endUs = interference.findEnergyEndUs(frame, station);
        if (endUs > timeUs) {
          transceivers[station].addMeshBusy(frame.startUs(), endUs, timeUs);
        }
      }
    }
  }

  private boolean isDecoded(Transmission frame, int station) {
    double hazard = interference.computeHazard(frame, station, powersDbm[station]);
    return hazard == 0 || random.nextExponential() > hazard;
  }

  private int readSignalDbm(int station) {
    return hasSignals
        ? (int) Math.round(powersDbm[station] + signalErrorsDb[station])
        : Receptions.NO_SIGNAL;
  }
}
