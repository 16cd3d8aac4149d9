package org.guardmesh.lab.run;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.timeout.ReadTimeoutException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link ShardPlan}: the {@link Distributor} on one event loop, and the scripted clients
 * on another, so that client work never delays a datagram.
 */
final class Shard implements Connection.Listener, AutoCloseable {
  private static final long CONNECT_TIMEOUT_MS = 120_000;
  private static final long CONNECT_RETRY_MS = 500;
  private static final long CLOCK_PERIOD_MS = 100;

  private final HostResources host;
  private final SharedClock clock;
  private final EventLoop networkLoop = Threads.createRealTimeEventLoop("distributor");
  private final EventLoop clientLoop = Threads.createEventLoop("clients");
  private final ExecutorService worker = Threads.createWorker("processes");
  private final Connection coordinator;
  private final Arbiter arbiter;
  private final Distributor distributor;
  private final ShardDevices devices;
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private volatile boolean hasSentResult;

  /** Joins the coordinator, waiting for it to listen, and starts the shard's JVMs. */
  Shard(
      RunPlan run,
      ShardPlan plan,
      InetSocketAddress coordinatorAddress,
      HostResources host,
      SharedClock clock,
      Arbiter arbiter)
      throws IOException {
    this.host = host;
    this.clock = clock;
    this.arbiter = arbiter;
    Channel channel = connect(clientLoop, coordinatorAddress);
    coordinator = new Connection(channel, this);
    distributor = new Distributor(networkLoop, clock, arbiter::submit);
    Map<Device, InetSocketAddress> addresses = new LinkedHashMap<>();
    plan.devices().forEach(device -> addresses.put(device, distributor.openPort(device.id())));
    arbiter.addDistributor(plan.index(), distributor);
    devices = new ShardDevices(host, addresses, coordinator, arbiter, clock, clientLoop, worker);
    channel.pipeline().addLast(coordinator);
    if (!run.hosts().isFirstLocal()) {
      coordinator.enableTimeout();
    }
    coordinator.send(
        MessageKind.JOIN, body -> body.writeInt(plan.index()).writeInt(run.fingerprint()));
    var unused =
        clientLoop.scheduleWithFixedDelay(
            this::requestClock, 0, CLOCK_PERIOD_MS, TimeUnit.MILLISECONDS);
    runOnClientLoop(
        () -> {
          var unusedStandby =
              devices.prepare().thenRun(() -> coordinator.send(MessageKind.STANDBY, body -> {}));
        });
  }

  /** Completes when the coordinator closes the connection after the shard has sent its result. */
  CompletableFuture<Void> getEnd() {
    return end;
  }

  CompletableFuture<Endpoint> getEndpoint(int deviceId) {
    return devices.getDevice(deviceId).getEndpoint();
  }

  Distributor getDistributor() {
    return distributor;
  }

  /** Sends a warning to the first host. Any thread may call this. */
  void sendWarning(OverloadWarning warning) {
    coordinator.send(
        MessageKind.WARNING,
        body -> ByteBufUtil.writeUtf8(body.writeBoolean(warning.hasLostFrames()), warning.text()));
  }

  void scheduleAction(Action action) {
    runOnClientLoop(() -> devices.scheduleAction(action));
  }

  @Override
  public void onMessage(MessageKind kind, ByteBuf body) throws IOException {
    switch (kind) {
      case CONNECT ->
          Threads.propagateFailure(
              arbiter.connectPeers().thenRun(() -> coordinator.send(kind, reply -> {})),
              host.getOutcome());
      case CLOCK -> clock.addSample(body.readLong(), body.readLong(), SharedClock.getLocalTimeUs());
      case START -> {
        clock.setEpochUs(body.readLong());
        runOnClientLoop(() -> devices.start(this::sendResult));
      }
      case ABORT ->
          host.getOutcome()
              .completeExceptionally(
                  new IOException(
                      "the first host refused this one: " + body.toString(StandardCharsets.UTF_8)));
      default -> throw new IOException("the coordinator cannot send " + kind);
    }
  }

  @Override
  public void onClose(@Nullable Throwable cause) {
    if (hasSentResult) {
      end.complete(null);
    } else if (cause instanceof IOException
        || cause instanceof ReadTimeoutException
        || cause == null) {
      String reason = cause instanceof IOException ? cause.getMessage() : "see its output";
      host.getOutcome()
          .completeExceptionally(
              new IOException("lost the connection to the first host: " + reason));
    } else {
      host.getOutcome().completeExceptionally(cause);
    }
  }

  @Override
  public void close() {
    Threads.stopEventLoop(clientLoop);
    Threads.stopEventLoop(networkLoop);
    worker.shutdownNow();
  }

  private static Channel connect(EventLoop loop, InetSocketAddress address) throws IOException {
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(CONNECT_TIMEOUT_MS);
    while (true) {
      ChannelFuture attempt = Sockets.connect(loop, address).awaitUninterruptibly();
      if (attempt.isSuccess()) {
        return attempt.channel();
      }
      if (System.nanoTime() > deadlineNs) {
        throw new IOException(
            "cannot reach the first host; start the same command there: "
                + attempt.cause().getMessage());
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CONNECT_RETRY_MS));
    }
  }

  private void requestClock() {
    coordinator.send(MessageKind.CLOCK, body -> body.writeLong(SharedClock.getLocalTimeUs()));
  }

  private void sendResult(NodeSurvey survey) {
    byte[] lag = distributor.measureLag().join();
    ArbiterResult arbiterResult = arbiter.measure().join();
    runOnClientLoop(
        () -> {
          byte[] json =
              survey
                  .createResult(lag, arbiterResult, clock.getMaxErrorUs(), devices.getLastStartUs())
                  .encode();
          hasSentResult = true;
          coordinator.send(MessageKind.RESULT, body -> body.writeBytes(json));
        });
  }

  private void runOnClientLoop(Threads.IoTask task) {
    clientLoop.execute(Threads.wrapTask(host.getOutcome(), task));
  }
}
