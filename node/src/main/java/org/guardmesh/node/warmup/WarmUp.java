package org.guardmesh.node.warmup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.loop.EventLoop;

/**
 * Plays a short incident in a throwaway venue, in memory and in virtual time.
 *
 * <p>A node can idle for hours before its first alert or keyframe, which would then wait at every
 * hop for class loading and the interpreter. See journal/node-process.md for the gain.
 */
public final class WarmUp {
  private static final int DEVICE_COUNT = 4;
  private static final String TALKGROUP = "all";
  private static final int STEP_MS = 2;
  private static final int DISCOVERY_MS = 3_000;
  private static final int INCIDENT_MS = 2_000;
  private static final int CLIENT_INTERVAL_MS = 20;

  /** What the clients received, which shows that the incident exercised each path. */
  public record Result(int videoFrameCount, int voiceFrameCount, Set<String> eventNames) {}

  private final EventLoop loop = new EventLoop();
  private final VirtualRadio radio = new VirtualRadio();
  private final List<VirtualDevice> devices = new ArrayList<>();

  private WarmUp() {}

  /** Runs on the calling thread. It touches no file, and no socket but its own on loopback. */
  public static Result run() throws IOException {
    WarmUp warmUp = new WarmUp();
    try {
      return warmUp.playIncident();
    } finally {
      warmUp.loop.close();
    }
  }

  private Result playIncident() throws IOException {
    bootDevices();
    advance(DISCOVERY_MS);
    WarmUpClient guard = new WarmUpClient(devices.get(0), loop, DEVICE_COUNT, TALKGROUP);
    WarmUpClient screen = new WarmUpClient(devices.get(DEVICE_COUNT - 1), loop, 1, TALKGROUP);
    for (int tick = 0; tick < INCIDENT_MS / CLIENT_INTERVAL_MS; tick++) {
      guard.sendTick(tick, true);
      screen.sendTick(tick, false);
      loop.runOnce(0);
      advance(CLIENT_INTERVAL_MS);
    }
    return screen.getResult();
  }

  private void bootDevices() throws IOException {
    VenueAuthority authority = VenueAuthority.create(new byte[32]);
    List<Member> members = new ArrayList<>();
    for (int id = 1; id <= DEVICE_COUNT; id++) {
      Role role = id == DEVICE_COUNT ? Role.SCREEN : Role.GUARD;
      members.add(new Member(id, "warm-up", role, new Position(id, 0), List.of(TALKGROUP)));
    }
    authority.enroll(members);
    for (Member member : members) {
      devices.add(
          new VirtualDevice(authority.issueCredentials(member.id()), radio.addInterface(), loop));
    }
  }

  private void advance(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      radio.advance(1_000L * STEP_MS);
      for (VirtualDevice device : devices) {
        device.poll();
      }
    }
  }
}
