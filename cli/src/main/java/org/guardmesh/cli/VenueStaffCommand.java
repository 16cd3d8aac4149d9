package org.guardmesh.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueAuthority.StaffMember;
import org.guardmesh.node.enrollment.RetiredCodes;
import org.guardmesh.node.enrollment.StaffFile;
import org.guardmesh.node.enrollment.VenueDirectory;
import org.guardmesh.node.storage.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "staff", description = "Replace the list of people who can sign in on a device.")
final class VenueStaffCommand extends VenueChangeCommand {
  private static final String CODES_FILE = "sign-in-codes.csv";
  private static final String PENDING_CODES_FILE = ".partial-" + CODES_FILE;

  @Parameters(
      paramLabel = "STAFF",
      description = "A CSV file with the columns staff_id,name,talkgroups, and optionally code.")
  private Path staffFile = Path.of("");

  @Override
  String apply(VenueAuthority authority) throws IOException {
    Roster previous = authority.getRoster();
    List<StaffFile.Row> rows = StaffFile.read(staffFile, authority);
    List<StaffMember> members = StaffFile.deriveKeys(rows, previous.getVenueId());
    authority.setStaff(members, System.currentTimeMillis());
    RetiredCodes.checkRows(rows, previous, authority.getRoster());
    List<StaffFile.Row> generated = rows.stream().filter(StaffFile.Row::isGenerated).toList();
    Path codesFile = directory.resolve(CODES_FILE);
    StaffFile.writeCodes(directory.resolve(PENDING_CODES_FILE), generated);

    Set<String> previousIds =
        previous.listStaff().stream().map(Person::staffId).collect(Collectors.toSet());
    List<Person> staff = authority.getRoster().listStaff();
    long keptCount = staff.stream().map(Person::staffId).filter(previousIds::contains).count();
    long changedCodeCount =
        members.stream()
            .filter(
                member ->
                    previousIds.contains(member.person().staffId()) && !hadCode(member, previous))
            .count();
    return String.format(
        "Staff: %d new, %d kept, %d removed. Generated codes: %d, in %s.%n%s%s",
        staff.size() - keptCount,
        keptCount,
        previousIds.size() - keptCount,
        generated.size(),
        codesFile,
        changedCodeCount == 0
            ? ""
            : "Changed codes, whose holders are signed out: " + changedCodeCount + ".\n",
        VenueCommand.describeTalkgroups(
            staff.stream().map(Person::talkgroups).toList(), authority.getRoster()));
  }

  /** The codes replace the previous ones only once their staff list is stored. */
  @Override
  void saveVenue(VenueDirectory venue) throws IOException {
    Path pendingFile = directory.resolve(PENDING_CODES_FILE);
    try {
      venue.save();
      Files.move(pendingFile, directory.resolve(CODES_FILE), StandardCopyOption.ATOMIC_MOVE);
      DataDirectory.sync(directory);
    } finally {
      Files.deleteIfExists(pendingFile);
    }
  }

  private static boolean hadCode(StaffMember member, Roster previous) {
    Person person = previous.findPerson(member.key().createProof(0));
    return person != null && person.staffId().equals(member.person().staffId());
  }
}
