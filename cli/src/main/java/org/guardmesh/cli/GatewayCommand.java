package org.guardmesh.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.guardmesh.gateway.Gateway;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "gateway",
    description = "Connect a node to the venue's other systems, until it is stopped.")
final class GatewayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CONFIG", description = "A YAML file with one block for each connector.")
  private Path configFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    Gateway.read(configFile).run();
    return 0;
  }
}
