package org.guardmesh.lab.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
  /** The class path of this test begins with directories. */
  @Test
  void directoryOnTheClassPathDoesNotPreventTheArchive(@TempDir Path directory) throws IOException {
    assumeTrue(ClassArchive.isSupported(), "needs the jars of mvn package or verify");

    List<String> options = ClassArchive.prepare(100, directory);

    assertThat(options).hasSize(1);
    Path archive = Path.of(options.get(0).replace("-XX:SharedArchiveFile=", ""));
    assertThat(archive).hasParent(directory).isNotEmptyFile();

    Path laterOutputDirectory = directory.resolve("later");
    assertThat(ClassArchive.prepare(3, laterOutputDirectory, directory)).isEqualTo(options);
    assertThat(laterOutputDirectory).as("a second training run's directory").doesNotExist();
  }
}
