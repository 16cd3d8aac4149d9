package org.guardmesh.core.transport;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.coding.ErasureCode;

/**
 * Sends one stream's chunks as bursts of coded symbols.
 *
 * <p>After a radio burst it leaves room for the next two hops to forward it: they are hidden from
 * this node, and would collide with its next burst at the node in between.
 */
final class Transmitter {
  private static final int HIDDEN_HOP_COUNT = 2;

  /** A burst is built only when the radio is about to send it, so that its advert is current. */
  private static final long MAX_BACKLOG_US = 3_000;

  /** Base video that would wait longer for an uplink is shed. */
  private static final long MAX_UPLINK_BACKLOG_US = 400_000;

  private static final long COPY_SPACING_US = 300;

  /** On slow hosts a retry takes 40 ms, so copies are spaced to outlast a hidden node's burst. */
  private static final long PARITY_SPACING_US = 3_500;

  /** Why a burst is sent. When requests merge, the last in this order prevails. */
  private enum Purpose {
    PUSH,
    REPAIR,
    FORWARD
  }

  private static final class Job {
    final Chunk chunk;
    final Outlet outlet;
    int count;
    long readyUs;
    Purpose purpose;

    Job(Chunk chunk, Outlet outlet, int count, long readyUs, Purpose purpose) {
      this.chunk = chunk;
      this.outlet = outlet;
      this.count = count;
      this.readyUs = readyUs;
      this.purpose = purpose;
    }
  }

  private final Stream stream;
  private final Transport transport;
  private final Timer timer;
  private final List<Job> jobs = new ArrayList<>(0);
  private long pacedUntilUs;
  private long sentUs = Stream.LONG_AGO_US;

  Transmitter(Stream stream, Transport transport) {
    this.stream = stream;
    this.transport = transport;
    timer = transport.context.createTimer(this::sendReadyJobs);
  }

  /** Keeps whole chunks off the radio until {@code timeUs}. */
  void holdUntil(long timeUs) {
    pacedUntilUs = Math.max(pacedUntilUs, timeUs);
  }

  long getSentUs() {
    return sentUs;
  }

  /** Queues a whole chunk, to be sent no earlier than {@code readyUs}. */
  void forward(Chunk chunk, Outlet outlet, long readyUs) {
    enqueue(chunk, outlet, chunk.getHeader().getSymbolCount(), readyUs, Purpose.FORWARD);
  }

  /** Queues a whole chunk for this node's candidates. It is not sent if another node overtakes. */
  void push(Chunk chunk, Outlet outlet, int count, long nowUs) {
    enqueue(chunk, outlet, count, nowUs, Purpose.PUSH);
  }

  /** Queues {@code count} more symbols, unless the request crossed a burst that may satisfy it. */
  void repair(Chunk chunk, Outlet outlet, int count, long nowUs) {
    if (outlet.medium() != Medium.RADIO
        || nowUs >= chunk.sentUntilUs + transport.channel.getLatencyUs()
        || chunk.sentUntilUs == 0) {
      int symbolCount = chunk.getHeader().getSymbolCount();
      enqueue(chunk, outlet, Math.min(count, symbolCount), nowUs, Purpose.REPAIR);
    }
  }

  private void enqueue(Chunk chunk, Outlet outlet, int count, long readyUs, Purpose purpose) {
    timer.scheduleNoLaterThan(readyUs);
    for (Job job : jobs) {
      if (job.chunk.equals(chunk) && job.outlet.equals(outlet)) {
        job.count = Math.max(job.count, count);
        job.readyUs = Math.min(job.readyUs, readyUs);
        job.purpose = purpose.compareTo(job.purpose) > 0 ? purpose : job.purpose;
        return;
      }
    }
    jobs.add(new Job(chunk, outlet, count, readyUs, purpose));
  }

  private void sendReadyJobs() {
    long nowUs = transport.getNowUs();
    jobs.removeIf(job -> isObsolete(job, nowUs));
    while (!jobs.isEmpty()) {
      Job next = null;
      long wakeUs = Timer.NEVER;
      boolean hasBaseJob = false;
      for (Job job : jobs) {
        long startUs = getStartUs(job, nowUs);
        hasBaseJob |= job.chunk.layer == 0;
        if (startUs > nowUs) {
          wakeUs = Math.min(wakeUs, startUs);
        } else if (next == null
            || job.chunk.layer < next.chunk.layer
            || (job.chunk.layer == next.chunk.layer && job.chunk.sequence < next.chunk.sequence)) {
          next = job;
        }
      }
      if (next == null) {
        // Every neighbor that defers to one burst would otherwise start in the same slot.
        timer.scheduleAt(
            wakeUs
                + (wakeUs == transport.channel.getQuietUs()
                        || wakeUs == transport.channel.getClearAheadUs()
                    ? transport.channel.drawBackoffUs() * (hasBaseJob ? 2 : 5) / 5
                    : 0));
        return;
      }
      jobs.remove(next);
      if (next.count > 1 && next.chunk.getHeader().getSymbolCount() == 1) {
        // Copies that were queued together would share one datagram, and its fate.
        long spacingUs = stream.isLatencyBound() ? PARITY_SPACING_US : COPY_SPACING_US;
        jobs.add(new Job(next.chunk, next.outlet, next.count - 1, nowUs + spacingUs, next.purpose));
        next.count = 1;
      }
      sendBurst(next, nowUs);
    }
  }

