package org.guardmesh.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.enrollment.BundleWriter;
import org.guardmesh.node.enrollment.RosterFile;
import org.guardmesh.node.enrollment.UpdatePublisher;
import org.guardmesh.node.enrollment.VenueDirectory;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "venue",
    description = "Create a venue's authority, and manage its devices, staff and permissions.",
    subcommands = {
      VenueCommand.Init.class,
      VenueCommand.Enroll.class,
      VenueStaffCommand.class,
      VenueCommand.Private.class,
      VenueCommand.Revoke.class,
      VenueCommand.Restrict.class,
      VenueCommand.Publish.class
    })
final class VenueCommand {
  /** A subcommand that works on the venue directory. */
  abstract static class Subcommand implements Callable<Integer> {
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

  /** A subcommand that changes the venue, and publishes the change if a node is named. */
  abstract static class Change extends Subcommand {
    @Mixin NodeClientOptions node = new NodeClientOptions();

    /** Changes {@code authority} and describes the change, or throws IllegalArgumentException. */
    abstract String apply(VenueAuthority authority) throws IOException;

    @Override
    void run(VenueDirectory venue, PrintWriter out) throws IOException {
      String description;
      try {
        description = apply(venue.getAuthority());
      } catch (IllegalArgumentException invalid) {
        throw new InputException(String.valueOf(invalid.getMessage()));
      }
      venue.save();
      Roster roster = venue.getAuthority().getRoster();
      List<String> lines = new ArrayList<>();
      if (!description.isEmpty()) {
        lines.add(description);
      }
      boolean isPublishing = isPublishing();
      if (isPublishing) {
        publish(roster);
        lines.add("The node has roster version " + roster.getVersion() + " and spreads it.");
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

    private void publish(Roster roster) {
      try {
        UpdatePublisher.publish(roster, node.connect());
      } catch (IOException | InputException failure) {
        throw new InputException(
            String.format(
                "%s%nRoster version %d is stored but not in force; run 'guardmesh venue publish'.",
                failure.getMessage(), roster.getVersion()));
      }
    }
  }

  @Command(name = "init", description = "Create the venue authority.")
  static final class Init extends Subcommand {
    @Override
    VenueDirectory openVenue() throws IOException {
      return VenueDirectory.create(directory);
    }

    @Override
    void run(VenueDirectory venue, PrintWriter out) {
      out.printf(
          "Created venue %s. Keep %s secret, and back it up after each change.%n",
          venue.getAuthority().getRoster().getVenueId(), venue.getAuthorityFile());
    }
  }

  @Command(
      name = "enroll",
      description = "Enroll or update the devices of a roster, and write a bundle for each.")
  static final class Enroll extends Subcommand {
    @Parameters(
        paramLabel = "ROSTER",
        description = "A CSV file with the columns id,name,role,x_m,y_m,radio,talkgroups.")
    private Path rosterFile = Path.of("");

    @Option(
        names = "--output",
        paramLabel = "DIR",
        description = "The directory of the bundles (default: bundles, in the venue directory).")
    private @Nullable Path outputDirectory;

    @Option(names = "--radio-interface", paramLabel = "NAME", description = "Default: wlan0.")
    private String radioInterface = "wlan0";

    @Option(names = "--lan-interface", paramLabel = "NAME", description = "Default: eth0.")
    private String lanInterface = "eth0";

    @Option(
        names = "--relay",
        paramLabel = "IPV4:PORT",
        split = ",",
        description = "A relay's public address, for the guards' uplinks. Repeatable.")
    private List<String> relays = new ArrayList<>();

    @Option(
        names = "--uplink-port",
        paramLabel = "PORT",
        description = "The port on which relays listen (default: ${DEFAULT-VALUE}).")
    private int uplinkPort = 8702;

    @Option(
        names = "--map-origin",
        paramLabel = "LAT,LON[,BEARING]",
        description =
            "The location of x_m = y_m = 0 and the compass bearing of the y axis, in degrees. With it, handhelds report their positions.")
    private @Nullable String mapOrigin;

    @Override
    void run(VenueDirectory venue, PrintWriter out) throws IOException {
      BundleWriter writer =
          new BundleWriter(radioInterface, lanInterface, relays, uplinkPort, mapOrigin);
      VenueAuthority authority = venue.getAuthority();
      Roster previous = authority.getRoster();
      List<RosterFile.Row> rows = selectRows(authority, writer, out);
      List<Member> members = rows.stream().map(RosterFile.Row::member).toList();
      long unchangedCount = members.stream().filter(authority::isEnrolledAs).count();
      authority.enroll(members);
      venue.save();
      Path bundles = outputDirectory != null ? outputDirectory : directory.resolve("bundles");
      int keptCount = 0;
      for (RosterFile.Row row : rows) {
        int id = row.member().id();
        if (writer.write(
            bundles.resolve(String.valueOf(id)), row, authority.issueCredentials(id))) {
          keptCount++;
        }
      }
      long newCount =
          members.stream().filter(member -> previous.findMember(member.id()) == null).count();
      out.printf(
          "Devices: %d new, %d updated, %d unchanged. Copy %s to each device.%n",
          newCount,
          members.size() - newCount - unchangedCount,
          unchangedCount,
          bundles.resolve("ID"));
      out.println(
          describeTalkgroups(
              members.stream().map(Member::talkgroups).toList(), authority.getRoster()));
      if (keptCount > 0) {
        out.printf(
            "Existing node.conf files that differ were kept: %d. Delete one to have it rewritten.%n",
            keptCount);
      }
      if (!previous.listMembers().isEmpty() && unchangedCount < members.size()) {
        out.println("To tell the running devices now, run 'guardmesh venue publish'.");
      }
    }

    private List<RosterFile.Row> selectRows(
        VenueAuthority authority, BundleWriter writer, PrintWriter out) {
      List<RosterFile.Row> rows = new ArrayList<>();
      for (RosterFile.Row row : RosterFile.read(rosterFile)) {
        if (authority.getRoster().isRevoked(row.member().id())) {
          out.printf(
              "%s:%d: skipped id %d, which is revoked; a replacement needs a new id.%n",
              rosterFile, row.lineNumber(), row.member().id());
          continue;
        }
        if (!writer.hasInterface(row)) {
          throw new InputException(
              rosterFile, row.lineNumber(), "radio: a guard without a radio needs --relay");
        }
        try {
          authority.checkEnrollment(row.member());
        } catch (IllegalArgumentException conflict) {
          throw new InputException(
              rosterFile, row.lineNumber(), String.valueOf(conflict.getMessage()));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  @Command(name = "revoke", description = "Exclude devices for good, and change the venue key.")
  static final class Revoke extends Change {
    @Parameters(paramLabel = "ID", arity = "1..*", split = ",", description = "A device ID.")
    private List<Integer> deviceIds = new ArrayList<>();

    @Override
    String apply(VenueAuthority authority) {
      authority.revoke(deviceIds);
      Roster roster = authority.getRoster();
      return String.format(
          "Revoked IDs: %s. Key epoch: %d.", roster.listRevokedIds(), roster.getEpoch());
    }
  }

  @Command(name = "restrict", description = "Set the roles that may watch video or talk.")
  static final class Restrict extends Change {
    @Option(
        names = "--talkgroup",
        paramLabel = "NAME",
        description = "Restrict talking on this talkgroup. Without it, restrict watching video.")
    private @Nullable String talkgroup;

    @Parameters(
        paramLabel = "ROLE",
        arity = "1..*",
        split = ",",
        description = "The permitted roles. 'guard screen' lifts the restriction.")
    private List<Role> roles = new ArrayList<>();

    @Override
    String apply(VenueAuthority authority) {
      String roleNames = roles.toString().toLowerCase(Locale.ROOT);
      if (talkgroup == null) {
        authority.restrictWatching(Set.copyOf(roles));
        return "Roles that may watch video: " + roleNames + ".";
      }
      String name = resolveTalkgroup("--talkgroup", talkgroup, authority.getRoster());
      authority.restrictTalking(name, Set.copyOf(roles));
      return "Roles that may talk on " + name + ": " + roleNames + ".";
    }
  }

  @Command(name = "private", description = "Encrypt a talkgroup for its members alone.")
  static final class Private extends Change {
    @Parameters(
        paramLabel = "TALKGROUP",
        description = "Its members are the devices and people whose talkgroups column lists it.")
    private String talkgroup = "";

    @Option(names = "--off", description = "Open the talkgroup to every device again.")
    private boolean isOff;

    @Override
    String apply(VenueAuthority authority) {
      Roster roster = authority.getRoster();
      String name = resolveTalkgroup("TALKGROUP", talkgroup, roster);
      authority.declareTalkgroup(name, !isOff);
      return isOff
          ? name + " is open to every device."
          : String.format(
              "%s is private. Member devices: %d. Member staff: %d.",
              name,
              roster.listMembers().stream()
                  .filter(member -> member.talkgroups().contains(name))
                  .count(),
              roster.listStaff().stream()
                  .filter(person -> person.talkgroups().contains(name))
                  .count());
    }
  }

  @Command(name = "publish", description = "Spread the venue's changes through a running node.")
  static final class Publish extends Change {
    @Override
    String apply(VenueAuthority authority) {
      return "";
    }

    @Override
    boolean isPublishing() {
      return true;
    }
  }

  /** Lists the talkgroups of a file's rows, so that a name that was split or mistyped shows. */
  static String describeTalkgroups(List<List<String>> talkgroupsByRow, Roster roster) {
    Map<String, Integer> rowCounts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (List<String> names : talkgroupsByRow) {
      names.forEach(
          name -> rowCounts.merge(resolveTalkgroup("talkgroups", name, roster), 1, Integer::sum));
    }
    List<String> entries = new ArrayList<>();
    rowCounts.forEach(
        (name, rowCount) ->
            entries.add(name + " (" + rowCount + (roster.isPrivate(name) ? ", private)" : ")")));
    boolean hasSpaceInName = rowCounts.keySet().stream().anyMatch(name -> name.contains(" "));
    return "Talkgroups: "
        + (entries.isEmpty() ? "none" : String.join(", ", entries))
        + "."
        + (hasSpaceInName ? "" : "\nFor a name with spaces, use semicolons: North Stand; all");
  }

  private static String resolveTalkgroup(String argument, String name, Roster roster) {
    String talkgroup = roster.findTalkgroup(name);
    if (talkgroup == null) {
      throw new InputException(
          argument + ": no enrolled device is in '" + name + "', and no person");
    }
    return talkgroup;
  }
}
