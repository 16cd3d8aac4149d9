package org.guardmesh.system.audio;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.cli.Main;

/** Builds the command lines of gateway processes. */
final class GatewayProcesses {
  private GatewayProcesses() {}

  /** Returns {@code guardmesh ARGUMENTS}, with the launcher's collector and compiler. */
  static List<String> createCommand(List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Xmn8m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(arguments);
    return command;
  }
}
