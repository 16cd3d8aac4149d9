package org.guardmesh.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.node.enrollment.StaffFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "staff", description = "Replace the list of people who can sign in on a device.")
final class VenueStaffCommand extends VenueChangeCommand {
  private static final String CODES_FILE = "sign-in-codes.csv";

  @Parameters(
      paramLabel = "STAFF",
      description = "A CSV file with the columns staff_id,name,talkgroups, and optionally code.")
  private Path staffFile = Path.of("");

  @Override
  String apply(VenueAuthority authority) throws IOException {
    Roster previous = authority.getRoster();
    List<StaffFile.Row> rows = StaffFile.read(staffFile, authority);
    authority.setStaff(
        StaffFile.deriveKeys(rows, previous.getVenueId()), System.currentTimeMillis());
    List<StaffFile.Row> generated = rows.stream().filter(StaffFile.Row::isGenerated).toList();
    Path codesFile = directory.resolve(CODES_FILE);
    StaffFile.writeCodes(codesFile, generated);

    Set<String> previousIds =
        previous.listStaff().stream().map(Person::staffId).collect(Collectors.toSet());
    List<Person> staff = authority.getRoster().listStaff();
    long keptCount = staff.stream().map(Person::staffId).filter(previousIds::contains).count();
    return String.format(
        "Staff: %d new, %d kept, %d removed. Generated codes: %d, in %s.%n%s",
        staff.size() - keptCount,
        keptCount,
        previousIds.size() - keptCount,
        generated.size(),
        codesFile,
        VenueCommand.describeTalkgroups(
            staff.stream().map(Person::talkgroups).toList(), authority.getRoster()));
  }
}
