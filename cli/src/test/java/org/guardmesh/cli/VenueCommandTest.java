package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.Person;
import org.guardmesh.core.crypto.Roster;
import org.guardmesh.core.crypto.SignInKey;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.enrollment.VenueDirectory;
import org.guardmesh.node.input.CredentialsFile;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Gate
final class VenueCommandTest {
  private static final String HEADER = "id,name,role,x_m,y_m,radio,talkgroups\n";
  private static final String ROSTER =
      HEADER
          + "1,Ana,guard,1.5,-2,true,north all\n2,Wall,screen,0,0,false,all\n3,R,relay,0,0,false,\n";

  @TempDir Path directory;
  private StringWriter output;

  @BeforeEach
  void createVenue() {
    assertThat(run("init")).isZero();
  }

  @Test
  void writesAPrivateBundleThatANodeAcceptsForEachRole() throws IOException {
    assertThat(enroll(ROSTER, "--relay", "192.0.2.1:8702", "--map-origin", "-33.85,151.06"))
        .isZero();

    assertThat(readCredentials(1).getMember())
        .isEqualTo(
            new Member(1, "Ana", Role.GUARD, new Position(1.5, -2), List.of("north", "all")));
    assertThat(readSettings(1).interfaces().getMedia())
        .containsExactly(Medium.RADIO, Medium.UPLINK);
    assertThat(readSettings(1).api().map().geoReference().latitudeDeg()).isEqualTo(-33.85);
    assertThat(readSettings(2).interfaces().getMedia()).containsExactly(Medium.LAN);
    assertThat(readSettings(3).interfaces().getMedia()).containsExactly(Medium.LAN, Medium.UPLINK);
    for (String name :
        List.of("authority.key", "bundles/1/credentials.bin", "bundles/1/node.conf")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve("venue/" + name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void enrollsAnObserverThatCannotBecomeAScreen() throws IOException {
    assertThat(enroll(HEADER + "1,Police,Observer,0,0,false,all\n")).isZero();

    assertThat(readCredentials(1).getMember().getRoleName()).isEqualTo("observer");
    assertThat(readSettings(1).interfaces().getMedia()).containsExactly(Medium.LAN);
    assertThat(enroll(HEADER + "1,Police,screen,0,0,false,all\n")).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(output.toString()).contains("use a new id for another role");
  }

  @Test
  void enrollsFixedRadiosWithTheirInterfacesAndNoPermissions() throws IOException {
    assertThat(
            enroll(
                HEADER + "1,Stairs,repeater,0,0,true,\n2,Gate,Wired radio,9,0,true,\n",
                "--relay",
                "192.0.2.1:8702"))
        .isZero();

    assertThat(readSettings(1).interfaces().getMedia()).containsExactly(Medium.RADIO);
    assertThat(readSettings(2).interfaces().getMedia()).containsExactly(Medium.RADIO, Medium.LAN);
    assertThat(readCredentials(2).getMember().role()).isEqualTo(Role.WIRED_RADIO);
    assertThatThrownBy(() -> readSettings(1).checkRole(Role.WIRED_RADIO))
        .hasMessageContaining("lan_interface is required");
    assertThat(run("restrict", "screen", "repeater")).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(enroll(HEADER + "3,Lift,repeater,0,0,false,\n")).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(output.toString()).contains(":2: radio: expected true for a repeater");
    assertThat(enroll(HEADER + "3,Lift,repeater,0,0,true,all\n")).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(output.toString()).contains(":2: talkgroups: expected an empty cell");
  }

  @Test
  void readsARosterAsASpreadsheetSavesIt() throws IOException {
    String roster =
        """
        \uFEFFStewards;;;;;;

        ID;Name;Role;X m;Y m;Radio;Talkgroups
        1;"Müller; Ana";Guard;1,5;-2;TRUE;north all
        ;;;;;;
        """;
    assertThat(enroll(roster.replace("\n", "\r\n"))).isZero();
    assertThat(readCredentials(1).getMember())
        .isEqualTo(
            new Member(
                1, "Müller; Ana", Role.GUARD, new Position(1.5, -2), List.of("north", "all")));
  }

  @Test
  void printsTheTalkgroupsAndAcceptsSeparatorsThatAllowSpacesInAName() throws IOException {
    enroll(HEADER + "1,A,guard,0,0,true,North Stand\n");
    assertThat(output.toString()).contains("Talkgroups: North (1), Stand (1).", "use semicolons");

    for (String cell : List.of("North Stand;all", "\"North  Stand, All\"", "North Stand | all |")) {
      assertThat(
              enroll(HEADER + "1,A,guard,0,0,true," + cell + "\n2,B,guard,0,0,true,north stand\n"))
          .isZero();

      assertThat(output.toString()).contains("Talkgroups: all (1), North Stand (2).");
      assertThat(readCredentials(2).getMember().talkgroups()).containsExactly("North Stand");
    }
  }

  @Test
  void replacesTheStaffListAndKeepsEachPersonsGeneratedCode() throws IOException {
    enroll(ROSTER);
    Path codesFile = directory.resolve("venue/sign-in-codes.csv");
    assertThat(setStaff("1,First,NORTH,\n2,Second,north,246810\n")).isZero();
    List<String> codes = Files.readAllLines(codesFile);

    assertThat(setStaff("1.0,First,north,\n3,Third,north,135791\n")).isZero();

    assertThat(output.toString()).contains("1 new, 1 kept, 1 removed", "Talkgroups: north (2).");
    assertThat(Files.readAllLines(codesFile)).isEqualTo(codes).hasSize(2);
    assertThat(Files.getPosixFilePermissions(codesFile))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    enroll(ROSTER);
    Roster roster = readCredentials(1).getRoster();
    SignInKey key = new SignInKey(codes.get(1).split(",", -1)[2], roster.getVenueId());
    assertThat(roster.findPerson(key.createProof(1)))
        .isEqualTo(new Person("1", "First", List.of("north")));
  }

  @Test
  void keepsShortCodesOutOfPrivateTalkgroups() throws IOException {
    setStaff("1,First,supervisors,246810\n");
    assertRejected(run("private", "Supervisors"), "staff_id 1 is in the private talkgroup");

    setStaff("1,First,supervisors,\n");
    assertThat(run("private", "Supervisors")).isZero();

    assertThat(output.toString()).contains("supervisors is private", "Member staff: 1");
    assertRejected(setStaff("1,First,SUPERVISORS,246810\n"), "at least 12 characters");
  }

  @Test
  void enrollsMoreDevicesLaterAndKeepsEarlierKeysAndEditedConfigurations() throws IOException {
    enroll(ROSTER);
    Keyring early = new Keyring(readCredentials(1));
    Path config = directory.resolve("venue/bundles/1/node.conf");
    Files.writeString(config, "radio_interface = mesh0\n");

    assertThat(enroll(ROSTER.replace("Ana", "Anna") + "4,Bo,guard,0,0,true,all\n")).isZero();
    assertThat(output.toString()).contains("1 new, 1 updated, 2 unchanged", "were kept: 1");
    assertThat(config).hasContent("radio_interface = mesh0");
    Keyring late = new Keyring(readCredentials(4));
    assertThat(late.verify("test", early.sign("test", new byte[1]))).isTrue();
    assertThat(late.getVenueKey(0)).isEqualTo(early.getVenueKey(0));
  }

  @Test
  void skipsARevokedDeviceAndIssuesTheNewKeyToTheOthers() throws IOException {
    enroll(ROSTER);
    assertThat(run("revoke", "1")).isZero();
    assertThat(output.toString()).contains("Not yet in force");
    assertThat(enroll(ROSTER)).isZero();
    assertThat(output.toString()).contains("roster.csv:2: skipped id 1");
    assertThat(new Keyring(readCredentials(1)).getSendEpoch()).isZero();
    assertThat(new Keyring(readCredentials(2)).getSendEpoch()).isOne();
  }

  @Test
  void putsRestrictionsInLaterBundles() throws IOException {
    enroll(ROSTER);
    assertThat(run("restrict", "screen")).isZero();
    assertThat(run("restrict", "--talkgroup", "all", "screen")).isZero();
    enroll(ROSTER);
    Keyring keyring = new Keyring(readCredentials(1));
    assertThat(List.of(keyring.mayWatch(1), keyring.mayTalk(1, "all"))).containsOnly(false);
    assertThat(List.of(keyring.mayWatch(2), keyring.mayTalk(1, "north"))).containsOnly(true);
  }

  @Test
  void changesNothingAndPrintsOneLineForBadInput() throws IOException {
    enroll(ROSTER);
    Path authorityFile = directory.resolve("venue/authority.key");
    byte[] authority = Files.readAllBytes(authorityFile);
    String newRow = "5,New,guard,0,0,true,\n";

    assertRejected(run("init"), "already exists");
    assertRejected(run("revoke", "1", "99"), "device 99 is not enrolled");
    assertRejected(run("restrict", "--talkgroup", "al", "screen"), "no enrolled device is in 'al'");
    assertRejected(enroll(HEADER), "at least one device");
    assertRejected(
        enroll(HEADER + newRow + "1,A,screen,0,0,true,\n"), "csv:3: id 1 is enrolled as a guard");
    assertRejected(enroll(HEADER + newRow + newRow), "csv:3: id: 5 is already used on line 2");
    assertRejected(enroll(HEADER + "5,A,guard,0,0,false,\n"), "csv:2: radio:");
    assertRejected(enroll(HEADER + newRow, "--relay", "relay.example"), "--relay:");
    assertRejected(enroll(HEADER + newRow, "--map-origin", "53,48"), "--map-origin:");
    assertRejected(
        enroll(HEADER + "5,A,guard,0,0,true,a;b\n6,B,guard,0,0,true,north all\n"),
        "csv:3: talkgroups: 'north all' may be several talkgroups");
    assertRejected(enroll(HEADER + "5,A,guard,0,0,true,Call-7\n"), "'Call-7' is reserved");
    assertRejected(run("private", "ALL"), "'all' cannot be made private");
    assertRejected(run("private", "west"), "no enrolled device is in 'west'");
    assertRejected(setStaff(""), "expected 1 to 20000 people");
    assertRejected(
        setStaff("a1,A,north,\nA1,B,north,\n"),
        "csv:3: staff_id: the value is already used on line 2");
    assertRejected(
        setStaff("1,A,north,123456\n2,B,north,123-456\n"),
        "csv:3: code: the value is already used");
    assertRejected(setStaff("1,A,north,1234\n"), "expected 6 to 64 characters, found 4");
    assertRejected(setStaff("1,A,north,1.23457E+12\n"), "has rounded the code");
    assertRejected(
        enroll(HEADER + "5,A,guard,0,0,true,all " + "ü".repeat(17) + "\n"),
        "csv:2: talkgroup has 34 bytes; the limit is 32");
    assertThat(authorityFile).hasBinaryContent(authority);

    Files.write(authorityFile, Arrays.copyOf(authority, 100));
    assertRejected(run("revoke", "1"), "truncated or corrupt");
  }

  @Test
  void revokesThroughARunningNodeOfTheSameVenueOnly() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory.resolve("nodes"))) {
      Path config = nodes.getConfigFile(LocalNodes.SCREEN_ID);
      assertThat(run("publish", "--config", config.toString())).isEqualTo(2);
      assertThat(output.toString()).contains("the node belongs to venue");

      Files.write(directory.resolve("venue/authority.key"), nodes.getAuthority().encode());
      assertThat(run("revoke", "2", "--config", config.toString())).isZero();
      assertThat(ApiClient.forNode(NodeSettings.read(config)).get("/status", Map.of()))
          .containsEntry("key_epoch", 1);

      Files.write(directory.resolve("venue/authority.key"), nodes.getAuthority().encode());
      assertThat(run("revoke", "1", "--config", config.toString())).isEqualTo(2);
      assertThat(output.toString()).contains("the node has a different venue update");
    }
  }

