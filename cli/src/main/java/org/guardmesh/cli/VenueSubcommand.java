package org.guardmesh.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.guardmesh.node.enrollment.VenueDirectory;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A subcommand that works on the venue directory. */
abstract class VenueSubcommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init") // picocli injects it.
  CommandSpec spec;

  @Option(
      names = "--venue",
      paramLabel = "DIR",
      description = "The directory of the venue authority (default: ${DEFAULT-VALUE}).")
  Path directory = Path.of("venue");

  VenueDirectory openVenue() throws IOException {
    return VenueDirectory.open(directory);
  }

  abstract void run(VenueDirectory venue, PrintWriter out) throws IOException;

  @Override
  public Integer call() throws IOException {
    try (VenueDirectory venue = openVenue()) {
      run(venue, spec.commandLine().getOut());
    }
    return 0;
  }
}
