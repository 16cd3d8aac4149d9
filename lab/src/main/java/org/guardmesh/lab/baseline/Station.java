package org.guardmesh.lab.baseline;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.WireWriter;

/** A baseline node's clock, timers and interfaces: aggregated broadcast and queued unicast. */
final class Station {
  private static final AccessClass CONTROL_CLASS = AccessClass.VI;

  /** Linux's default queue discipline holds this many packets above the driver's queue. */
  private static final int MAX_QUEUED_UNICASTS = 1000;

  private static final int MAX_DRIVER_QUEUE_LENGTH = 32;
  private static final long DRAIN_INTERVAL_US = 2000;

  final NodeContext context;
  final Settings settings;
  final Counters<BaselineCounter> counters;
  final int deviceId;

  private final List<Medium> media;
  private final Bundle controlBundle;
  private final Map<AccessClass, Bundle> dataBundles = new EnumMap<>(AccessClass.class);
  private final Map<AccessClass, Bundle> radioStreamBundles = new EnumMap<>(AccessClass.class);
  private final ArrayDeque<Runnable> videoQueue = new ArrayDeque<>();
  private final Timer drainTimer;

  Station(NodeContext context, Settings settings) {
    this.context = context;
    this.settings = settings;
    counters = context.getCounters(BaselineCounter.class);
    deviceId = context.getDeviceId();
    media =
        Arrays.stream(new Medium[] {Medium.RADIO, Medium.LAN})
            .filter(context.getConfig().media()::contains)
            .toList();
    controlBundle = new Bundle(media, CONTROL_CLASS, settings.getUs(Setting.CONTROL_JITTER_MS));
    drainTimer = context.createTimer(this::drainVideoQueue);
  }

  /** Runs {@code action} at {@code intervalUs} less a random quarter, as RFC 5148 advises. */
  void repeat(long intervalUs, Runnable action) {
    new Repeater(intervalUs, action).timer.scheduleAt(context.getNowUs() + drawUs(intervalUs));
  }

  long drawUs(long maxUs) {
    return context.getRandom().nextLong(maxUs + 1);
  }

  /** Adds a control message to the next control packet. */
  void broadcastControl(Packet.Part part) {
    controlBundle.add(part);
  }

  /**
   * Starts {@code timer} with the delay that a control message would wait, unless it is pending.
   */
  void scheduleWithControlJitter(Timer timer) {
    if (!timer.isPending()) {
      timer.scheduleAt(context.getNowUs() + drawUs(controlBundle.maxJitterUs));
    }
  }

  /** Sends the pending control messages now. */
  void flushControl() {
    controlBundle.flush();
  }

  void broadcastData(Packet.Data data) {
    if (data.port() == Packet.Port.ALERT && media.contains(Medium.RADIO)) {
      counters.increment(BaselineCounter.BASELINE_ALERT_TRANSMISSIONS);
    }
    dataBundles
        .computeIfAbsent(
            data.port().accessClass,
            accessClass -> new Bundle(media, accessClass, settings.getUs(Setting.DATA_JITTER_MS)))
        .add(data);
  }

  void broadcastStreamData(Medium medium, Packet.StreamData data) {
    AccessClass accessClass = data.port().accessClass;
    if (medium == Medium.LAN) {
      sendPart(medium, Host.BROADCAST, accessClass, data);
      return;
    }
    radioStreamBundles
        .computeIfAbsent(
            accessClass,
            unused ->
                new Bundle(List.of(medium), accessClass, settings.getUs(Setting.DATA_JITTER_MS)))
        .add(data);
  }

  void unicastControl(Neighborhood.Link link, Packet.Part part) {
    sendPart(link.medium, link.address, CONTROL_CLASS, part);
  }

  private void sendPart(Medium medium, long address, AccessClass accessClass, Packet.Part part) {
    WireWriter writer = new WireWriter();
    writer.writeU16(deviceId);
    part.encode(writer);
    context.getHost().send(medium, address, accessClass, writer.toByteArray());
  }

  void unicast(Neighborhood.Link link, Packet.Data data) {
    Runnable send = () -> sendPart(link.medium, link.address, data.port().accessClass, data);
    if (data.port() != Packet.Port.VIDEO || link.medium != Medium.RADIO) {
      send.run();
    } else if (videoQueue.size() == MAX_QUEUED_UNICASTS) {
      counters.increment(BaselineCounter.QUEUE_FULL);
    } else {
      videoQueue.add(send);
      drainVideoQueue();
    }
  }

  private void drainVideoQueue() {
    AccessClass accessClass = Packet.Port.VIDEO.accessClass;
    while (!videoQueue.isEmpty()) {
      if (context.getHost().getRadioQueueLength(accessClass) >= MAX_DRIVER_QUEUE_LENGTH) {
        drainTimer.scheduleNoLaterThan(context.getNowUs() + DRAIN_INTERVAL_US);
        return;
      }
      videoQueue.remove().run();
    }
  }

  private final class Repeater {
    private final long intervalUs;
    private final Runnable action;
    private final Timer timer = context.createTimer(this::run);

    Repeater(long intervalUs, Runnable action) {
      this.intervalUs = intervalUs;
      this.action = action;
    }

    private void run() {
      timer.scheduleAt(context.getNowUs() + intervalUs - drawUs(intervalUs / 4));
      action.run();
    }
  }

  /**
   * Broadcast messages that wait for one random delay. The packets of a burst then leave together,
   * so that neighbors, which heard the same burst, do not all contend for the medium at once.
   */
  private final class Bundle {
    private final List<Medium> targetMedia;
    private final AccessClass accessClass;
    private final long maxJitterUs;
    private final List<Packet.Part> parts = new ArrayList<>();
    private final WireWriter writer = new WireWriter();
    private final Timer timer = context.createTimer(this::flush);

    Bundle(List<Medium> targetMedia, AccessClass accessClass, long maxJitterUs) {
      this.targetMedia = targetMedia;
      this.accessClass = accessClass;
      this.maxJitterUs = maxJitterUs;
    }

    void add(Packet.Part part) {
      parts.add(part);
      if (!timer.isPending()) {
        timer.scheduleAt(context.getNowUs() + drawUs(maxJitterUs));
      }
    }

    void flush() {
      timer.cancel();
      startPacket();
      for (Packet.Part part : parts) {
        int previousSize = writer.getSize();
        part.encode(writer);
        if (writer.getSize() > Host.MAX_DATAGRAM_BYTES) {
          writer.truncate(previousSize);
          sendPacket();
          part.encode(writer);
        }
      }
      sendPacket();
      parts.clear();
    }

    private void startPacket() {
      writer.truncate(0);
      writer.writeU16(deviceId);
    }

    private void sendPacket() {
      byte[] bytes = writer.toByteArray();
      targetMedia.forEach(
          medium -> context.getHost().send(medium, Host.BROADCAST, accessClass, bytes));
      startPacket();
    }
  }
}
