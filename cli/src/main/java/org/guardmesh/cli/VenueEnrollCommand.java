package org.guardmesh.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.enrollment.BundleWriter;
import org.guardmesh.node.enrollment.RosterFile;
import org.guardmesh.node.enrollment.VenueDirectory;
import org.guardmesh.node.input.InputException;
import org.guardmesh.node.phone.PhoneAuthority;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "enroll",
    description = "Enroll or update the devices of a roster, and write a bundle for each.")
final class VenueEnrollCommand extends VenueSubcommand {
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

  @Option(
      names = "--phone-interface",
      paramLabel = "NAME",
      description =
          "The guards' interface to their phones. Each guard gets a new HTTPS certificate.")
  private @Nullable String phoneInterface;

  @Override
  void run(VenueDirectory venue, PrintWriter out) throws IOException {
    BundleWriter writer =
        new BundleWriter(
            radioInterface, lanInterface, relays, uplinkPort, mapOrigin, phoneInterface);
    VenueAuthority authority = venue.getAuthority();
    Roster previous = authority.getRoster();
    List<RosterFile.Row> rows = selectRows(authority, writer, out);
    List<Member> members = rows.stream().map(RosterFile.Row::member).toList();
    long unchangedCount = members.stream().filter(authority::isEnrolledAs).count();
    PhoneAuthority phoneAuthority =
        phoneInterface == null ? null : PhoneAuthority.open(directory, previous.getVenueId());
    authority.enroll(members);
    venue.save();
    Path bundles = outputDirectory != null ? outputDirectory : directory.resolve("bundles");
    int keptCount = 0;
    for (RosterFile.Row row : rows) {
      int id = row.member().id();
      if (writer.write(bundles.resolve(String.valueOf(id)), row, authority.issueCredentials(id))) {
        keptCount++;
      }
      if (phoneAuthority != null && phoneInterface != null && row.member().role() == Role.GUARD) {
        phoneAuthority.writeBundleFiles(bundles.resolve(String.valueOf(id)), id, phoneInterface);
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
        VenueCommand.describeTalkgroups(
            members.stream().map(Member::talkgroups).toList(), authority.getRoster()));
    if (phoneAuthority != null) {
      out.printf(
          "Install %s on each phone.%n", directory.resolve(PhoneAuthority.ROOT_CERTIFICATE_FILE));
    }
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
    for (RosterFile.Row row : RosterFile.read(rosterFile, authority.getRoster().listMembers())) {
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
