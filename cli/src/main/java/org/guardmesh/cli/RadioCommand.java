package org.guardmesh.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.input.CredentialsFile;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.wifi.RadioSetup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "radio",
    description = "Configure this device's Wi-Fi interface.",
    subcommands = RadioCommand.Setup.class)
final class RadioCommand {
  @Command(
      name = "setup",
      description =
          "Set the country, mode, channel, rates and address of radio_interface. This disconnects"
              + " it from any access point. Run it as root whenever the interface appears.")
  static final class Setup implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Option(
        names = "--config",
        paramLabel = "FILE",
        description = "The device's configuration (default: node.conf).")
    private Path configFile = Path.of("node.conf");

    @Option(
        names = "--country",
        required = true,
        paramLabel = "CODE",
        description = "The ISO 3166-1 code of the venue's country, such as GB.")
    private String country;

    @Option(
        names = "--channel",
        paramLabel = "NUMBER",
        description = "The 5 GHz channel, the same on every device (default: 36).")
    private int channel = 36;

    @Option(
        names = "--mode",
        paramLabel = "MODE",
        description =
            "injection (default), or ibss for up to 129 devices; the same on every device.")
    private RadioSetup.Mode mode = RadioSetup.Mode.INJECTION;

    @Option(names = "--dry-run", description = "Print the commands, and change nothing.")
    private boolean isDryRun;

    @Override
    public Integer call() throws IOException, InterruptedException {
      NodeSettings settings = NodeSettings.read(configFile);
      String interfaceName = settings.interfaces().radioInterface();
      if (interfaceName == null) {
        throw new InputException(configFile + ": radio_interface: is required to set up a radio");
      }
      RadioSetup setup =
          new RadioSetup(
              interfaceName,
              CredentialsFile.read(settings.credentialsFile()).getDeviceId(),
              mode,
              country.strip().toUpperCase(Locale.ROOT),
              channel,
              settings.interfaces().broadcastMbps());
      PrintWriter output = spec.commandLine().getOut();
      if (isDryRun) {
        setup.listCommands().forEach(output::println);
      } else {
        setup.apply();
        output.printf(
            "%s is set up for device %d: %s on channel %d%n",
            interfaceName, setup.deviceId(), mode.name().toLowerCase(Locale.ROOT), channel);
      }
      output.flush();
      return 0;
    }
  }
}