  @Test
  void readsTheCodesOfAColumnWithAnotherNameOrNamesTheDoubtfulColumn() throws IOException {
    for (String column : List.of("Badge Number", "Badge No.", "PIN code", "Sign-in code")) {
      assertThat(setStaff("Staff ID,Name,Talkgroups," + column, "1,A,north,12345678\n")).isZero();
      assertThat(output.toString()).contains("Generated codes: 0");
    }
    assertRejected(
        setStaff("Staff ID,Name,Talkgroups,Card ID", "1,A,north,12345678\n"),
        "the column card_id may hold sign-in codes");
    for (String columns : List.of("Post code", "Card ID,Code")) {
      assertThat(setStaff("Staff ID,Name,Talkgroups," + columns, "1,A,north,AB1 2CD\n")).isZero();
      assertThat(output.toString()).contains("Generated codes: 1");
    }
  }

  @Test
  void keepsAnEnrolledZoneWithSpacesWholeInTheStaffList() throws IOException {
    enroll(HEADER + "1,A,guard,0,0,true,North Stand; all\n");

    assertThat(setStaff("1,A,North Stand,\n2,B,north stand all supervisors,\n")).isZero();

    assertThat(output.toString())
        .contains("Talkgroups: all (1), North Stand (2), supervisors (1).");
    assertRejected(
        setStaff("1,A,South Stand,\n"), "csv:2: talkgroups: 'South Stand' is not a talkgroup");
    assertThat(setStaff("1,A,South Stand;,\n")).isZero();
  }

