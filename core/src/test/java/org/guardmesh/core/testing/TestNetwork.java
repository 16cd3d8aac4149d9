package org.guardmesh.core.testing;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;

/**
 * In-memory devices on an explicit link graph, in virtual time. Links have loss and delay, and no
 * contention: airtime belongs to the emulator's tests.
 *
 * <p>Add the devices first, because the roster is fixed by the first boot. LAN devices all hear
 * each other. Radio and uplink links exist only after {@link #connect} or {@link #setLink}. A
 * device's address is its index in order of addition.
 */
public final class TestNetwork {
  /** One direction of a link. */
  public record Link(double loss, long delayUs, long jitterUs, int signalDbm) {
    public static final Link CLEAN = new Link(0, 300, 0);

    public Link(double loss, long delayUs, long jitterUs) {
      this(loss, delayUs, jitterUs, Host.SIGNAL_UNAVAILABLE);
    }
  }

  /** A datagram that a device sent. */
  public record Transmission(
      long timeUs, TestDevice sender, Medium medium, long address, byte[] bytes) {}

  private record Event(long timeUs, long order, Runnable action) {}

  private record LinkKey(Medium medium, TestDevice sender, TestDevice receiver) {}

  private final SplittableRandom random;
  private final String talkgroup;
  private final List<TestDevice> devices = new ArrayList<>();
  private final Map<LinkKey, Link> links = new HashMap<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::timeUs).thenComparingLong(Event::order));
  private final VenueAuthority authority = VenueAuthority.create(new byte[32]);
  private boolean isEnrolled;
  private Consumer<Transmission> observer = transmission -> {};
  private long nowUs;
  private long eventCount;

  public TestNetwork(long seed) {
    this(seed, "all");
  }

  /** Creates a network whose devices are all members of {@code talkgroup}. */
  public TestNetwork(long seed, String talkgroup) {
    this.talkgroup = talkgroup;
    random = new SplittableRandom(seed + SeedRepetition.getSeedOffset());
  }

  /** Returns a listener that ignores every event. */
  public static ClientListener createSilentListener() {
    return (ClientListener)
        Proxy.newProxyInstance(
            ClientListener.class.getClassLoader(),
            new Class<?>[] {ClientListener.class},
            (proxy, method, arguments) -> null);
  }

  /** Adds a device that is switched off. Two devices with one ID are clones. */
  public TestDevice addDevice(int deviceId, Role role, Medium... media) {
    return addDevice(deviceId, role, new Position(0, 0), media);
  }

  public TestDevice addDevice(int deviceId, Role role, Position post, Medium... media) {
    return addDevice(
        new Member(deviceId, "device-" + deviceId, role, post, List.of(talkgroup)), media);
  }

  public TestDevice addObserver(int deviceId, Medium... media) {
    return addDevice(
        new Member(
            deviceId,
            "device-" + deviceId,
            Role.SCREEN,
            new Position(0, 0),
            List.of(talkgroup),
            true),
        media);
  }

  private TestDevice addDevice(Member member, Medium... media) {
    TestDevice device = new TestDevice(this, devices.size(), member, Set.of(media), random.split());
    devices.add(device);
    return device;
  }

  /** Adds guards with a radio and the IDs 1 to {@code count}. */
  public List<TestDevice> addGuards(int count) {
    List<TestDevice> guards = new ArrayList<>();
    for (int deviceId = 1; deviceId <= count; deviceId++) {
      guards.add(addDevice(deviceId, Role.GUARD, Medium.RADIO));
    }
    return guards;
  }

  /** Joins two devices by a clean radio link. */
  public void connect(TestDevice first, TestDevice second) {
    connect(Medium.RADIO, first, second, Link.CLEAN);
  }

  /** Sets both directions of a link; null removes it. */
  public void connect(Medium medium, TestDevice first, TestDevice second, Link link) {
    setLink(medium, first, second, link);
    setLink(medium, second, first, link);
  }

  /** Joins every pair of {@code group} by {@code link} on the radio. */
  public void connectAll(List<TestDevice> group, Link link) {
    for (int index = 0; index < group.size(); index++) {
      for (TestDevice other : group.subList(0, index)) {
        connect(Medium.RADIO, group.get(index), other, link);
      }
    }
  }

  /** Sets one direction of a link; null removes it. */
  public void setLink(Medium medium, TestDevice sender, TestDevice receiver, Link link) {
    links.put(new LinkKey(medium, sender, receiver), link);
  }

  /** Calls {@code observer} for each datagram sent, in place of the previous observer. */
  public void setObserver(Consumer<Transmission> observer) {
    this.observer = observer;
  }

  public VenueAuthority getAuthority() {
    return authority;
  }

  /** Returns the true time, which no device can read. */
  public long getNowUs() {
    return nowUs;
  }

  /** Polls every device, so that calls made by the test take effect, then advances the time. */
  public void runForMs(long durationMs) {
    devices.forEach(TestDevice::poll);
    long endUs = nowUs + 1000 * durationMs;
    while (!events.isEmpty() && events.peek().timeUs() <= endUs) {
      Event event = events.remove();
      nowUs = event.timeUs();
      event.action().run();
    }
    nowUs = endUs;
  }

  void schedule(long delayUs, Runnable action) {
    events.add(new Event(nowUs + delayUs, eventCount++, action));
  }

  Credentials issueCredentials(Member member) {
    if (!isEnrolled) {
      isEnrolled = true;
      authority.enroll(devices.stream().map(TestDevice::getMember).distinct().toList());
    }
    return authority.issueCredentials(member.id());
  }

  NodeConfig createConfig(Member member, Set<Medium> media) {
    List<Long> relayAddresses =
        devices.stream()
            .filter(device -> device.getMember().role() == Role.RELAY)
            .map(TestDevice::getAddress)
            .toList();
    return new NodeConfig(
        member.id(),
        member.name(),
        member.role(),
        member.talkgroups(),
        member.post(),
        media,
        relayAddresses);
  }

  void send(TestDevice sender, Medium medium, long address, byte[] bytes) {
    observer.accept(new Transmission(nowUs, sender, medium, address, bytes));
    Datagram datagram = new Datagram(bytes);
    for (TestDevice receiver : devices) {
      if (receiver == sender || (address != Host.BROADCAST && address != receiver.getAddress())) {
        continue;
      }
      Link fallback = medium == Medium.LAN && receiver.hasMedium(medium) ? Link.CLEAN : null;
      Link link = links.getOrDefault(new LinkKey(medium, sender, receiver), fallback);
      if (link != null && random.nextDouble() >= getLoss(link, medium, address)) {
        schedule(
            link.delayUs() + random.nextLong(link.jitterUs() + 1),
            () -> receiver.receive(medium, sender.getAddress(), datagram, link.signalDbm()));
      }
    }
  }

  /** The radio makes seven attempts at a unicast. */
  private static double getLoss(Link link, Medium medium, long address) {
    return medium == Medium.RADIO && address != Host.BROADCAST
        ? Math.pow(link.loss(), 7)
        : link.loss();
  }
}
