package org.guardmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.guardmesh.core.service.footage.Hashes;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FootageLedgerTest {
  private static final byte[] PAYLOAD = "captured speech".getBytes(StandardCharsets.UTF_8);

  private final VirtualClock clock = new VirtualClock(0);
  private final SimulatedDisk disk =
      new SimulatedDisk(clock, new SplittableRandom(1), Runnable::run);
  private final FootageLedger ledger = new FootageLedger(1, clock);
  private final Map<Integer, FootageLedger> recordersById =
      Map.of(2, new FootageLedger(2, clock), 3, new FootageLedger(3, clock));

  @BeforeEach
  void captureFrame() {
    ledger.createListener(() -> Set.of(2, 3)).onVoiceCaptured("all", new VoiceFrame(7, 0, PAYLOAD));
  }

  @Test
  void frameOnTheDeviceIsNotLost() {
    disk.append("clip", PAYLOAD, failure -> {});

    assertThat(auditLater()).isEqualTo(new FootageAudit(1, List.of()));
  }

  @Test
  void deletedFrameMustBeWithEveryKnownRecorder() {
    recordersById.get(2).addArchived(Hashes.hashFrame(1, 7, PAYLOAD));
    assertThat(auditLater().losses()).hasSize(1);

    recordersById.get(3).addArchived(Hashes.hashFrame(1, 7, PAYLOAD));
    assertThat(auditLater().losses()).isEmpty();
  }

  private FootageAudit auditLater() {
    while (clock.getNextTaskUs() != Long.MAX_VALUE) {
      clock.setTimeUs(clock.getNextTaskUs());
      clock.runNextTask();
    }
    clock.setTimeUs(clock.getTimeUs() + 2 * FootageLedger.SYNC_US);
    return ledger.audit(disk, recordersById);
  }
}
