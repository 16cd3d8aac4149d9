package org.guardmesh.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.enrollment.VenueDirectory;
import org.guardmesh.node.input.InputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "venue",
    description = "Create a venue's authority, and manage its devices, staff and permissions.",
    subcommands = {
      VenueCommand.Init.class,
      VenueEnrollCommand.class,
      VenueStaffCommand.class,
      VenueCommand.Private.class,
      VenueCommand.Revoke.class,
      VenueCommand.Restrict.class,
      VenueCommand.Publish.class
    })
final class VenueCommand {
  @Command(name = "init", description = "Create the venue authority.")
  static final class Init extends VenueSubcommand {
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

  @Command(name = "revoke", description = "Exclude devices for good, and change the venue key.")
  static final class Revoke extends VenueChangeCommand {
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
  static final class Restrict extends VenueChangeCommand {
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
  static final class Private extends VenueChangeCommand {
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
  static final class Publish extends VenueChangeCommand {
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
