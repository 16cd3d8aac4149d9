package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pins of two screens on a LAN, and of a third that most tests leave off. */
class PinsTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestDevice firstDevice = network.addDevice(1, Role.SCREEN, Medium.LAN);
  private final TestDevice secondDevice = network.addDevice(2, Role.SCREEN, Medium.LAN);
  private final TestDevice thirdDevice = network.addDevice(3, Role.SCREEN, Medium.LAN);
  private VideoApi first;
  private VideoApi second;

  @BeforeEach
  void bootScreens() {
    setConnected(true);
    first = firstDevice.bootNode().getVideo();
    second = secondDevice.bootNode().getVideo();
    network.runForMs(3_000);
  }

  @Test
  void concurrentChangesAllApply() throws RefusedException {
    setPinned(first, 10, true);
    assertPinsConvergeTo(10);
    setPinned(first, 11, true);
    setPinned(second, 12, true);
    setPinned(second, 10, false);

    assertPinsConvergeTo(11, 12);
  }

  @Test
  void mergeMayExceedTheLimitAndThenOnlyNewPinsAreRefused() throws RefusedException {
    setConnected(false);
    for (int source = 10; source < 26; source++) {
      setPinned(first, source, true);
      setPinned(second, source + 16, true);
    }
    network.runForMs(5_000);
    setConnected(true);
    assertPinsConvergeTo(IntStream.range(10, 42).toArray());

    assertThatThrownBy(() -> setPinned(first, 50, true)).hasMessageContaining("at most 16");
    setPinned(first, 41, false);
    assertPinsConvergeTo(IntStream.range(10, 41).toArray());
  }

  @Test
  void pinOfAScreenWithAnEmptyDiskSupersedesAnEarlierUnpin() throws RefusedException {
    setPinned(first, 10, true);
    setPinned(first, 11, true);
    setPinned(first, 11, false);
    assertPinsConvergeTo(10);
    firstDevice.crash();
    firstDevice.getFiles().clear();
    first = firstDevice.bootNode().getVideo();
    setPinned(first, 11, true);

    assertPinsConvergeTo(10, 11);
  }

  @Test
  void oldDiskDoesNotRestoreAPinWhoseUnpinWasEvicted() throws RefusedException {
    setPinned(first, 10, true);
    setPinned(first, 11, true);
    assertPinsConvergeTo(10, 11);
    secondDevice.crash();
    for (int source = 11; source < 11 + 2 * PinTable.MAX_CHANGE_COUNT; source++) {
      setPinned(first, source, false);
    }
    network.runForMs(5_000);
    second = secondDevice.bootNode().getVideo();
    assertThat(second.getPinnedSources()).containsExactly(10, 11);

    assertPinsConvergeTo(10);
  }

  @Test
  void isolatedPinOutlastsManyChangesOfAnotherScreen() throws RefusedException {
    setConnected(false);
    setPinned(first, 10, true);
    network.runForMs(1_000);
    for (int source = 11; source < 11 + 2 * PinTable.MAX_CHANGE_COUNT; source++) {
      setPinned(second, source, true);
      setPinned(second, source, false);
    }
    network.runForMs(5_000);
    setConnected(true);

    assertPinsConvergeTo(10);
  }

  @Test
  void laterChangesWinWhenOneScreenHasAnOldDate() throws RefusedException {
    setConnected(false);
    secondDevice.stepWallClock(-7 * 86_400_000L);
    setPinned(first, 10, false);
    setPinned(first, 11, true);
    setPinned(second, 12, true);
    network.runForMs(5_000);
    setPinned(second, 10, true);
    setPinned(second, 11, false);
    setPinned(first, 12, false);
    network.runForMs(5_000);
    setConnected(true);

    assertPinsConvergeTo(10);
  }

  @Test
  void laterChangeWinsWhenTwoScreensWithAnOldDateWereCutOffTogether() throws RefusedException {
    List<TestDevice> slowDevices = List.of(firstDevice, secondDevice);
    for (TestDevice device : slowDevices) {
      device.crash();
      device.stepWallClock(-7 * 86_400_000L);
      network.connect(Medium.LAN, device, thirdDevice, null);
    }
    first = firstDevice.bootNode().getVideo();
    second = secondDevice.bootNode().getVideo();
    VideoApi third = thirdDevice.bootNode().getVideo();
    setPinned(third, 10, false);
    setPinned(first, 11, true);
    network.runForMs(12_000);
    setPinned(first, 10, true);
    setPinned(first, 12, true);
    network.runForMs(5_000);
    setPinned(second, 12, false);
    setPinned(third, 11, false);
    network.runForMs(5_000);

    slowDevices.forEach(
        device -> network.connect(Medium.LAN, device, thirdDevice, TestNetwork.Link.CLEAN));

    assertPinsConvergeTo(10);
    assertThat(third.getPinnedSources()).containsExactly(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 8_000})
  @RepeatOverSeeds(seedCount = 50)
  void fastClockOfAThirdScreenDoesNotUndoTheLaterChangeOfARestartedScreen(int pinAgeMs)
      throws RefusedException {
    setPinned(first, 10, true);
    network.runForMs(pinAgeMs);
    assertThat(List.of(first.getPinnedSources(), second.getPinnedSources()))
        .containsOnly(List.of(10));

    unpinAndRestartWhileAFastScreenJoins();

    assertPinsConvergeTo();
  }

  /** The first screen gets no reply, and so has the same inputs as one whose clock is behind. */
  @Test
  void fastFirstReadingDoesNotUndoTheLaterChangeOfARestartedScreen() throws RefusedException {
    network.setLink(Medium.LAN, secondDevice, firstDevice, null);
    setPinned(first, 10, true);
    network.runForMs(200);
    assertThat(second.getPinnedSources()).containsExactly(10);

    unpinAndRestartWhileAFastScreenJoins();

    KnownIssues.expectFailure("holder-3", () -> assertPinsConvergeTo());
  }

  @Test
  void eachCompletionFollowsTheWriteOfItsChange() throws RefusedException {
    setConnected(false);
    List<Map<String, byte[]>> disks = new ArrayList<>();
    first.setPinned(10, true, failure -> disks.add(Map.copyOf(firstDevice.getFiles())));
    first.setPinned(11, true, failure -> disks.add(Map.copyOf(firstDevice.getFiles())));
    assertThat(disks).isEmpty();
    network.runForMs(1_000);

    assertThat(disks).hasSize(2);
    for (int index = 0; index < disks.size(); index++) {
      firstDevice.crash();
      firstDevice.getFiles().clear();
      firstDevice.getFiles().putAll(disks.get(index));
      assertThat(firstDevice.bootNode().getVideo().getPinnedSources()).contains(10 + index);
    }
  }

  private static void setPinned(VideoApi screen, int source, boolean isPinned)
      throws RefusedException {
    screen.setPinned(source, isPinned, failure -> {});
  }

  private void unpinAndRestartWhileAFastScreenJoins() throws RefusedException {
    setConnected(false);
    network.connect(Medium.LAN, secondDevice, thirdDevice, null);
    setPinned(second, 10, false);
    network.runForMs(1_000);
    secondDevice.crash();
    second = secondDevice.bootNode().getVideo();
    thirdDevice.stepWallClock(300_000);
    thirdDevice.bootNode();
    network.runForMs(12_000);

    setConnected(true);
  }

  private void setConnected(boolean isConnected) {
    network.connect(
        Medium.LAN, firstDevice, secondDevice, isConnected ? TestNetwork.Link.CLEAN : null);
  }

  private void assertPinsConvergeTo(int... sources) {
    network.runForMs(8_000);
    assertThat(List.of(first.getPinnedSources(), second.getPinnedSources()))
        .containsOnly(IntStream.of(sources).boxed().toList());
  }
}