  @Test
  void namesLostLeadingZerosAndWritesTheCodesWithAByteOrderMark() throws IOException {
    assertThat(setStaff("0041,Müller,north,\n")).isZero();

    assertThat(Files.readString(directory.resolve("venue/sign-in-codes.csv")))
        .startsWith("\uFEFFstaff_id");
    assertRejected(setStaff("41,Müller,north,\n"), "csv:2: staff_id: 41 was 0041");
    assertRejected(setStaff("0041,Müller,north,1234\n"), "dropped leading zeros");
  }

  @Test
  void readsTheTextOfAFormulaThatKeepsLeadingZeros() throws IOException {
    assertThat(setStaff("=\"0041\",A,north,=\"012345\"\n0042,B,north,\"=\"\"023456\"\"\"\n"))
        .isZero();

    enroll(ROSTER);
    Roster roster = readCredentials(1).getRoster();
    assertThat(roster.findPerson(new SignInKey("012345", roster.getVenueId()).createProof(1)))
        .isEqualTo(new Person("0041", "A", List.of("north")));
    assertThat(roster.findPerson(new SignInKey("023456", roster.getVenueId()).createProof(1)))
        .isEqualTo(new Person("0042", "B", List.of("north")));
  }

  @Test
  void readsTheTextOfAFormulaInEveryColumn() throws IOException {
    assertThat(setStaff("=\"007\",=\"A\",=\"north\",=\"012345\"\n8,B,north,=\"\"\n")).isZero();
    assertThat(output.toString()).contains("Generated codes: 1");

    enroll(ROSTER);
    assertThat(readCredentials(1).getRoster().listStaff())
        .contains(new Person("007", "A", List.of("north")));
  }

