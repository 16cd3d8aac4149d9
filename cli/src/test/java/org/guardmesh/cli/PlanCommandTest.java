package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.scenario.VenueFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PlanCommandTest {
  private static final String ROSTER =
      """
      id,name,role,x_m,y_m,radio,talkgroups,z_m
      1,Wall,screen,0,0,true,all,0
      2,Ana,guard,12,0,true,North Stand; all,0
      3,<b>Ben & ]]>,guard,24,0,true,North Stand,0
      4,Cy,guard,12,10,true,all,4
      5,Di,guard,0,0,false,all,0
      """;

  @TempDir Path directory;
  private StringWriter output;

  @Test
  void printsTheGapsAndWritesAMapAndARosterWithoutThem() throws Exception {
    assertThat(runPlan(ROSTER, "--wired-radios", "1")).isZero();

    assertThat(output.toString())
        .contains(
            "Levels: 2",
            "check that the site exists",
            "depend on the uplink: Di (5)",
            "1 near (12.0, 10.0) on level 1: Cy (4)",
            "Wall (1) at (0.0, 0.0) on level 0 cuts off 2",
            "Ana (2) at (12.0, 0.0) on level 0 cuts off 1: <b>Ben & ]]> (3)")
        .doesNotContain("Gaps remain");
    String mapText =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(directory.resolve("out/map.svg").toFile())
            .getDocumentElement()
            .getTextContent();
    assertThat(mapText).contains("Level 1, with the sites", "<b>Ben & ]]> (3)");
    Path plannedFile = directory.resolve("out/devices.csv");
    assertThat(VenueFiles.readDevices(plannedFile))
        .containsAll(VenueFiles.readDevices(directory.resolve("devices.csv")));

    assertThat(runPlan(Files.readString(plannedFile), "--json")).isZero();
    JsonNode result = new ObjectMapper().readTree(output.toString());
    assertThat(result.at("/current/islands")).hasToString("[]");
    assertThat(result.at("/current/cut_vertices")).hasToString("[]");
    assertThat(result.at("/current/radios/1/hop_count").asInt()).isOne();
  }

  @Test
  void readsTheWallsBesideTheRosterAndSaysThatGapsRemain() throws IOException {
    Files.writeString(directory.resolve("walls.csv"), "x1_m,y1_m,x2_m,y2_m\n18,-9,18,9\n");

    assertThat(runPlan(ROSTER, "--repeaters", "0")).isZero();

    assertThat(output.toString()).contains("Walls: 1", "to command): 2", "Gaps remain");
  }

  @Test
  void refusesBadInputAndOverwritesNoFileOfTheUser() throws IOException {
    assertThat(runPlan(ROSTER.replace("screen", "guard"))).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(output.toString()).contains("expected a screen");
    assertThat(runPlan(ROSTER, "--margin-db", "NaN")).isEqualTo(Main.EXIT_BAD_INPUT);

    Path userFile =
        Files.writeString(
            Files.createDirectory(directory.resolve("out")).resolve("devices.csv"), ROSTER);
    assertThat(runPlan(ROSTER)).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(output.toString()).contains("that plan did not write");
    Files.createFile(userFile.resolveSibling("map.svg"));
    assertThat(runPlan(ROSTER, "--sites", userFile.toString())).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(output.toString()).contains("would overwrite the input");
    assertThat(userFile).hasContent(ROSTER);
  }

  @Test
  void replacesItsOwnOutputOnlyWhileThatIsUnchanged() throws IOException {
    assertThat(runPlan(ROSTER)).isZero();
    assertThat(runPlan(ROSTER)).isZero();
    Path userFile = Files.writeString(directory.resolve("out/devices.csv"), "edited");

    assertThat(runPlan(ROSTER)).isEqualTo(Main.EXIT_BAD_INPUT);

    assertThat(userFile).hasContent("edited");
  }

  @Test
  void simulatesFeedsAndSuggestsAWiredRadioForADistantArea() throws IOException {
    String roster =
        """
        id,name,role,x_m,y_m,radio,talkgroups
        1,Wall,screen,0,0,true,all
        2,Ana,guard,500,0,true,all
        3,Ben,guard,505,0,true,all
        """;

    assertThat(runPlan(roster, "--feeds", "3")).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(output.toString()).contains("--feeds is 3");
    assertThat(runPlan(roster, "--feeds", "0")).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(directory.resolve("out")).doesNotExist();
    Files.writeString(directory.resolve("out"), "a file");
    assertThat(runPlan(roster, "--feeds", "1")).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(output.toString()).contains("not a writable directory").hasLineCount(1);
    Files.delete(directory.resolve("out"));

    assertThat(runPlan(roster, "--feeds", "1", "--repeaters", "0")).isZero();
    assertThat(output.toString())
        .contains(
            "trial 3 of 3",
            "disconnected x3",
            "The roster serves 0.0 of 1 feeds, and 1.0 with the suggested sites (wired radios: 1).");
    assertThat(ScenarioReader.readScenario(directory.resolve("out/trial/scenario.yaml")).devices())
        .hasSize(4)
        .isEqualTo(VenueFiles.readDevices(directory.resolve("out/devices.csv")));
  }

  private int runPlan(String roster, String... options) throws IOException {
    Path rosterFile = Files.writeString(directory.resolve("devices.csv"), roster);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "plan", rosterFile.toString(), "--output", directory.resolve("out").toString()));
    arguments.addAll(List.of(options));
    output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    return Main.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(arguments.toArray(String[]::new));
  }
}
