package org.guardmesh.lab.run;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Runs on the first host, on one event loop. It admits the shards, starts the scenario when all of
 * them are ready, serves the clock, and collects the history and the results.
 */
final class Coordinator implements AutoCloseable {
  /** The time from the start message to the first boot. */
  private static final long START_DELAY_US = 200_000;

  private final RunPlan plan;
  private final SharedClock clock;
  private final Arbiter arbiter;
  private final HistoryMerger history;
  private final Consumer<OverloadWarning> warningListener;
  private final CompletableFuture<RunResult> outcome;
  private final EventLoop loop = Threads.createEventLoop("coordinator");
  private final InetSocketAddress address;

  private final Map<Integer, Member> members = new TreeMap<>();
  private final Set<Integer> standbyIndexes = ConcurrentHashMap.newKeySet();
  private final Set<Integer> connectedIndexes = new HashSet<>();
  private final Map<Integer, ShardResult> results = new TreeMap<>();
  private final List<RunResult.HostLoss> hostLosses = new ArrayList<>();

  Coordinator(
      RunPlan plan,
      SharedClock clock,
      Arbiter arbiter,
      HistoryMerger history,
      Consumer<OverloadWarning> warningListener,
      CompletableFuture<RunResult> outcome)
      throws IOException {
    this.plan = plan;
    this.clock = clock;
    this.arbiter = arbiter;
    this.history = history;
    this.warningListener = warningListener;
    this.outcome = outcome;
    try {
      address =
          Sockets.listen(
              loop, plan.hosts().resolveCoordinator(), channel -> new Member(channel).connection);
    } catch (IOException failure) {
      close();
      throw failure;
    }
  }

  InetSocketAddress getAddress() {
    return address;
  }

  /** Returns the hosts whose processes are not all on standby yet. Any thread may call this. */
  List<String> listPendingHosts() {
    return plan.shards().stream()
        .filter(shard -> !standbyIndexes.contains(shard.index()))
        .map(plan::getHostName)
        .distinct()
        .toList();
  }

  @Override
  public void close() {
    Threads.stopEventLoop(loop);
  }

  private void sendToAll(MessageKind kind, Consumer<ByteBuf> bodyWriter) {
    members.values().forEach(member -> member.connection.send(kind, bodyWriter));
  }

  private void startScenario() {
    long epochUs = SharedClock.getLocalTimeUs() + START_DELAY_US - plan.scenario().getStartUs();
    clock.setEpochUs(epochUs);
    sendToAll(MessageKind.START, body -> body.writeLong(epochUs));
  }

  /** Records a lost shard's devices as crashed when it was last heard, and carries on. */
  private void handleLoss(ShardPlan shard, long lastHeardUs) {
    if (lastHeardUs < 0) {
      outcome.completeExceptionally(
          new IOException(
              "host " + plan.getHostName(shard) + " left before time 0; see its output"));
      return;
    }
    DeviceIds devices = new DeviceIds(shard.devices().stream().map(Device::id).sorted().toList());
    continueWith(
        arbiter.powerOff(devices),
        poweredIds -> {
          poweredIds.forEach(
              id -> history.addEvent(new HistoryEvent.Crash(lastHeardUs / 1000.0, id, Disk.KEEP)));
          hostLosses.add(
              new RunResult.HostLoss(plan.getHostName(shard), lastHeardUs / 1e6, devices));
          endShard(shard);
        });
  }

  private void endShard(ShardPlan shard) {
    history.setWatermark(shard.index(), Double.POSITIVE_INFINITY);
    if (results.size() + hostLosses.size() == plan.shards().size()) {
      continueWith(
          arbiter
              .measure()
              .thenCombine(
                  arbiter.finishRecording(),
                  (first, reference) ->
                      RunResult.combine(plan, results, hostLosses, first, reference)),
          result -> history.finish(() -> outcome.complete(result)));
    }
  }

  private <T> void continueWith(CompletableFuture<T> future, Consumer<T> action) {
    Threads.propagateFailure(future.thenAcceptAsync(action, loop), outcome);
  }

  /** One shard's connection. */
  private final class Member implements Connection.Listener {
    final Connection connection;
    private @Nullable ShardPlan shard;

    /** The latest time that the shard has reported; its history is complete up to there. */
    private long lastHeardUs = Long.MIN_VALUE;

    Member(Channel channel) {
      connection = new Connection(channel, this);
    }

    @Override
    public void onMessage(MessageKind kind, ByteBuf body) throws IOException {
      ShardPlan joined = shard;
      if (joined == null) {
        if (kind == MessageKind.JOIN) {
          join(body.readInt(), body.readInt());
        }
        return;
      }
      switch (kind) {
        case EVENT -> {
          lastHeardUs = body.readLong();
          history.addEncodedEvent(ByteBufUtil.getBytes(body));
        }
        case WATERMARK -> {
          lastHeardUs = body.readLong();
          history.setWatermark(joined.index(), lastHeardUs / 1000.0);
        }
        case WARNING -> {
          boolean hasLostFrames = body.readBoolean();
          warningListener.accept(
              new OverloadWarning(body.toString(StandardCharsets.UTF_8), hasLostFrames));
        }
        case CLOCK ->
            connection.send(
                kind,
                reply -> reply.writeLong(body.readLong()).writeLong(SharedClock.getLocalTimeUs()));
        case STANDBY -> {
          standbyIndexes.add(joined.index());
          if (standbyIndexes.size() == plan.shards().size()) {
            sendToAll(MessageKind.CONNECT, reply -> {});
          }
        }
        case CONNECT -> {
          connectedIndexes.add(joined.index());
          if (connectedIndexes.size() == plan.shards().size()) {
            continueWith(arbiter.connectPeers(), unused -> startScenario());
          }
        }
        case RESULT -> {
          results.put(joined.index(), ShardResult.decode(ByteBufUtil.getBytes(body)));
          endShard(joined);
        }
        default -> throw new IOException("a shard cannot send " + kind);
      }
    }

    private void join(int index, int fingerprint) {
      if (fingerprint != plan.fingerprint()) {
        connection.abort("their scenarios, seeds or host options differ");
      } else if (members.putIfAbsent(index, this) != null) {
        connection.abort("another host has joined with the same --host");
      } else {
        shard = plan.shards().get(index);
        if (shard.hostIndex() != 0) {
          connection.enableTimeout();
        }
      }
    }

    @Override
    public void onClose(@Nullable Throwable cause) {
      if (shard != null && !results.containsKey(shard.index())) {
        handleLoss(shard, lastHeardUs);
      }
    }
  }
}