  @Test
  void readsADoubledQuotationMarkInAFormula() throws IOException {
    assertThat(setStaff("7,=\"Sean \"\"Mac\"\" Ng\",north,\n")).isZero();

    enroll(ROSTER);
    assertThat(readCredentials(1).getRoster().listStaff())
        .containsExactly(new Person("7", "Sean \"Mac\" Ng", List.of("north")));
  }

  @Test
  void rejectsAFormulaThatASeparatorSplits() throws IOException {
    assertRejected(
        setStaff("staff_id,name,talkgroups,site", "7,=\"Ng, Al\",north,\n"),
        "csv:2: a cell that starts with =\" has no closing quotation mark");
  }

  @Test
  void rejectsASplitFormulaWithAnUndoubledQuotationMark() throws IOException {
    for (String name : List.of("O\"Brien, Al", "Robert \"Bob\" Smith, Jr", "Al \"Bob\", Jr")) {
      assertRejected(
          setStaff("staff_id,name,talkgroups,site", "7,=\"" + name + "\",north,\n"),
          "csv:2: a cell that starts with =\" has no closing quotation mark");
    }
  }

  @Test
  void rejectsAStaffIdFormulaWithoutText() throws IOException {
    for (String staffId : List.of("=\"\"", "=\" \"")) {
      assertRejected(setStaff(staffId + ",A,north,\n"), "csv:2: staff_id: the cell is empty");
    }
  }

