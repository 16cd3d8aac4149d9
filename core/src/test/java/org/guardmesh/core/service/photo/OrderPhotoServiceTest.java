package org.guardmesh.core.service.photo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.guardmesh.core.airtime.CongestionSignal;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.footage.PhotoId;
import org.guardmesh.core.testing.FaultyDisk;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A screen, with a second one on its LAN, reaches guards 1 to 4 over a chain of radio hops. */
class OrderPhotoServiceTest {
  private static final byte[] PHOTO = TestPhotos.createPhoto(1);
  private static final PhotoId PHOTO_ID = PhotoId.compute(PHOTO);
  private static final int SOURCE_SYMBOL_COUNT = PhotoSymbol.countSourceSymbols(PHOTO.length);

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> guards = network.addGuards(4);
  private final TestDevice lastGuard = guards.get(3);
  private final TestDevice screen = network.addDevice(5, Role.SCREEN, Medium.RADIO, Medium.LAN);
  private final TestDevice lanScreen = network.addDevice(6, Role.SCREEN, Medium.LAN);
  private final Map<TestDevice, MeshNode> nodes = new HashMap<>();

  @BeforeEach
  void bootChain() {
    connectChain(TestNetwork.Link.CLEAN);
    guards.forEach(this::boot);
    boot(screen);
    boot(lanScreen);
    network.runForMs(5000);
  }

  private void connectChain(TestNetwork.Link link) {
    for (int index = 0; index < guards.size(); index++) {
      network.connect(
          Medium.RADIO, index == 0 ? screen : guards.get(index - 1), guards.get(index), link);
    }
  }

  private void boot(TestDevice device) {
    nodes.put(device, device.bootNode());
  }

  private OrderPhotoService getPhotos(TestDevice device) {
    return nodes.get(device).getOrderPhotos();
  }

  private String submitOrder(TestDevice sender, PhotoId id) throws RefusedException {
    return nodes
        .get(sender)
        .getAlerts()
        .submitAlert(new Draft(Kind.ORDER, "", true, "Missing child", "all", null, 0, id));
  }

  private String sendPhoto() throws RefusedException {
    return submitOrder(lanScreen, getPhotos(lanScreen).addPhoto(PHOTO));
  }

  private void endOrder(String id) throws RefusedException {
    nodes.get(screen).getAlerts().submitAlert(new Draft(Kind.RESOLVE, "", true, "", id, null, 0));
  }

  private byte[] readPhoto(TestDevice device) throws RefusedException {
    List<byte[]> replies = new ArrayList<>();
    getPhotos(device).readPhoto(PHOTO_ID, 0, replies::add);
    return replies.get(0);
  }

  private static List<String> listPhotoFiles(TestDevice device) {
    return device.listFiles().stream().filter(name -> name.startsWith("order-photo")).toList();
  }

  private long getCount(TestDevice device, PhotoCounter counter) {
    return nodes.get(device).getContext().getCounters(PhotoCounter.class).get(counter);
  }

