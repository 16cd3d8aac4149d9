package org.guardmesh.lab.client;

import java.util.Map;
import java.util.Objects;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** What the parts of one device's scripted client share. It outlives the device's crashes. */
final class ClientContext {
  final Device device;
  final int deviceId;
  final boolean isScreen;
  final long seed;
  final long keyframeDelayUs;
  final HarnessClock clock;
  final HistorySink history;
  final ScriptedMedia media;
  private final Map<Integer, Device> roster;
  private @Nullable NodeSession session;
  private boolean isPaused;

  ClientContext(
      Device device,
      Map<Integer, Device> roster,
      Scenario scenario,
      ScriptedMedia media,
      HarnessClock clock,
      HistorySink history) {
    this.device = device;
    this.roster = roster;
    deviceId = device.id();
    isScreen = device.role() == Role.SCREEN;
    seed = scenario.seed();
    keyframeDelayUs = scenario.getProfile().getKeyframeDelayUs();
    this.clock = clock;
    this.history = history;
    this.media = media;
  }

  /** Returns a device's enrollment, which every node's roster has. */
  Device getDevice(int id) {
    return Objects.requireNonNull(roster.get(id), "unknown device ID");
  }

  NodeSession getSession() {
    return Objects.requireNonNull(session, "the device is down");
  }

  boolean isCurrentSession(NodeSession candidate) {
    return session == candidate;
  }

  void setSession(@Nullable NodeSession session) {
    this.session = session;
    isPaused = false;
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
  }

  boolean isRunning() {
    return session != null && !isPaused;
  }

  /**
   * Returns whether {@code deadlineUs} on the device's clock has passed. The margin covers the time
   * between this check and the history's timestamp.
   */
  boolean isExpired(long deadlineUs) {
    return getSession().getTimeUs() + 1_000 > deadlineUs;
  }

  void reportCorruption(String detail) {
    history.accept(new HistoryEvent.Corrupt(clock.getTimeMs(), deviceId, detail));
  }

  /** Runs {@code task} now and then every {@code periodUs}, skipping the periods of a pause. */
  Ticker startTicker(double periodUs, Runnable task) {
    Ticker ticker = new Ticker(periodUs, task);
    ticker.tick();
    return ticker;
  }

  /** A periodic task that does not accumulate scheduling delay. */
  final class Ticker {
    private final long startUs = clock.getTimeUs();
    private final double periodUs;
    private final Runnable task;
    private long tickCount;
    private boolean isCancelled;

    private Ticker(double periodUs, Runnable task) {
      this.periodUs = periodUs;
      this.task = task;
    }

    void cancel() {
      isCancelled = true;
    }

    private void tick() {
      if (isCancelled) {
        return;
      }
      if (isRunning()) {
        task.run();
      }
      clock.schedule(startUs + Math.round(++tickCount * periodUs), this::tick);
    }
  }
}
