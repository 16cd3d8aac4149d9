package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs nodes and commands on a copy of the files that an earlier release wrote. */
@Gate
abstract class ReleaseFilesTestBase {
  @TempDir Path directory;
  final StringWriter output = new StringWriter();
  private final String resourceName;

  ReleaseFilesTestBase(String resourceName) {
    this.resourceName = resourceName;
  }

  @BeforeEach
  void copyFixtures() throws Exception {
    Path fixtures = Path.of(ReleaseFilesTestBase.class.getResource(resourceName).toURI());
    try (Stream<Path> paths = Files.walk(fixtures)) {
      for (Path path : paths.skip(1).toList()) {
        Files.copy(path, directory.resolve(fixtures.relativize(path)));
      }
    }
  }

  JsonNode readJson(String fileName) throws IOException {
    return SocketClient.JSON.readTree(directory.resolve(fileName).toFile());
  }

  /** Asserts that each object of {@code actual} has every field of its {@code expected} object. */
  static void assertHasFields(JsonNode actual, JsonNode expected) {
    assertThat(actual).hasSameSizeAs(expected);
    for (int index = 0; index < actual.size(); index++) {
      assertThat(actual.get(index).properties()).containsAll(expected.get(index).properties());
    }
  }

  void assertHasFrames(Path mediaFile, String framesFileName) throws IOException {
    List<String> frames =
        Files.readAllLines(directory.resolve(framesFileName)).stream()
            .map(line -> new String(Base64.getDecoder().decode(line), StandardCharsets.ISO_8859_1))
            .toList();
    assertThat(Files.readString(mediaFile, StandardCharsets.ISO_8859_1))
        .containsSubsequence(frames);
  }

  /** Returns three nodes that have the fixtures' credentials and directories. */
  LocalNodes createStoppedNodes() throws Exception {
    LocalNodes nodes = new LocalNodes(directory.resolve("nodes"));
    for (int deviceId = 1; deviceId <= 3; deviceId++) {
      nodes.stopNode(deviceId);
      for (String name : List.of("credentials.bin", "data", "updates")) {
        Path source = directory.resolve("device-" + deviceId).resolve(name);
        Path target = nodes.getConfigFile(deviceId).resolveSibling(name);
        if (Files.exists(target)) {
          Files.move(target, target.resolveSibling("unused-" + name));
        }
        if (Files.exists(source)) {
          Files.move(source, target);
        }
      }
    }
    return nodes;
  }

  void runCommand(Object... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        Main.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isZero();
  }
}
