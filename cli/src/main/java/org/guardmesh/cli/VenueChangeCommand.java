package org.guardmesh.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.node.enrollment.UpdatePublisher;
import org.guardmesh.node.enrollment.VenueDirectory;
import org.guardmesh.node.input.InputException;
import picocli.CommandLine.Mixin;

/** A subcommand that changes the venue, and publishes the change if a node is named. */
abstract class VenueChangeCommand extends VenueSubcommand {
  @Mixin NodeClientOptions node = new NodeClientOptions();

  /** Changes {@code authority} and describes the change, or throws IllegalArgumentException. */
  abstract String apply(VenueAuthority authority) throws IOException;

  /** Stores the changed authority. */
  void saveVenue(VenueDirectory venue) throws IOException {
    venue.save();
  }

  @Override
  void run(VenueDirectory venue, PrintWriter out) throws IOException {
    String description;
    try {
      description = apply(venue.getAuthority());
    } catch (IllegalArgumentException invalid) {
      throw new InputException(String.valueOf(invalid.getMessage()));
    }
    saveVenue(venue);
    Roster roster = venue.getAuthority().getRoster();
    List<String> lines = new ArrayList<>(description.lines().toList());
    boolean isPublishing = isPublishing();
    if (isPublishing) {
      boolean hadNeighbor = publish(venue);
      lines.add(
          "The node has roster version "
              + roster.getVersion()
              + (hadNeighbor
                  ? " and spreads it."
                  : ", but no neighbor. It spreads the version once it has one."));
    } else {
      lines.add("Not yet in force: run 'guardmesh venue publish' with --config or --url.");
    }
    node.getOutput()
        .print(
            Map.of(
                "roster_version", roster.getVersion(),
                "key_epoch", roster.getEpoch(),
                "published", isPublishing),
            lines);
  }

  boolean isPublishing() {
    var arguments = spec.commandLine().getParseResult();
    return arguments.hasMatchedOption("--config") || arguments.hasMatchedOption("--url");
  }

  /** Returns whether the node had a neighbor. */
  private boolean publish(VenueDirectory venue) {
    Roster roster = venue.getAuthority().getRoster();
    try {
      UpdatePublisher publisher = new UpdatePublisher(venue.getAuthority(), node.connect());
      // A revocation must not wait for the lock while a long staff list is published.
      venue.close();
      publisher.publishUpdates();
      return publisher.hadNeighbor();
    } catch (IOException | InputException failure) {
      throw new InputException(
          String.format(
              "%s%nRoster version %d is stored but not in force; run 'guardmesh venue publish'.",
              failure.getMessage(), roster.getVersion()));
    }
  }
}