  @Test
  void keepsAStaffIdThatAnEarlierReleaseListedAsAFormula() throws IOException {
    VenueAuthority authority = VenueAuthority.create(new byte[32]);
    Person person = new Person("=\"0041\"", "A", List.of("north"));
    String code = authority.deriveSignInCode(person.staffId());
    SignInKey key = new SignInKey(code, authority.getRoster().getVenueId());
    authority.setStaff(List.of(new VenueAuthority.StaffMember(person, key, true)));
    Files.write(directory.resolve("venue/authority.key"), authority.encode());

    assertThat(setStaff("=\"0041\",A,north,\n")).isZero();

    assertThat(Files.readString(directory.resolve("venue/sign-in-codes.csv"))).contains(code);
  }

  @Test
  void staffPrintsItsTalkgroupsOnTheirOwnLine() throws IOException {
    assertThat(setStaff("1,Steward,north,\n")).isZero();

    assertThat(output.toString().lines()).contains("Talkgroups: north (1).");
  }

  @Test
  void ignoresExtraColumnsWhateverTheirTitlesAndARepeatedHeader() throws IOException {
    for (String titles :
        List.of("\"Shift (day, night)\",More", "\"Shift\nstart\",More", "Notes,Notes")) {
      String header = "staff_id,name," + titles + ",talkgroups,Badge Number";

      assertThat(setStaff(header, "1,A,x,y,north,204816\n" + header + "\n2,B,x,y,north,304817\n"))
          .isZero();
      assertThat(output.toString()).contains("Generated codes: 0", "Talkgroups: north (2).");
    }
  }

  @Test
  void rejectsStaffRowsThatWouldSignInTheWrongPerson() throws IOException {
    assertRejected(
        setStaff("1,A,north,0123456\n2,B,north,123456\n"),
        "csv:3: code: the value is already used");
    assertRejected(
        setStaff("1,A,north,#VALUE!\n"), "csv:2: code: the cell holds a spreadsheet's error");
    assertRejected(setStaff("1,A,north,\nTotal,1,\n"), "csv:3: staff_id: the row is a total");
    assertRejected(setStaff("1.23457E+11,A,north,\n"), "has rounded the staff_id");
    assertRejected(
        setStaff("1,A,north,\nName,Staff ID,Talkgroups\n"), "csv:3: a second header row");
    assertRejected(
        setStaff("staff_id,name,talkgroups,CardID", "1,A,north,204816\n"),
        "the column cardid may hold");
    assertRejected(
        setStaff("staff_id,name,talkgroups,notes", "1,A,north,\"\n2,B,north,\"\n"),
        "csv:2: a cell of only a quotation mark");
    assertRejected(
        setStaff("staff_id,name,talkgroups,code,code", "1,A,north,204816,\n"),
        "the column code is repeated");
  }

  @Test
  void refusesAListWhileACodeThatRelease050RetiredWouldSignInAnotherPerson() throws IOException {
    writeUndatedStaffLists(List.of(Map.of("1", "000123456", "2", "123456"), Map.of("2", "123456")));

    assertRejected(setStaff("2,A,north,123456\n"), "staff_id 1 would sign in staff_id 2");
    assertThat(setStaff("2,A,north,654321\n")).isZero();
  }

