package org.guardmesh.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.lab.report.EventReport;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.evidence.RecordedAlert;
import org.guardmesh.node.evidence.export.EventAnalysis;
import org.guardmesh.node.evidence.export.ExportManifest;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.guardmesh.node.evidence.export.IncidentExport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "incident",
    description = "Work with a screen's recording.",
    subcommands = {
      IncidentCommand.ListAlerts.class,
      IncidentCommand.Export.class,
      IncidentCommand.Verify.class,
      IncidentCommand.Report.class
    })
final class IncidentCommand {
  private static final String RECORDING_DESCRIPTION =
      "The recording node's data directory, or its record_directory.";

  @Command(name = "list", description = "List a recording's alerts and orders, with their IDs.")
  static final class ListAlerts implements Callable<Integer> {
    @Mixin private JsonOption output = new JsonOption();

    @Parameters(paramLabel = "RECORDING", description = RECORDING_DESCRIPTION)
    private Path recording;

    @Override
    public Integer call() throws IOException {
      for (RecordedAlert alert : new IncidentExport(recording).listIncidents()) {
        Map<String, ?> fields =
            Json.createObject(
                "id", alert.id(),
                "received", Instant.ofEpochSecond(alert.receivedAtMs() / 1000).toString(),
                "kind", alert.isEmergencyAlert() ? "emergency" : alert.kind(),
                "sender",
                    alert.author() == null ? "device " + alert.sender() : alert.author().name(),
                "type", alert.type(),
                "text", alert.text());
        output.print(
            fields,
            List.of(
                fields.values().stream().map(String::valueOf).collect(Collectors.joining("  "))));
      }
      return 0;
    }
  }

  @Command(
      name = "verify",
      description =
          "Check that an export is unchanged since a screen signed it. Exits with 1 if not.")
  static final class Verify implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Parameters(paramLabel = "EXPORT", description = "An export's directory or ZIP file.")
    private Path export;

    @Option(
        names = "--venue",
        paramLabel = "ID",
        description =
            "The venue that must have enrolled the signer, as 'guardmesh status' prints it.")
    private @Nullable String venueId;

    @Override
    public Integer call() throws IOException {
      ExportManifest.Verification result = ExportManifest.verifyExport(export);
      List<String> problems = new ArrayList<>(result.problems());
      Member signer = result.signer();
      if (signer != null
          && venueId != null
          && !venueId.strip().equalsIgnoreCase(result.venueId())) {
        problems.add("the signer belongs to venue " + result.venueId() + ", not " + venueId);
      }
      PrintWriter output = spec.commandLine().getOut();
      for (String name : result.ignoredFiles()) {
        output.println(
            "Ignored " + replaceControls(name) + ": a file manager's file, not evidence.");
      }
      if (signer == null || !problems.isEmpty()) {
        problems.forEach(problem -> output.println("FAILED: " + replaceControls(problem)));
        return 1;
      }
      output.printf(
          "Verified %d files, signed by %s (device %d) of venue %s.%n",
          result.fileCount(), signer.name(), signer.id(), result.venueId());
      if (venueId == null) {
        output.println(
            "Anybody can create a venue: compare that ID with the real one, or pass --venue.");
      }
      return 0;
    }

    /** A file's name must not forge a line of the verdict. */
    private static String replaceControls(String text) {
      return text.replaceAll("\\p{Cc}", "?");
    }
  }

  @Command(
      name = "export",
      description = "Write playable media, a CSV timeline with gaps, and a signed manifest.")
  static final class Export implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Parameters(paramLabel = "RECORDING", description = RECORDING_DESCRIPTION)
    private Path recording;

    @Option(
        names = "--output",
        paramLabel = "DIR",
        required = true,
        description = "A new or empty directory.")
    private Path outputDirectory;

    @Mixin private PeriodOptions period = new PeriodOptions();

    @Option(
        names = "--device",
        paramLabel = "ID",
        split = ",",
        description = "Only these devices' video, voice and alerts. With --alert, further cameras.")
    private Set<Integer> devices = Set.of();

    @Option(
        names = "--alert",
        paramLabel = "ID",
        description =
            "This alert, the replies and dispatches to it, and its sender's media of that time.")
    private @Nullable String alertId;

    @Option(
        names = "--whole-incident",
        description = "With --alert, also every other alert of its incident, and their media.")
    private boolean isWholeIncident;

    @Option(
        names = "--credentials",
        paramLabel = "FILE",
        description = "A screen's credentials to sign with. The default is the recorder's.")
    private @Nullable Path credentialsFile;

    @Override
    public Integer call() throws IOException {
      if (isWholeIncident && alertId == null) {
        throw new ParameterException(spec.commandLine(), "--whole-incident needs --alert");
      }
      ExportSelection selection =
          new ExportSelection(
              period.parseFromMs(), period.parseToMs(), devices, alertId, isWholeIncident);
      IncidentExport export = IncidentExport.openUpdated(recording, selection);
      if (credentialsFile != null) {
        export.loadCredentials(credentialsFile);
      }
      IncidentExport.Summary summary = export.writeExport(selection, outputDirectory);
      PrintWriter output = spec.commandLine().getOut();
      output.printf(
          "Exported to %s. Video files: %d. Voice files: %d. Alerts: %d. Gaps: %d. Photos: %d. Pending: %d.%n",
          outputDirectory,
          summary.videoCount(),
          summary.voiceCount(),
          summary.alertCount(),
          summary.gapCount(),
          summary.photoCount(),
          summary.pendingCount());
      if (summary.pendingCount() > 0) {
        output.println(
            "Devices may hold footage that they have not uploaded yet; see timeline.csv, and export again later.");
      }
      if (!summary.isSigned()) {
        output.println(
            "The export is NOT signed, because the recorder's credentials were not found; pass --credentials.");
      }
      return 0;
    }
  }

  @Command(
      name = "report",
      description = "Write a page of an event's incidents, freezes, outages and missing footage.")
  static final class Report implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Parameters(paramLabel = "RECORDING", description = RECORDING_DESCRIPTION)
    private Path recording;

    @Option(
        names = "--output",
        paramLabel = "DIR",
        required = true,
        description = "The directory for event.html and event.json, which are replaced.")
    private Path outputDirectory;

    @Mixin private PeriodOptions period = new PeriodOptions();

    @Override
    public Integer call() throws IOException {
      EventReport.publish(
          EventAnalysis.summarizeUpdated(recording, period.parseFromMs(), period.parseToMs()),
          ZoneId.systemDefault(),
          outputDirectory,
          spec.commandLine().getOut());
      return 0;
    }
  }
}
