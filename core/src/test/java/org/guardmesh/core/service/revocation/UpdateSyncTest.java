package org.guardmesh.core.service.revocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.testing.FaultyDisk;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UpdateSyncTest {
  @ParameterizedTest
  @CsvSource({"false, 100", "true, 11000"})
  void repliesWhileTheDataDiskIsStalled(boolean isSecondCopyStalled, int timeoutMs)
      throws Exception {
    TestNetwork network = new TestNetwork(1);
    List<TestDevice> devices = network.addGuards(2);
    VenueAuthority authority = VenueAuthority.create(new byte[32]);
    authority.enroll(devices.stream().map(TestDevice::getMember).toList());
    FaultyDisk dataDisk = new FaultyDisk(devices.get(0));
    FaultyDisk updatesDisk = new FaultyDisk(devices.get(0));
    TestDevice.LinkStack stack = devices.get(0).bootLinkStack();
    SecurityService security =
        new SecurityService(
            stack.context(),
            stack.link(),
            stack.keyring(),
            List.of(dataDisk, updatesDisk),
            List.of());
    network.runForMs(1000);
    dataDisk.setStalled(true);
    updatesDisk.setStalled(isSecondCopyStalled);
    authority.revoke(List.of(2));
    for (VenueUpdate update : authority.getRoster().getUpdates()) {
      security.submitUpdate(update.toByteArray());
    }
    List<Boolean> durableResults = new ArrayList<>();

    security.syncUpdates(failure -> durableResults.add(failure == null));
    network.runForMs(timeoutMs);

    assertThat(durableResults).containsExactly(!isSecondCopyStalled);
    dataDisk.setStalled(false);
    network.runForMs(15_000);
    assertThat(durableResults).hasSize(1);
  }
}