  private void writeUndatedStaffLists(List<Map<String, String>> codeLists) throws IOException {
    VenueAuthority authority = VenueAuthority.create(new byte[32]);
    String venueId = authority.getRoster().getVenueId();
    for (Map<String, String> codesByStaffId : codeLists) {
      authority.setStaff(
          codesByStaffId.entrySet().stream()
              .map(
                  entry ->
                      new VenueAuthority.StaffMember(
                          new Person(entry.getKey(), "A", List.of("north")),
                          new SignInKey(entry.getValue(), venueId),
                          false))
              .toList());
    }
    Files.write(directory.resolve("venue/authority.key"), authority.encode());
  }

  @Test
  void refusesToRetireACodeOfRelease050ThatWouldSignInAnotherPerson() throws IOException {
    writeUndatedStaffLists(List.of(Map.of("1", "000123456", "2", "123456")));

    for (String firstRow : List.of("", "1,A,north,654321\n")) {
      assertRejected(
          setStaff(firstRow + "2,A,north,123456\n"), "staff_id 1 would sign in staff_id 2");
    }
    assertThat(setStaff("2,A,north,654321\n")).isZero();
  }

  @Test
  void readsLocalizedNumbersAndBooleansAndRefusesThousandsSeparators() throws IOException {
    String rows = "1,A,guard,\"1,50\",\"-2,125\",WAHR,all\n2,B,screen,0,0,FAUX,all\n";
    assertThat(enroll(HEADER + rows)).isZero();
    assertThat(readCredentials(1).getMember().post()).isEqualTo(new Position(1.5, -2.125));
    assertThat(readSettings(2).interfaces().getMedia()).containsExactly(Medium.LAN);

    assertRejected(enroll(HEADER + rows + "3,C,guard,1.200,0,true,all\n"), "thousands separator");
    assertRejected(enroll(HEADER + "3,C,guard,\"1,200\",0,true,all\n"), "thousands separator");
    assertRejected(enroll(HEADER + "3.000,C,guard,0,0,true,all\n"), "thousands separator");
    assertRejected(setStaff("1,A,all,\"204,816\"\n"), "csv:2: code: the number has a thousands");
    assertThat(enroll(HEADER + "3,C,guard,1.200,0,true,all\n")).isZero();
  }

  @Test
  void refusesFormattedCodesAndStaffIdsThatGainedASeparator() throws IOException {
    assertThat(enroll(HEADER + "1,A,guard,0,0,true,all\n")).isZero();
    assertThat(setStaff("1041,A,all,204816\n12.345.678,B,all,\n")).isZero();

    for (String code : List.of(" 204,816.00 ", "204.816,00", "2,04,816")) {
      assertRejected(setStaff("1041,A,all,\"" + code + "\"\n"), "code: the number has a thousands");
    }
    for (String staffId : List.of("1,041", "1.041,00", "1\u202F041")) {
      assertRejected(setStaff("\"" + staffId + "\",A,all,\n"), "was 1041 in the previous list");
    }
    assertRejected(setStaff("1,A,all,204816\n2,B,all,\"204 816,00\"\n"), "already used");
    assertThat(setStaff("1041,A,all,204816\n12.345.678,B,all,\n")).isZero();
  }

  @Test
  void refusesAStaffIdWhoseSeparatorsChanged() throws IOException {
    assertThat(enroll(HEADER + "1,A,guard,0,0,true,all\n")).isZero();
    assertThat(setStaff("\"2,042\",A,all,\n1041,B,all,\n")).isZero();

    for (String staffId : List.of("2042", "2.042", "2,042.00")) {
      assertRejected(setStaff("\"" + staffId + "\",A,all,\n"), "was 2,042 in the previous list");
    }
    assertRejected(setStaff("1,A,all,204816\n2,B,all,204816.000\n"), "already used");
    assertRejected(setStaff("1041.000,B,all,\n"), "was 1041 in the previous list");
    assertThat(setStaff("\"2,042\",A,all,\n2042,B,all,\n")).isZero();
  }