  private boolean isObsolete(Job job, long nowUs) {
    Chunk chunk = job.chunk;
    if (chunk.expiryUs < nowUs
        || stream.isAbandoned(chunk, nowUs)
        || (chunk.layer > 0 && nowUs - job.readyUs > Stream.ENHANCEMENT_DELAY_LIMIT_US)) {
      transport.counters.increment(MediaCounter.MEDIA_DROPPED_EXPIRED);
      return true;
    }
    Neighbor peer = job.outlet.peer();
    if (peer != null
        && !stream.isVoice
        && transport.link.getBacklogUs(peer, stream.getTrafficClass(chunk))
            > (chunk.layer == 0 ? MAX_UPLINK_BACKLOG_US : MAX_UPLINK_BACKLOG_US / 8)) {
      transport.counters.increment(MediaCounter.MEDIA_DROPPED_SHED);
      return true;
    }
    return job.purpose == Purpose.PUSH
        ? !stream.push.isHolding(chunk)
        : job.purpose == Purpose.FORWARD && job.outlet.medium() == Medium.LAN && chunk.isOnLan;
  }

  private long getStartUs(Job job, long nowUs) {
    if (job.outlet.medium() != Medium.RADIO || stream.isVoice) {
      return job.readyUs;
    }
    long startUs = Math.max(job.readyUs, transport.channel.getQuietUs());
    boolean isHolding = stream.push.isHolding(job.chunk);
    if (job.purpose != Purpose.REPAIR
        || (!isHolding && job.count == job.chunk.getHeader().getSymbolCount())) {
      startUs =
          Math.max(
              startUs,
              isHolding
                  ? Math.max(pacedUntilUs, transport.channel.getClearAheadUs())
                  : pacedUntilUs);
    }
    if (startUs > nowUs) {
      return startUs;
    }
    long backlogUs = transport.link.getBacklogUs(stream.getTrafficClass(job.chunk));
    return backlogUs > MAX_BACKLOG_US ? nowUs + backlogUs - MAX_BACKLOG_US / 2 : startUs;
  }

  private void sendBurst(Job job, long nowUs) {
    Chunk chunk = job.chunk;
    ChunkHeader header = chunk.getHeader();
    TrafficClass trafficClass = stream.getTrafficClass(chunk);
    long endUs = nowUs;
    sentUs = nowUs;
    if (job.outlet.medium() == Medium.RADIO) {
      long burstUs = transport.channel.estimateBurstEndUs(header, job.count, nowUs) - nowUs;
      endUs += transport.link.getBacklogUs(trafficClass) + burstUs;
      chunk.sentUntilUs = endUs;
      stream.forwarder.addAirtime(job.count * header.getSymbolAirtimeUs());
      pacedUntilUs = Math.max(pacedUntilUs, endUs + burstUs * HIDDEN_HOP_COUNT);
    }
    chunk.isOnLan |= job.outlet.medium() == Medium.LAN;
    if (chunk.nextIndex < 0) {
      // Forwarders start at different indexes, so that their symbols add up at an overhearer.
      chunk.nextIndex =
          stream.isSource ? 0 : transport.context.getRandom().nextInt(ErasureCode.INDEX_COUNT);
    }
    Advert advert = stream.createAdvert(job.outlet, nowUs);
    Custody custody = stream.push.onBurst(chunk, job.outlet, endUs);
    String label = stream.isVoice ? stream.getLabel() : "";
    long deadlineUs = chunk.layer == 0 ? chunk.expiryUs : nowUs + Stream.ENHANCEMENT_DELAY_LIMIT_US;
    // A chunk of one symbol needs no coding: every symbol is a copy.
    ErasureCode code =
        header.getSymbolCount() == 1
            ? null
            : new ErasureCode(chunk.getData(), header.getSymbolCount());
    for (int remaining = job.count - 1; remaining >= 0; remaining--) {
      int index = code == null ? 0 : chunk.nextIndex++ % ErasureCode.INDEX_COUNT;
      byte[] payload = code == null ? chunk.getData() : code.encode(index);
      job.outlet.send(
          transport.link,
          trafficClass,
          new Symbol(
              advert,
              header,
              chunk.getCaptureUs(),
              stream.isSource ? 0 : stream.clock.getDepth(),
              index,
              remaining,
              custody,
              label,
              payload),
          deadlineUs);
    }
    transport.counters.add(
        job.purpose == Purpose.REPAIR
            ? MediaCounter.MEDIA_SYMBOLS_REPAIRED
            : MediaCounter.MEDIA_SYMBOLS_FORWARDED,
        job.count);
  }
}
