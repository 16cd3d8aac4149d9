package org.guardmesh.gateway.patch;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import org.guardmesh.gateway.audio.AudioLevel;
import org.guardmesh.gateway.audio.VoiceEncoder;
import org.guardmesh.gateway.client.Floor;
import org.guardmesh.gateway.client.NodeConnection;
import org.jspecify.annotations.Nullable;

/**
 * Holds the talk button while the radio's level is over the threshold, and for the hang time after.
 * Speech waits for the floor, so that the first word is whole.
 */
final class VoiceActivation {
  /** The quiet start of a word precedes the first loud frame. */
  private static final long PRE_ROLL_US = 60_000;

  /** Older speech would reach no listener before its deadline. */
  private static final long MAX_WAIT_US = 360_000;

  private record Frame(short[] samples, long captureTimeUs) {}

  private record Packet(long number, long captureTimeUs, byte[] payload) {}

  private final PatchSettings settings;
  private final NodeConnection connection;
  private final VoiceEncoder encoder;
  private final ArrayDeque<Frame> preRoll = new ArrayDeque<>();
  private final ArrayDeque<Packet> packets = new ArrayDeque<>();
  private @Nullable Floor floor;
  private long releaseTimeUs;
  private long nextNumber;

  VoiceActivation(PatchSettings settings, NodeConnection connection) {
    this.settings = settings;
    this.connection = connection;
    encoder = new VoiceEncoder(settings.codec().getSampleRateHz());
  }

  /** Returns the held button, or null while the radio is silent. */
  @Nullable Floor getFloor() {
    return floor;
  }

  void onFrame(short[] samples, long captureTimeUs, long nowUs) {
    preRoll.removeIf(
        frame -> captureTimeUs - frame.captureTimeUs() > PRE_ROLL_US + VoiceEncoder.FRAME_US / 2);
    preRoll.add(new Frame(samples, captureTimeUs));
    if (AudioLevel.measureDbfs(samples) >= settings.thresholdDbfs()) {
      releaseTimeUs = nowUs + settings.hangUs();
      // After the time limit the button stays refused until a pause, which ends any feedback.
      floor = floor == null ? new Floor(connection, settings.talkgroup(), false) : floor;
    }
    if (floor != null) {
      floor.request();
      // Encoding during the wait for the floor keeps the burst at the grant short.
      for (Frame frame : preRoll) {
        packets.add(
            new Packet(nextNumber++, frame.captureTimeUs(), encoder.encodeFrame(frame.samples())));
      }
      preRoll.clear();
    }
    updateFloor(nowUs);
  }

  void onEvent(String name, JsonNode event, long nowUs) {
    if (floor != null && floor.onEvent(name, event)) {
      updateFloor(nowUs);
    }
  }

  /** Sends what the floor allows, and releases it after the hang time, also without packets. */
  void updateFloor(long nowUs) {
    packets.removeIf(packet -> nowUs - packet.captureTimeUs() > MAX_WAIT_US);
    if (floor == null) {
      return;
    }
    floor.request();
    while (floor.isGranted() && !packets.isEmpty()) {
      Packet packet = packets.remove();
      floor.sendFrame(packet.number(), packet.captureTimeUs(), packet.payload());
    }
    // A word that is shorter than the wait for the floor must still be sent.
    boolean isWaiting = !packets.isEmpty() && floor.getRefusal().isEmpty();
    if (nowUs >= releaseTimeUs && !isWaiting) {
      release();
    }
  }

  /** Releases the button, and discards the speech that waits. */
  void release() {
    preRoll.clear();
    packets.clear();
    if (floor != null) {
      floor.release();
      floor = null;
    }
  }
}
