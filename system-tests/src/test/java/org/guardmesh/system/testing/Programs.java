package org.guardmesh.system.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** The external programs that the browser tests need. */
public final class Programs {
  private Programs() {}

  /** Returns a program on the path. Without it the test is skipped, or fails if CI is true. */
  public static Path findProgram(String name) {
    Optional<Path> program =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> Path.of(directory, name))
            .filter(Files::isExecutable)
            .findFirst();
    String message = name + " is not on the PATH; .ci/install lists the packages to install";
    assumeTrue(program.isPresent() || "true".equals(System.getenv("CI")), message);
    return program.orElseThrow(() -> new AssertionError(message));
  }

  public static void runProgram(String... command) throws IOException, InterruptedException {
    findProgram(command[0]);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as("exit status of %s: %s", command[0], output).isZero();
  }
}
