package org.guardmesh.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.lab.scenario.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceFilesTest {
  @Test
  void snapshotSkipsAFileThatIsGoneWhenItIsCopied(@TempDir Path directory) throws IOException {
    DeviceFiles files = DeviceFiles.of(directory, 1);
    Path logs = Files.createDirectories(files.getLogFile().resolveSibling("data/logs"));
    Files.writeString(logs.resolve("alerts"), "old");
    // Like a file that was renamed after the listing, a dangling link is listed and cannot be read.
    Files.createSymbolicLink(logs.resolve("alerts.new"), logs.resolve("missing"));

    files.takeSnapshot();
    Files.writeString(logs.resolve("alerts"), "new");
    files.restoreDisk(Disk.OLD);

    assertThat(logs.resolve("alerts")).hasContent("old");
    assertThat(logs.resolve("alerts.new")).doesNotExist();
  }
}
