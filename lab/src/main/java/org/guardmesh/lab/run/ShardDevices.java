package org.guardmesh.lab.run;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.guardmesh.emulator.PowerState;
import org.guardmesh.lab.client.ClipMedia;
import org.guardmesh.lab.client.DeviceControl;
import org.guardmesh.lab.client.ScenarioDriver;
import org.guardmesh.lab.client.TraceMedia;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistoryJson;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.Scenario;

/** Plays the scenario on one shard's devices, on the shard's client event loop. */
final class ShardDevices implements DeviceControl, RealDevice.Listener {
  private static final long WATERMARK_PERIOD_US = 100_000;

  private final HostResources host;
  private final Connection coordinator;
  private final Arbiter arbiter;
  private final Executor worker;
  private final RealTimeClock clock;
  private final ScenarioDriver driver;
  private final Map<Integer, RealDevice> devices = new LinkedHashMap<>();
  private final JoinProfiler joinProfiler =
      new JoinProfiler(
          id ->
              Optional.ofNullable(getDevice(id).findProcess())
                  .flatMap(NodeProcess::readEventLoopTimes));
  private boolean hasEnded;
  private long lastStartUs;

  ShardDevices(
      HostResources host,
      Map<Device, InetSocketAddress> emulatorAddresses,
      Connection coordinator,
      Arbiter arbiter,
      SharedClock sharedClock,
      EventLoop clientLoop,
      Executor worker)
      throws IOException {
    this.host = host;
    this.coordinator = coordinator;
    this.arbiter = arbiter;
    this.worker = worker;
    clock = new RealTimeClock(sharedClock, clientLoop, host.getOutcome());
    RealDevice.Environment environment = new RealDevice.Environment(host, clientLoop, worker, this);
    for (Map.Entry<Device, InetSocketAddress> entry : emulatorAddresses.entrySet()) {
      devices.put(
          entry.getKey().id(), new RealDevice(entry.getKey(), entry.getValue(), environment));
    }
    driver =
        new ScenarioDriver(
            host.getScenario(),
            devices::containsKey,
            host.getOptions().playsDemoClip()
                ? new ClipMedia()
                : new TraceMedia(host.getScenario().seed()),
            clock,
            this,
            this::recordEvent);
  }

  /** Returns a device. Any thread may call this. */
  RealDevice getDevice(int deviceId) {
    return Objects.requireNonNull(devices.get(deviceId));
  }

  /** Starts the JVMs. The result completes when all of them are on standby. */
  CompletableFuture<Void> prepare() {
    return CompletableFuture.allOf(
        devices.values().stream().map(RealDevice::prepare).toArray(CompletableFuture<?>[]::new));
  }

  /** Starts the scenario, and passes the measurements to {@code onEnd} when it ends. */
  void start(Consumer<NodeSurvey> onEnd) {
    Scenario scenario = host.getScenario();
    clock.schedule(0, () -> devices.values().forEach(RealDevice::takeSnapshot));
    driver.start();
    clock.schedulePeriodically(scenario.getStartUs(), WATERMARK_PERIOD_US, this::sendWatermark);
    NodeSurvey survey = new NodeSurvey(devices, worker, joinProfiler);
    survey.start(clock);
    clock.schedule(
        scenario.getEndUs(),
        () -> {
          hasEnded = true;
          survey.finish(clock, () -> onEnd.accept(survey));
        });
  }

  /** Returns the time at which the last node first answered its API. */
  long getLastStartUs() {
    return lastStartUs;
  }

  void scheduleAction(Action action) {
    driver.scheduleAction(action);
  }

  @Override
  public void boot(int deviceId) {
    getDevice(deviceId).boot();
  }

  @Override
  public void crash(int deviceId, Disk disk) {
    getDevice(deviceId).crash(disk);
  }

  @Override
  public void pause(int deviceId) {
    getDevice(deviceId).setPaused(true);
  }

  @Override
  public void resume(int deviceId) {
    getDevice(deviceId).setPaused(false);
  }

  @Override
  public void stepWallClock(int deviceId, long stepMs) {
    getDevice(deviceId).stepWallClock(stepMs);
  }

  @Override
  public void onPowerState(int deviceId, PowerState state) {
    arbiter.setPowerState(deviceId, state);
  }

  @Override
  public void onSessionOpen(Device device, WebSocketSession session) {
    if (!getDevice(device.id()).getEndpoint().isDone()) {
      lastStartUs = clock.getTimeUs();
    }
    if (device.hasClient()) {
      session.setClient(driver.connectClient(device.id(), session));
    } else {
      driver.reportUnattendedReady(device.id());
    }
  }

  @Override
  public void onUnexpectedExit(int deviceId) {
    driver.reportExit(deviceId);
  }

  /**
   * Sends an event to the coordinator before the node gets the request that it records, so that the
   * history has the cause of another host's event even if this host dies. Shown and played frames
   * are many and cause nothing, so they wait for the next message.
   */
  private void recordEvent(HistoryEvent event) {
    if (hasEnded) {
      return;
    }
    joinProfiler.recordEvent(event);
    try {
      byte[] json = HistoryJson.encodeEvent(event);
      coordinator.write(
          MessageKind.EVENT, body -> body.writeLong(clock.getTimeUs()).writeBytes(json));
      if (!isPlayout(event)) {
        coordinator.flush();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static boolean isPlayout(HistoryEvent event) {
    return event instanceof HistoryEvent.VideoShow
        || event instanceof HistoryEvent.PreviewShow
        || event instanceof HistoryEvent.VoicePlay
        || event instanceof HistoryEvent.SelectedVoicePlay;
  }

  private void sendWatermark() {
    if (!hasEnded) {
      coordinator.send(MessageKind.WATERMARK, body -> body.writeLong(clock.getTimeUs()));
    }
  }
}