  @Test
  void readsAQuotedCellAfterSpaces() throws IOException {
    for (String separator : List.of(", ", ",\t", ",\u00A0", " ; ", "\t ")) {
      String header = "staff_id|name|\"Shift (day, night; \t)\"|talkgroups|code";
      String row = "1|\"Berg, Anna\"|\"day, late; \t\"|north|204816\n";

      assertThat(setStaff(header.replace("|", separator), row.replace("|", separator))).isZero();
      assertThat(output.toString()).contains("Generated codes: 0", "Talkgroups: north (1).");
    }
    assertRejected(
        setStaff("staff_id, name, talkgroups, notes", "1, A, north, \" \n2, B, north, \"\n"),
        "csv:2: a cell of only a quotation mark");
  }

  @Test
  void distinguishesNotesWithLineBreaksFromDittoMarks() throws IOException {
    for (String note :
        List.of("\nFirst aid, driver\n", "\r\na, b, c, d\r\n\r\n", "\nFirst aid,", "a,\nb,c,")) {
      String rows = "1,A,\"" + note + "\",north\n2,B,,north\n";

      assertThat(setStaff("staff_id,name,notes,talkgroups", rows)).isZero();
      assertThat(output.toString()).contains("Talkgroups: north (2).");
    }
    for (String rows :
        List.of(
            "\",1,A,north,\n\",2,B,north,\n",
            "x,1,A,\",\ny,2,B,\",\n",
            "x,1,A,north,\"\ny,2,B,north,\n\",,,,\n")) {
      assertRejected(
          setStaff("team,staff_id,name,talkgroups,notes", rows),
          "csv:2: a cell of only a quotation mark");
    }
  }

  @Test
  void rejectsATotalRowWhicheverColumnHasItsLabel() throws IOException {
    String header = "agency,name,staff_id,talkgroups";
    for (String row :
        List.of(
            ",Total,2,",
            ",Grand Total,2,north",
            ",Count,2,2",
            "Total,2,2,",
            "Acme Total,2,2,",
            "=\"Total\",2,2,")) {
      assertRejected(
          setStaff(header, "x,A,1041,north\n" + row + "\n"), "csv:3: staff_id: the row is a total");
    }
    assertThat(setStaff(header, "Total,Anna,1,\nx,Sum,2,north\n")).isZero();
  }

  @Test
  void reportsKeptPeopleWhoseCodeHasChanged() throws IOException {
    setStaff("1,A,north,0123456\n2,B,north,\n");

    assertThat(setStaff("1,A,north,123456\n2,B,north,\n")).isZero();
    assertThat(output.toString()).contains("Changed codes, whose holders are signed out: 1.");
  }

  @Test
  void infersNoLevelFromTheHeightsOfAPartialRoster() throws IOException {
    String header = HEADER.replace("\n", ",z_m\n");
    String rows = "1,A,guard,0,0,true,all,0\n2,B,guard,0,0,true,all,4\n3,C,guard,0,0,true,all,8\n";
    String addedRow = "4,D,guard,0,0,true,all,8\n";
    enroll(header + rows);

    assertRejected(enroll(header + addedRow), "csv:2: level: a value is required");
    assertThat(enroll(header + "5,E,guard,0,0,true,all,0\n")).isZero();
    assertThat(enroll(header + rows + addedRow)).isZero();
    assertThat(readCredentials(4).getMember().post().level()).isEqualTo(2);
  }

