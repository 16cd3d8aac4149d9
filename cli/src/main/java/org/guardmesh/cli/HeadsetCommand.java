package org.guardmesh.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.guardmesh.gateway.Gateway;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "headset",
    description = "Serve a guard's headset, talk key and emergency key, until it is stopped.")
final class HeadsetCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "CONFIG",
      description = "A YAML file that names the keys and the audio device.")
  private Path configFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    Gateway.readHeadset(configFile).run();
    return 0;
  }
}
