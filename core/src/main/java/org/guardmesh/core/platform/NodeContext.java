package org.guardmesh.core.platform;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** What every part of one node shares: identity, clock, timers, randomness and counters. */
public final class NodeContext {
  public static final int BOOT_ID_BYTES = 16;

  private final NodeConfig config;
  private final Host host;
  private final WallClock wallClock;
  private final int deviceId;
  private final byte[] bootId;
  private final SplittableRandom random;
  private final TimerQueue timers = new TimerQueue();
  private final List<Runnable> shutdownTasks = new ArrayList<>();
  private final Map<Class<?>, Counters<?>> counters = new LinkedHashMap<>();

  /** Creates the context of one boot from 32 bytes of {@code entropy}. */
  public NodeContext(NodeConfig config, Host host, byte[] entropy) {
    this.config = config;
    this.host = host;
    wallClock = new WallClock(host);
    this.deviceId = config.deviceId();
    this.bootId = Arrays.copyOf(entropy, BOOT_ID_BYTES);
    this.random = new SplittableRandom(ByteBuffer.wrap(entropy).getLong(BOOT_ID_BYTES));
  }

  public NodeConfig getConfig() {
    return config;
  }

  public Host getHost() {
    return host;
  }

  public WallClock getWallClock() {
    return wallClock;
  }

  public int getDeviceId() {
    return deviceId;
  }

  /** Returns the random ID of this boot. Callers do not modify the array. */
  public byte[] getBootId() {
    return bootId;
  }

  public long getNowUs() {
    return host.getTimeUs();
  }

  /** Returns the generator for jitter and tie-breaking. It is not for secrets. */
  public SplittableRandom getRandom() {
    return random;
  }

  public TimerQueue getTimers() {
    return timers;
  }

  public Timer createTimer(Runnable action) {
    return timers.createTimer(action);
  }

  /** Registers {@code task}, which passes its owner's delayed writes to the storage at once. */
  public void addShutdownTask(Runnable task) {
    shutdownTasks.add(task);
  }

  /** A driver calls this after the last input, and then waits for its storage's operations. */
  public void runShutdownTasks() {
    shutdownTasks.forEach(Runnable::run);
  }

  /** Returns this node's values for the counters that the enum {@code type} lists. */
  @SuppressWarnings("unchecked") // The map's key is the value's type argument.
  public <C extends Enum<C> & Counter> Counters<C> getCounters(Class<C> type) {
    return (Counters<C>) counters.computeIfAbsent(type, unused -> new Counters<>(type));
  }

  /** Returns every counter's value, by name. */
  public Map<String, Long> exportCounters() {
    Map<String, Long> snapshot = new TreeMap<>();
    counters.values().forEach(group -> group.exportTo(snapshot));
    return snapshot;
  }
}
