package org.guardmesh.core.routing.uplink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.SeedRepetition.countMiss;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.link.UplinkPort;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Probing, failover and bridge election, with the command gradient replaced by a recorder. */
class UplinkServiceTest {
  private static final Link FAST_CELL = new Link(0, 25_000, 10_000);
  private static final Link CHOKED_CELL = new Link(0.1, 250_000, 300_000);

  private record Note(int value) implements Message {
    static final MessageType<Note> TYPE =
        new MessageType<>(15, reader -> new Note(reader.readU8()));

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(value);
    }
  }

  /** A message of 1,000 bytes. */
  private record VideoChunk(int index) implements Message {
    static final int WORD_COUNT = 500;
    static final MessageType<VideoChunk> TYPE = new MessageType<>(14, VideoChunk::decode);

    static VideoChunk decode(WireReader reader) {
      IntStream.range(1, WORD_COUNT).forEach(unused -> reader.readU16());
      return new VideoChunk(reader.readU16());
    }

    @Override
    public MessageType<?> getType() {
      return TYPE;
    }

    @Override
    public void encode(WireWriter writer) {
      IntStream.range(0, WORD_COUNT).forEach(unused -> writer.writeU16(index));
    }
  }

  private static final class Station implements UplinkService.Gradient {
    final TestDevice device;
    final List<Integer> notes = new ArrayList<>();
    LinkLayer link;
    UplinkService service;
    boolean hasMeshPath = true;
    Neighbor offeredRelay;
    long offeredRoundTripUs;

    Station(TestDevice device) {
      this.device = device;
    }

    void boot() {
      TestDevice.LinkStack stack = device.bootLinkStack();
      link = stack.link();
      service = new UplinkService(stack.context(), link, this);
      link.register(Note.TYPE, (sender, note) -> notes.add(note.value()));
      link.register(VideoChunk.TYPE, (sender, chunk) -> notes.add(chunk.index()));
    }

    @Override
    public boolean isCommand() {
      return true;
    }

    @Override
    public List<Integer> listEnrolledRelayIds() {
      return List.of();
    }

    @Override
    public List<Integer> listRelayIdsOffLan() {
      return List.of();
    }

    @Override
    public long getMeshPathAgeUs() {
      return hasMeshPath ? 0 : Long.MAX_VALUE;
    }

    @Override
    public boolean isRelayMissing(int relayId) {
      return false;
    }

    @Override
    public boolean isAnyRelayMissing() {
      return false;
    }

    @Override
    public int getPathSiteId() {
      return 0;
    }

    @Override
    public int getSiteId() {
      return 0;
    }

    @Override
    public boolean areAllRelaysMissing() {
      return false;
    }

    @Override
    public void setUplink(Neighbor relay, long roundTripUs) {
      offeredRelay = relay;
      offeredRoundTripUs = roundTripUs;
    }
  }

  private final TestNetwork network = new TestNetwork(1);
  private final List<Station> guards = new ArrayList<>();
  private final List<Station> relays = new ArrayList<>();

  @Test
  void shouldElectOneProberInANeighborhood() {
    bootVenue(30, 30, FAST_CELL);
    network.runForMs(15_000);
    assertThat(guards).filteredOn(guard -> guard.offeredRelay != null).hasSize(1);
    assertThat(getBridges()).isEmpty();
  }

  @Test
  void shouldOfferAPathOneRoundTripAfterActivation() {
    bootVenue(1, 0, FAST_CELL);
    runActiveForMs(100);
    assertThat(guards.get(0).offeredRoundTripUs).isBetween(50_000L, 71_000L);
  }

  @Test
  void shouldFailOverToTheOtherRelayWithin400Ms() {
    bootVenue(1, 0, FAST_CELL);
    runActiveForMs(3000);
    int failedId = guards.get(0).offeredRelay.getId();
    relays.get(failedId - 101).device.crash();
    runActiveForMs(400);
    assertThat(guards.get(0).offeredRelay.getId()).isNotEqualTo(failedId);
  }

  @Test
  void shouldWithdrawAPathThatFailsInEitherDirectionAndReturnToIt() {
    bootVenue(1, 0, FAST_CELL);
    Station guard = guards.get(0);
    for (boolean isUpstream : new boolean[] {true, false}) {
      runActiveForMs(5000);
      assertThat(guard.offeredRelay).isNotNull();
      assertThat(guard.offeredRoundTripUs).isLessThan(100_000);
      for (Station relay : relays) {
        TestDevice sender = isUpstream ? guard.device : relay.device;
        network.setLink(Medium.UPLINK, sender, isUpstream ? relay.device : guard.device, null);
      }
      runActiveForMs(500);
      assertThat(guard.offeredRelay).isNull();
      setCell(guard, FAST_CELL);
    }
  }

  @Test
  void shouldStopPreferringAFlappingPath() {
    bootVenue(1, 0, FAST_CELL);
    Station guard = guards.get(0);
    int preferredCount = 0;
    for (int cycle = 0; cycle < 20; cycle++) {
      setCell(guard, FAST_CELL);
      runActiveForMs(3000);
      assertThat(guard.offeredRelay).isNotNull();
      preferredCount += guard.offeredRoundTripUs < 100_000 ? 1 : 0;
      setCell(guard, null);
      runActiveForMs(1000);
    }
    assertThat(preferredCount).isBetween(1, 3);
    setCell(guard, FAST_CELL);
    runActiveForMs(18_000);
    assertThat(guard.offeredRoundTripUs).isLessThan(100_000);
  }

  @Test
  void shouldBridgeALoneGuardThroughAChokedCell() {
    bootVenue(1, 0, CHOKED_CELL);
    Station guard = guards.get(0);
    guard.hasMeshPath = false;
    network.runForMs(2500);
    for (int value = 0; value < 100; value++) {
      for (Station station : List.of(guard, relays.get(0), relays.get(1))) {
        station.link.broadcast(Medium.UPLINK, TrafficClass.ALERT, new Note(value), Timer.NEVER);
      }
      network.runForMs(200);
      assertThat(guard.service.isBridge()).isTrue();
    }
    assertThat(new HashSet<>(guard.notes).size()).isGreaterThan(75);
    assertThat(relays.get(0).notes.size() + relays.get(1).notes.size()).isGreaterThan(75);
  }

  @Test
  void shouldCarryBroadcastsWithoutAGapWhenOneRelayCrashes() {
    bootVenue(1, 0, FAST_CELL);
    guards.get(0).hasMeshPath = false;
    for (int failedIndex = 0; failedIndex < 2; failedIndex++) {
      network.runForMs(5000);
      relays.get(failedIndex).device.crash();
      guards
          .get(0)
          .link
          .broadcast(Medium.UPLINK, TrafficClass.ALERT, new Note(failedIndex), Timer.NEVER);
      network.runForMs(50);
      assertThat(relays.get(1 - failedIndex).notes).contains(failedIndex);
      relays.get(failedIndex).boot();
    }
  }

  @Test
  void shouldKeepOneBridgeInAnIslandAndReplaceItWithinThreeSeconds() {
    bootVenue(60, 10, FAST_CELL);
    guards.forEach(guard -> guard.hasMeshPath = false);
    network.runForMs(6000);
    assertThat(getBridges()).hasSize(1);

    Station failed = getBridges().get(0);
    failed.device.crash();
    guards.remove(failed);
    network.runForMs(3000);
    assertThat(getBridges()).isNotEmpty();

    guards.forEach(guard -> guard.hasMeshPath = true);
    network.runForMs(8000);
    assertThat(getBridges()).isEmpty();
    assertThat(relays).allMatch(relay -> relay.link.getUplinkPort().getBridges().isEmpty());
  }

  @Test
  void shouldReplaceABridgeThatLosesItsCellBeforeItsAnnouncementExpires() {
    bootVenue(20, 10, FAST_CELL);
    guards.forEach(guard -> guard.hasMeshPath = false);
    network.runForMs(6000);
    Station detached = getBridges().get(0);

    detached.device.detachUplink();
    network.runForMs(700);

    assertThat(getBridges()).isNotEmpty().doesNotContain(detached);
  }

  @Test
  void shouldFindTheOnlyWorkingUplinkAmongBlackHoles() {
    bootVenue(40, 10, null);
    guards.forEach(guard -> guard.hasMeshPath = false);
    network.runForMs(10_000);
    setCell(guards.get(27), FAST_CELL);
    network.runForMs(2000);
    assertThat(getBridges()).containsExactly(guards.get(27));
  }

  /** The bridge has no media for command, so nothing activates its uplink. */
  @Test
  void shouldRecoverTheVideoRateOfABridgeAfterAHandoverAndAQueue() {
    bootVenue(1, 0, FAST_CELL);
    Station guard = guards.get(0);
    guard.hasMeshPath = false;
    network.runForMs(5000);
    Neighbor relay = guard.offeredRelay;
    UplinkPort port = guard.link.getUplinkPort();
    port.setPathState(relay, 1, false);
    port.adaptRate(relay, true, 400_000);

    // 320 kbps for 10 s.
    for (int index = 0; index < 400; index++) {
      long deadlineUs = guard.device.getTimeUs() + 500_000;
      guard.link.unicast(relay, TrafficClass.BASE_VIDEO, new VideoChunk(index), deadlineUs);
      network.runForMs(25);
    }
    network.runForMs(1000);

    assertThat(relays.get(relay.getId() - 101).notes)
        .containsAll(IntStream.range(200, 400).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"40, 125, 0", "40, 160, 0", "40, 230, 0", "76, 76, 25"})
  void shouldSendVideoBesideVoiceToAGuardOnALongIdlePath(
      int firstRoundTripMs, int roundTripMs, int jitterMs) {
    assertThat(countVideoBesideVoice(firstRoundTripMs, roundTripMs, jitterMs)).isEqualTo(1000);
  }

  /** Two thirds of the seeds lose some chunks (viewer-3). */
  @Test
  @RepeatOverSeeds(seedCount = 30, maxMissCount = 27)
  void shouldSendMostVideoBesideVoiceIfTheRoundTripIsNearAMultipleOfTheProbeInterval() {
    long chunkCount = countVideoBesideVoice(178, 178, 2);
    assertThat(chunkCount).isGreaterThan(700);
    countMiss(() -> assertThat(chunkCount).isEqualTo(1000));
  }

  @ParameterizedTest
  @CsvSource({"120, 178, 2", "40, 200, 0"})
  void losesVideoBesideVoiceOnSomeLongIdlePaths(
      int firstRoundTripMs, int roundTripMs, int jitterMs) {
    long chunkCount = countVideoBesideVoice(firstRoundTripMs, roundTripMs, jitterMs);
    assertThat(guards.get(0).notes)
        .as("voice messages")
        .filteredOn(index -> index == 0)
        .hasSizeGreaterThanOrEqualTo(1500);
    KnownIssues.expectIntermittentFailure("viewer-3", () -> assertThat(chunkCount).isEqualTo(1000));
  }

  /** Returns how many of the relay's last 1,000 chunks reach the guard after a handover. */
  private long countVideoBesideVoice(int firstRoundTripMs, int roundTripMs, int jitterMs) {
    bootVenue(1, 0, new Link(0, 500L * firstRoundTripMs, 1000L * jitterMs));
    runActiveForMs(3000);
    Station guard = guards.get(0);
    setCell(guard, new Link(0, 500L * roundTripMs, 1000L * jitterMs));
    runActiveForMs(5000);
    Station relay = relays.get(guard.offeredRelay.getId() - 101);
    Neighbor peer = relay.link.findNeighbor(Medium.UPLINK, 1);

    // 800 kbps for 15 s.
    for (int index = 0; index < 1500; index++) {
      long deadlineUs = relay.device.getTimeUs() + 500_000;
      relay.link.unicast(peer, TrafficClass.VOICE, new Note(0), deadlineUs);
      relay.link.unicast(peer, TrafficClass.BASE_VIDEO, new VideoChunk(index), deadlineUs);
      guard.service.activate();
      network.runForMs(10);
    }
    runActiveForMs(1000);

    return guard.notes.stream().filter(index -> index >= 500).count();
  }

  @Test
  void shouldStopVideoOnceAFastPathIsDown() {
    bootVenue(1, 0, FAST_CELL);
    runActiveForMs(3000);
    Station guard = guards.get(0);
    Neighbor relay = guard.offeredRelay;
    relays.forEach(each -> network.setLink(Medium.UPLINK, each.device, guard.device, null));

    for (int index = 0; index < 14; index++) {
      long deadlineUs = guard.device.getTimeUs() + 50_000;
      guard.link.unicast(relay, TrafficClass.BASE_VIDEO, new Note(index), deadlineUs);
      runActiveForMs(100);
    }

    assertThat(relays.get(relay.getId() - 101).notes).hasSizeBetween(1, 5);
  }

  @Test
  void shouldPushAlertsToANewBridgeThatHasSentADigestButNoSummary() throws Exception {
    Station guard = new Station(network.addDevice(1, Role.GUARD, Medium.RADIO, Medium.UPLINK));
    TestDevice relay = network.addDevice(2, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice screen = network.addDevice(3, Role.SCREEN, Medium.LAN);
    String id = AlertClient.bootAll(List.of(screen, relay)).get(0).send("alert");
    network.runForMs(3000);
    guard.hasMeshPath = false;
    guard.boot();
    guard.link.addBeaconSource((medium, beacon) -> beacon.add(new Digest(0, 0, List.of())));
    List<AlertRecord> records = new ArrayList<>();
    guard.link.register(Bundle.TYPE, (sender, bundle) -> records.addAll(bundle.records()));

    network.connect(Medium.UPLINK, guard.device, relay, FAST_CELL);
    network.runForMs(3000);

    assertThat(records).map(record -> record.getId().toString()).containsExactly(id);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "6, true"})
  void shouldTakeAlertsAsOverdueOnlyIfABridgeLacksOneForASecond(int lagCount, boolean isOverdue)
      throws Exception {
    Station guard = new Station(network.addDevice(1, Role.GUARD, Medium.RADIO, Medium.UPLINK));
    TestDevice relay = network.addDevice(2, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice screen = network.addDevice(3, Role.SCREEN, Medium.LAN);
    AlertClient sender = AlertClient.bootAll(List.of(screen, relay)).get(0);
    List<String> alertIds = new ArrayList<>();
    guard.hasMeshPath = false;
    guard.boot();
    network.connect(Medium.UPLINK, guard.device, relay, new Link(0, 150_000, 0));
    network.runForMs(5000);
    guard.link.addBeaconSource(
        (medium, beacon) ->
            beacon.add(new Digest(Math.max(0, alertIds.size() - lagCount), 0, List.of())));

    for (int index = 0; index < 12; index++) {
      alertIds.add(sender.send("alert " + index));
      network.runForMs(400);
    }

    assertThat(guard.link.getUplinkPort().isVideoHeld(guard.offeredRelay)).isEqualTo(isOverdue);
  }

  /** Boots a line of guards, where each hears the {@code reach} nearest on either side. */
  private void bootVenue(int guardCount, int reach, Link cell) {
    for (int relayId = 101; relayId <= 102; relayId++) {
      relays.add(new Station(network.addDevice(relayId, Role.RELAY, Medium.LAN, Medium.UPLINK)));
    }
    for (int index = 0; index < guardCount; index++) {
      Station guard =
          new Station(network.addDevice(index + 1, Role.GUARD, Medium.RADIO, Medium.UPLINK));
      for (Station other : guards.subList(Math.max(0, index - reach), index)) {
        network.connect(guard.device, other.device);
      }
      setCell(guard, cell);
      guards.add(guard);
    }
    relays.forEach(Station::boot);
    guards.forEach(Station::boot);
  }

  private void setCell(Station guard, Link cell) {
    relays.forEach(relay -> network.connect(Medium.UPLINK, guard.device, relay.device, cell));
  }

  private void runActiveForMs(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      guards.get(0).service.activate();
      network.runForMs(100);
    }
  }

  private List<Station> getBridges() {
    return guards.stream().filter(guard -> guard.service.isBridge()).toList();
  }
}
