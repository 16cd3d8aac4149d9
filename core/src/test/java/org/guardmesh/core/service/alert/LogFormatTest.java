package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.AlertApi.Status;
import org.guardmesh.core.service.alert.log.LogFrame;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/**
 * The format of docs/reference/log-format.md. The sample is never regenerated: every release must
 * open it.
 */
final class LogFormatTest {
  private static final String SAMPLE_NAME = "alerts-v1-00000001.log";

  private static final long TIME_MS = 1_800_000_000_000L;

  static byte[] readSample() throws IOException {
    try (InputStream input = LogFormatTest.class.getResourceAsStream(SAMPLE_NAME)) {
      return input.readAllBytes();
    }
  }

  /** Boots device 1 of the sample's venue, with {@code bytes} as its only file. */
  static AlertClient bootWithFile(String name, byte[] bytes) {
    TestNetwork network = new TestNetwork(1);
    TestDevice device = network.addGuards(1).get(0);
    network.addDevice(2, Role.SCREEN, Medium.LAN);
    device.getFiles().put(name, bytes);
    return new AlertClient(device);
  }

  @Test
  void opensTheVersion1Sample() throws IOException {
    AlertClient client = bootWithFile(SAMPLE_NAME, readSample());
    String alertId = "1-00000000000000b2-1";
    String orderId = "2-00000000000000c3-1";
    AlertApi.ReportedPosition position =
        new AlertApi.ReportedPosition(new Position(-3.25, 40), "gps", 900);
    Draft alert = new Draft(Kind.ALERT, "fight", true, "Tribüne 4", "", position, 77);
    Draft order = new Draft(Kind.ORDER, "", false, "Hold the gates", "all", null, 0);
    Position post = new Position(12.5, -7);
    assertThat(client.readEntries())
        .containsExactly(
            new AlertApi.Entry("b2-2", alertId, 1, TIME_MS, TIME_MS, post, alert, false, true),
            new AlertApi.Entry("b2-3", orderId, 2, TIME_MS, TIME_MS, post, order, true, true));
    assertThat(client.getAlerts().readAlerts("b2-2", 10)).hasSize(1);
    assertThat(client.getAlerts().getAlertStatus(alertId)).isEqualTo(Status.SAVED);
    assertThat(client.getAlerts().getAlertStatus("confirm-" + orderId)).isEqualTo(Status.SENDING);
    assertThat(client.getCounter("alert_damaged_files")).isZero();
  }

  @Test
  void verifiesTheSamplesSignaturesAndWritesTheSameBytes() throws IOException {
    List<LogFrame> frames = new ArrayList<>();
    LogFrame.decodeAll(readSample(), (frame, offset) -> frames.add(frame));
    Keyring keyring = bootWithFile("", new byte[0]).getNode().getSecurity().getKeyring();
    assertThat(frames)
        .filteredOn(LogFrame.Entry.class::isInstance)
        .hasSize(5)
        .allMatch(
            frame ->
                keyring.verify(AlertRecord.PURPOSE, ((LogFrame.Entry) frame).record().getSigned()));
    assertThat(LogBuilder.encodeFrames(frames)).isEqualTo(readSample());
  }

  @Test
  void ignoresAFileOfALaterVersion() throws IOException {
    AlertClient client = bootWithFile("alerts-v2-00000001.log", readSample());
    assertThat(client.readEntries()).isEmpty();
    assertThat(client.getCounter("alert_unsupported_files")).isOne();
  }

  @Property
  void readsAPrefixOfTheFramesWhateverReplacesTheTail(
      @ForAll @IntRange(max = 1000) int cutIndex, @ForAll byte[] garbage) throws IOException {
    byte[] sample = readSample();
    int intactLength = cutIndex % sample.length;
    byte[] torn = Arrays.copyOf(sample, intactLength + garbage.length);
    System.arraycopy(garbage, 0, torn, intactLength, garbage.length);
    List<LogFrame> frames = new ArrayList<>();
    int length = LogFrame.decodeAll(torn, (frame, offset) -> frames.add(frame));
    assertThat(LogBuilder.encodeFrames(frames)).isEqualTo(Arrays.copyOf(sample, length));
    assertThat(length)
        .isGreaterThanOrEqualTo(
            LogFrame.decodeAll(Arrays.copyOf(sample, intactLength), (frame, offset) -> {}));
  }

  @Property
  void parsesEveryIdThatItFormats(
      @ForAll @IntRange(min = 1, max = 65_535) int sender,
      @ForAll long bootId,
      @ForAll @IntRange(min = 1, max = RecordId.MAX_SEQUENCE) int sequence) {
    RecordId id = new RecordId(new ChainId(sender, bootId), sequence);
    assertThat(RecordId.parse(id.toString())).isEqualTo(id);
  }
}
