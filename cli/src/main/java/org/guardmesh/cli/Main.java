package org.guardmesh.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Objects;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.storage.IoErrors;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code guardmesh} command. */
@Command(
    name = "guardmesh",
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    scope = CommandLine.ScopeType.INHERIT,
    description = "A mesh for live video, push-to-talk and alerts among a venue's handhelds.",
    subcommands = {
      DemoCommand.class,
      SimCommand.class,
      RunCommand.class,
      CheckCommand.class,
      BatchCommand.class,
      ChaosCommand.class,
      CompareCommand.class,
      NodeCommand.class,
      RadioCommand.class,
      PhoneCommand.class,
      HeadsetCommand.class,
      GatewayCommand.class,
      DoctorCommand.class,
      PlanCommand.class,
      VenueCommand.class,
      AlertCommand.class,
      StatusCommand.class,
      FleetCommand.class,
      NeighborsCommand.class,
      RoutesCommand.class,
      PingCommand.class,
      IncidentCommand.class
    })
public final class Main {
  /** The exit code of a run that broke a promise or missed a required limit. */
  static final int EXIT_FAILED = 1;

  /** The exit code for invalid arguments and files. */
  static final int EXIT_BAD_INPUT = 2;

  private Main() {}

  public static void main(String[] arguments) {
    // Generated files and command lines need ASCII digits.
    Locale.setDefault(Locale.ROOT);
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return createCommandLine(new Main());
  }

  /** Returns a parser for {@code rootCommand} that reports bad input in one line. */
  public static CommandLine createCommandLine(Object rootCommand) {
    return new CommandLine(rootCommand)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(Main::runCommand)
        .setExecutionExceptionHandler(
            (failure, command, unused) -> reportFailure(failure, command));
  }

  private static int runCommand(CommandLine.ParseResult parsed) {
    for (String argument : parsed.originalArgs()) {
      // The JVM replaces each byte that it cannot decode by U+FFFD.
      if (argument.contains("\uFFFD")) {
        parsed
            .commandSpec()
            .commandLine()
            .getErr()
            .println("guardmesh: an argument is not valid UTF-8");
        return EXIT_BAD_INPUT;
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** Prints an input or I/O error as one line. Any other exception is a bug and keeps its trace. */
  private static int reportFailure(Exception failure, CommandLine command) throws Exception {
    Throwable cause = failure instanceof UncheckedIOException ? failure.getCause() : failure;
    if (!(cause instanceof InputException || cause instanceof IOException)) {
      throw failure;
    }
    command
        .getErr()
        .println(
            "guardmesh: "
                + (cause instanceof IOException error
                    ? IoErrors.describe(error)
                    : cause.getMessage()));
    return EXIT_BAD_INPUT;
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"guardmesh " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