  private static void assertRefused(ThrowingCallable request, String reason) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            RefusedException.class, refusal -> assertThat(refusal.getReason()).isEqualTo(reason));
  }

  @RepeatOverSeeds(seedCount = 8)
  void photoCrossesTheLanAndLossyHops() throws Exception {
    connectChain(new TestNetwork.Link(0.25, 300, 200));
    sendPhoto();
    network.runForMs(8000);

    for (TestDevice device : nodes.keySet()) {
      assertThat(readPhoto(device)).isEqualTo(PHOTO);
    }
  }

  @Test
  void oneBurstServesAllNeighbors() throws Exception {
    List<TestDevice> group = new ArrayList<>(guards);
    group.add(screen);
    network.connectAll(group, TestNetwork.Link.CLEAN);
    network.runForMs(5000);

    submitOrder(screen, getPhotos(screen).addPhoto(PHOTO));
    network.runForMs(2000);

    long symbolCount = 0;
    for (TestDevice guard : guards) {
      assertThat(readPhoto(guard)).isEqualTo(PHOTO);
      symbolCount += getCount(guard, PhotoCounter.ORDER_PHOTO_SYMBOLS_SENT);
    }
    symbolCount += getCount(screen, PhotoCounter.ORDER_PHOTO_SYMBOLS_SENT);
    // One burst on the LAN and one on the radio, where unicasts would need five.
    assertThat(symbolCount).isLessThan(3L * SOURCE_SYMBOL_COUNT);
  }

  @Test
  void returningGuardGetsThePhotoFromANeighborAfterCommandIsGone() throws Exception {
    lastGuard.crash();
    sendPhoto();
    network.runForMs(10_000);
    screen.crash();
    lanScreen.crash();
    guards.get(2).crash();
    boot(guards.get(2));
    boot(lastGuard);
    network.runForMs(5000);

    assertThat(readPhoto(lastGuard)).isEqualTo(PHOTO);
  }

  @Test
  void screenThatRestartsBeforeAndAfterItsOrderStillSendsThePhoto() throws Exception {
    getPhotos(lanScreen).addPhoto(PHOTO);
    screen.crash();
    network.runForMs(100);
    lanScreen.crash();
    boot(lanScreen);
    network.runForMs(3000);
    submitOrder(lanScreen, PHOTO_ID);
    network.runForMs(3000);
    lanScreen.crash();
    boot(lanScreen);
    boot(screen);
    network.runForMs(8000);

    assertThat(readPhoto(lastGuard)).isEqualTo(PHOTO);
  }

  @Test
  void damagedFileIsFetchedAgain() throws Exception {
    sendPhoto();
    network.runForMs(2000);
    lastGuard.crash();
    String name = listPhotoFiles(lastGuard).get(0);
    lastGuard.getFiles().put(name, Arrays.copyOf(PHOTO, 1000));
    boot(lastGuard);
    network.runForMs(5000);

    assertThat(readPhoto(lastGuard)).isEqualTo(PHOTO);
    assertThat(lastGuard.getFiles().get(name)).isEqualTo(PHOTO);
  }

  @Test
  void endErasesThePhotoAlsoFromDevicesThatWereOffOrOutOfRange() throws Exception {
    String orderId = sendPhoto();
    network.runForMs(2000);
    guards.get(2).crash();
    endOrder(orderId);
    network.runForMs(10_000);
    assertThat(listPhotoFiles(guards.get(2))).hasSize(1);
    assertThat(readPhoto(lastGuard)).isEqualTo(PHOTO);

    boot(guards.get(2));
    network.runForMs(8000);

    for (TestDevice device : nodes.keySet()) {
      assertThat(listPhotoFiles(device)).isEmpty();
      assertRefused(() -> readPhoto(device), "unknown_photo");
    }
  }

  @Test
  void photoStaysUntilItsLastOrderEnds() throws Exception {
    String firstId = sendPhoto();
    network.runForMs(2000);
    String secondId = submitOrder(screen, PHOTO_ID);
    endOrder(firstId);
    network.runForMs(2000);
    assertThat(readPhoto(lastGuard)).isEqualTo(PHOTO);
    assertThat(getCount(lastGuard, PhotoCounter.ORDER_PHOTO_RECEIVED)).isEqualTo(1);

    endOrder(secondId);
    network.runForMs(2000);

    assertThat(listPhotoFiles(lastGuard)).isEmpty();
  }

  @Test
  void failedDeletionIsRepeatedAndAFileWithoutAnOrderIsErasedAtBoot() throws Exception {
    FaultyDisk disk = new FaultyDisk(lastGuard);
    lastGuard.crash();
    nodes.put(lastGuard, lastGuard.bootNode(TestNetwork.createSilentListener(), disk));
    String orderId = sendPhoto();
    network.runForMs(5000);
    String name = listPhotoFiles(lastGuard).get(0);
    disk.setDeleteFailing(true);
    endOrder(orderId);
    network.runForMs(2000);
    assertThat(listPhotoFiles(lastGuard)).hasSize(1);
    disk.setDeleteFailing(false);
    network.runForMs(6000);
    assertThat(listPhotoFiles(lastGuard)).isEmpty();

    lastGuard.crash();
    lastGuard.getFiles().put(name, PHOTO);
    boot(lastGuard);
    network.runForMs(100);

    assertThat(listPhotoFiles(lastGuard)).isEmpty();
  }

  @Test
  void wrongSymbolsAreDiscardedAndNeverForwarded() throws Exception {
    pauseVideo(screen, 700_000);
    sendPhoto();
    network.runForMs(300);
    for (int index = 0; index < SOURCE_SYMBOL_COUNT; index++) {
      byte[] zeros = new byte[PhotoSymbol.MAX_DATA_BYTES];
      nodes
          .get(guards.get(1))
          .getLink()
          .broadcast(
              Medium.RADIO,
              TrafficClass.BULK,
              new PhotoSymbol(PHOTO_ID, SOURCE_SYMBOL_COUNT * zeros.length, index, 0, zeros),
              Timer.NEVER);
    }
    network.runForMs(300);
    assertThat(getCount(guards.get(2), PhotoCounter.ORDER_PHOTO_INVALID)).isEqualTo(1);
    assertThat(readPhoto(guards.get(2))).isNull();
    network.runForMs(5000);

    assertThat(readPhoto(lastGuard)).isEqualTo(PHOTO);
    assertThat(getCount(lastGuard, PhotoCounter.ORDER_PHOTO_INVALID)).isZero();
  }

  private void pauseVideo(TestDevice device, long durationUs) {
    nodes
        .get(device)
        .getAirtime()
        .onSignal(CongestionSignal.createForAlerts(FlowClass.BASE, durationUs));
  }

  @Test
  void photoWaitsWhileTheControllerHoldsBackBaseVideo() throws Exception {
    pauseVideo(guards.get(1), 3_000_000);
    sendPhoto();
    network.runForMs(2900);
    assertThat(getCount(guards.get(1), PhotoCounter.ORDER_PHOTO_SYMBOLS_SENT)).isZero();
    assertThat(getCount(guards.get(1), PhotoCounter.ORDER_PHOTO_REQUESTS_SENT)).isZero();

    network.runForMs(3000);

    assertThat(readPhoto(lastGuard)).isEqualTo(PHOTO);
  }

  @Test
  void readerGetsNullAtItsTimeoutAndThePhotoOnArrival() throws Exception {
    pauseVideo(screen, 700_000);
    sendPhoto();
    network.runForMs(300);
    List<byte[]> replies = new ArrayList<>();
    getPhotos(lastGuard).readPhoto(PHOTO_ID, 5_000_000, replies::add);
    getPhotos(lastGuard).readPhoto(PHOTO_ID, 100_000, replies::add);
    network.runForMs(6000);

    assertThat(replies).containsExactly(null, PHOTO);
  }

  @Test
  void suspendedDeviceShowsNoPhoto() throws Exception {
    sendPhoto();
    nodes.get(screen).getStaff().setSuspended(lastGuard.getMember().id(), true);
    network.runForMs(5000);

    assertRefused(() -> readPhoto(lastGuard), "suspended");
  }

  @Test
  void refusesWhatNoOrderMayCarry() throws Exception {
    assertRefused(() -> getPhotos(lastGuard).addPhoto(PHOTO), "forbidden");
    assertRefused(() -> getPhotos(screen).addPhoto(Arrays.copyOf(PHOTO, 48_001)), "too_large");
    assertRefused(() -> getPhotos(screen).addPhoto(Arrays.copyOf(PHOTO, 9000)), "invalid");
    assertRefused(() -> submitOrder(screen, PHOTO_ID), "unknown_photo");
    Draft alert = new Draft(Kind.ALERT, "", false, "", "", null, 0, PHOTO_ID);
    assertRefused(() -> nodes.get(screen).getAlerts().submitAlert(alert), "invalid");
  }

  @Test
  void boundsTheOpenAndTheUnusedPhotos() throws Exception {
    int openCount = OrderPhotoService.MAX_OPEN_COUNT;
    PhotoId lastId = null;
    for (int seed = 0; seed <= openCount + OrderPhotoService.MAX_UNUSED_COUNT; seed++) {
      lastId = getPhotos(screen).addPhoto(TestPhotos.encodeNoise(8, 8, false, seed));
      if (seed < openCount) {
        submitOrder(screen, lastId);
      }
      network.runForMs(100);
    }
    network.runForMs(5000);

    PhotoId unusedId = lastId;
    assertRefused(() -> submitOrder(screen, unusedId), "too_many_photos");
    assertThat(listPhotoFiles(screen)).hasSize(openCount + OrderPhotoService.MAX_UNUSED_COUNT);
    assertThat(listPhotoFiles(lastGuard)).hasSize(openCount);
  }
}
