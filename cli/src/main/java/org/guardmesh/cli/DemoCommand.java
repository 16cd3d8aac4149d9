package org.guardmesh.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.guardmesh.lab.demo.Demo;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Play a fight on real node processes, and print who got the picture and how fast.")
final class DemoCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--devices",
      paramLabel = "N",
      description = "The number of processes (default: ${DEFAULT-VALUE}). Each takes about 80 MB.")
  private int deviceCount = 20;

  @Option(
      names = "--keep-running",
      description =
          "Keep the feed live and record it, print links to two walls and several handhelds, and take commands that start a crisis, cut off or kill a device, and choke the cell.")
  private boolean keepsRunning;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "The directory for the devices' files and logs (default: a new temporary one).")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    OptionRanges.checkRange("--devices", deviceCount, Demo.MIN_DEVICE_COUNT, Demo.MAX_DEVICE_COUNT);
    Path directory =
        outputDirectory != null ? outputDirectory : Files.createTempDirectory("guardmesh-demo-");
    BufferedReader commands =
        keepsRunning
            ? new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
            : null;
    return Demo.run(deviceCount, directory, commands, spec.commandLine().getOut())
        ? 0
        : Main.EXIT_FAILED;
  }
}
