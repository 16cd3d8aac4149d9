package org.guardmesh.node.warmup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.transport.metrics.MediaCounter;
import org.guardmesh.node.loop.EventLoop;

/**
 * Plays a short incident in a throwaway venue, in memory and in virtual time.
 *
 * <p>A node can idle for hours before its first alert or keyframe, which would then wait at every
 * hop for class loading and the interpreter. See journal/design/node-process.md for the gain.
 *
 * <p>It must run on the thread of the node's event loop: two threads that initialize the same
 * classes in different orders can deadlock.
 */
public final class WarmUp implements AutoCloseable {
  static final int DEVICE_COUNT = 4;
  private static final String TALKGROUP = "all";
  private static final int STEP_MS = 2;
  private static final int DISCOVERY_MS = 3_000;
  private static final int TICK_MS = 20;

  /** The clients together get more alerts and frames than the JVM's compile threshold. */
  public enum Length {
    /** For the threshold of about 50 calls that the {@code guardmesh} launcher sets. */
    SHORT(6, 50),

    /** For the default of about 256 calls. */
    LONG(30, 150);

    private final int alertTickCount;
    private final int mediaTickCount;

    Length(int alertCount, int videoFrameCount) {
      alertTickCount = alertCount * WarmUpClient.TICKS_PER_ALERT;
      mediaTickCount = videoFrameCount * WarmUpClient.TICKS_PER_VIDEO_FRAME;
    }
  }

  /** What the clients received, which shows that the incident exercised each path. */
  record Result(int videoFrameCount, int voiceFrameCount, Set<String> eventNames) {}

  private final EventLoop loop = new EventLoop();
  private final VirtualRadio radio = new VirtualRadio();
  private final List<VirtualDevice> devices = new ArrayList<>();
  private final List<WarmUpClient> clients = new ArrayList<>();
  private final Length length;

  /** The screen's comes last. The third feed moves all three from custody transfer to anypath. */
  private final List<WarmUpClient.Script> scripts;

  private int tick = -DISCOVERY_MS / TICK_MS;

  public WarmUp(Length length) {
    this.length = length;
    scripts =
        List.of(
            new WarmUpClient.Script(1, List.of(DEVICE_COUNT), 0, true),
            new WarmUpClient.Script(2, List.of(1), length.mediaTickCount / 2, false),
            new WarmUpClient.Script(DEVICE_COUNT, List.of(1, 2), 0, false));
  }

  Result getResult() {
    return clients.get(scripts.size() - 1).getResult();
  }

  long sumCounter(MediaCounter counter) {
    return devices.stream().mapToLong(device -> device.getCounter(counter)).sum();
  }

  public boolean isFinished() {
    return tick == length.alertTickCount + length.mediaTickCount;
  }

  /** Does a little of the work. It touches no file, and no socket but its own on loopback. */
  public void runStep() throws IOException {
    if (devices.isEmpty()) {
      bootDevices();
    } else if (tick == 0 && clients.size() < scripts.size()) {
      WarmUpClient.Script script = scripts.get(clients.size());
      clients.add(new WarmUpClient(devices.get(script.deviceId() - 1), loop, script, TALKGROUP));
    } else {
      if (tick >= 0) {
        clients.forEach(client -> client.sendTick(tick, length.alertTickCount));
        loop.runOnce(0);
        devices.forEach(VirtualDevice::requestPoll);
      }
      for (int elapsedMs = 0; elapsedMs < TICK_MS; elapsedMs += STEP_MS) {
        radio.advance(1_000L * STEP_MS);
        devices.forEach(VirtualDevice::pollIfDue);
      }
      tick++;
    }
  }

  @Override
  public void close() {
    loop.close();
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
}