  @Test
  void refusesARestoredAuthorityWhoseCheckpointHidesTheDifference() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory.resolve("nodes"))) {
      String config = nodes.getConfigFile(1).toString();
      Path authorityFile = directory.resolve("venue/authority.key");
      Files.write(authorityFile, nodes.getAuthority().encode());
      assertThat(run("restrict", "screen", "--config", config)).isZero();
      byte[] current = Files.readAllBytes(authorityFile);

      Files.write(authorityFile, appendCheckpoint(nodes.getAuthority().encode()));
      assertThat(run("publish", "--config", config)).isEqualTo(2);
      assertThat(output.toString()).contains("the node has a different venue update");

      Files.write(authorityFile, appendCheckpoint(current));
      assertThat(run("publish", "--config", config)).isZero();
    }
  }

  @Test
  void failsToPublishThroughANodeThatCannotStoreTheUpdate() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory.resolve("nodes"))) {
      Path config = nodes.getConfigFile(1);
      Files.write(directory.resolve("venue/authority.key"), nodes.getAuthority().encode());
      for (String name : List.of("data/store", "updates")) {
        Files.move(config.resolveSibling(name), config.resolveSibling(name + "-moved"));
        Files.createFile(config.resolveSibling(name));
      }

      assertThat(run("revoke", "2", "--config", config.toString())).isEqualTo(2);
      assertThat(output.toString()).contains("cannot write the updates to its disk");
    }
  }

  @Test
  void keepsTheSignInCodesIfTheAuthorityCannotBeSaved() throws IOException {
    setStaff("1,First,north,\n");
    Path codesFile = directory.resolve("venue/sign-in-codes.csv");
    byte[] codes = Files.readAllBytes(codesFile);
    Path staffFile =
        Files.writeString(
            directory.resolve("next.csv"), "staff_id,name,talkgroups\n2,Second,north\n");
    VenueStaffCommand command = new VenueStaffCommand();
    new CommandLine(command)
        .parseArgs(staffFile.toString(), "--venue", directory.resolve("venue").toString());

    try (VenueDirectory venue = command.openVenue()) {
      Files.delete(venue.getAuthorityFile());
      Files.createDirectory(venue.getAuthorityFile());
      assertThatThrownBy(() -> command.run(venue, new PrintWriter(output)))
          .isInstanceOf(IOException.class);
    }

    assertThat(codesFile).hasBinaryContent(codes);
  }

  @Test
  void savesThroughASymbolicLinkAndRewritesAnEmptyConfiguration() throws IOException {
    enroll(ROSTER);
    Path link = directory.resolve("venue/authority.key");
    Files.createSymbolicLink(link, Files.move(link, directory.resolve("target.key")));
    Path config = Files.writeString(directory.resolve("venue/bundles/1/node.conf"), "");

    enroll(ROSTER);

    assertThat(link).isSymbolicLink();
    assertThat(config).isNotEmptyFile();
  }

  private static byte[] appendCheckpoint(byte[] encodedAuthority) {
    VenueAuthority authority = VenueAuthority.decode(encodedAuthority);
    for (int x = 0; authority.getRoster().getFirstUpdateIndex() == 0; x++) {
      authority.enroll(List.of(new Member(9, "Moved", Role.GUARD, new Position(x, 0), List.of())));
    }
    return authority.encode();
  }

  private void assertRejected(int exitCode, String messagePart) {
    assertThat(exitCode).isEqualTo(2);
    assertThat(output.toString()).hasLineCount(1).contains(messagePart);
  }

  private NodeSettings readSettings(int deviceId) {
    return NodeSettings.read(directory.resolve("venue/bundles/" + deviceId + "/node.conf"));
  }

  private Credentials readCredentials(int deviceId) {
    return CredentialsFile.read(readSettings(deviceId).credentialsFile());
  }

  private int enroll(String roster, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("roster.csv"), roster);
    List<String> arguments = new ArrayList<>(List.of("enroll", file.toString()));
    arguments.addAll(List.of(options));
    return run(arguments.toArray(String[]::new));
  }

  private int setStaff(String rows) throws IOException {
    return setStaff("Staff ID,Name,Talkgroups,Code", rows);
  }

  private int setStaff(String header, String rows) throws IOException {
    Path file = Files.writeString(directory.resolve("staff.csv"), header + "\n" + rows);
    return run("staff", file.toString());
  }

  private int run(String... subcommand) {
    List<String> arguments = new ArrayList<>(List.of("venue"));
    arguments.addAll(List.of(subcommand));
    arguments.addAll(List.of("--venue", directory.resolve("venue").toString()));
    output = new StringWriter();
    return Main.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(output, true))
        .execute(arguments.toArray(String[]::new));
  }
}
