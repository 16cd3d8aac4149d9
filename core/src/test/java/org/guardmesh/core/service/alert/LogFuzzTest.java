package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.util.List;
import java.util.zip.CRC32;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.junit.jupiter.params.provider.MethodSource;

/** No log file may stop a node from starting, or make it show an ID twice. */
final class LogFuzzTest {
  static List<byte[]> listSeedInputs() throws IOException {
    return List.of(LogFormatTest.readSample());
  }

  @MethodSource("listSeedInputs")
  @FuzzTest(maxDuration = "60s")
  void startsWithAnyLogFile(byte[] input) {
    AlertClient client =
        LogFormatTest.bootWithFile("alerts-v1-00000001.log", repairChecksums(input));
    assertThat(client.readEntries()).map(AlertApi.Entry::id).doesNotHaveDuplicates();
  }

  /** Lets mutations reach the frame parser, which a checksum would otherwise shield. */
  private static byte[] repairChecksums(byte[] input) {
    WireReader reader = new WireReader(input);
    WireWriter writer = new WireWriter();
    int start = 0;
    while (reader.getRemaining() >= Short.BYTES) {
      int length = reader.readU16();
      if (length + Integer.BYTES > reader.getRemaining()) {
        break;
      }
      reader.readSlice(length + Integer.BYTES);
      CRC32 checksum = new CRC32();
      checksum.update(input, start, Short.BYTES + length);
      writer.writeBytes(input, start, Short.BYTES + length);
      writer.writeInt((int) checksum.getValue());
      start = writer.getSize();
    }
    writer.writeBytes(input, start, input.length - start);
    return writer.toByteArray();
  }
}
