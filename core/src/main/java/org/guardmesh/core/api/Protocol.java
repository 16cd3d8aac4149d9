package org.guardmesh.core.api;

import java.util.Map;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.routing.PingApi;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.voice.VoiceApi;

/**
 * One device's protocol state machine. It is single-threaded and does no I/O.
 *
 * <p>After each batch of inputs (datagrams, storage completions, client requests), and whenever the
 * returned deadline passes, the driver calls {@link #poll}.
 */
public interface Protocol {
  /** Creates a protocol instance for one boot of a device. */
  interface Factory {
    /**
     * Boots a node.
     *
     * @param entropy 32 bytes that are unique to this boot; all randomness derives from them
     */
    Protocol create(
        NodeConfig config,
        Credentials credentials,
        Host host,
        Storage storage,
        ClientListener listener,
        byte[] entropy);
  }

  /**
   * Handles a datagram.
   *
   * @param address opaque, non-negative, and valid for replies
   * @param signalDbm the radio frame's received power, or {@link Host#SIGNAL_UNAVAILABLE}
   */
  void onDatagram(Medium medium, long address, Datagram datagram, int signalDbm);

  /** Handles a datagram whose interface reports no signal strength. */
  default void onDatagram(Medium medium, long address, Datagram datagram) {
    onDatagram(medium, address, datagram, Host.SIGNAL_UNAVAILABLE);
  }

  /** Runs due timers, transmits what is ready, and returns the next deadline on the host clock. */
  long poll();

  NodeContext getContext();

  /** Returns whether the boot may still learn that this device is suspended or has no holder. */
  default boolean isBooting() {
    return false;
  }

  default boolean isSuspended() {
    return false;
  }

  AlertApi getAlerts();

  VideoApi getVideo();

  VoiceApi getVoice();

  PingApi getPing();

  /** Returns a snapshot of the non-zero counters, by name. */
  Map<String, Long> getCounters();
}
