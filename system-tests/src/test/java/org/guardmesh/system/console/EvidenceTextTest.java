package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.report.EventReport;
import org.guardmesh.node.evidence.export.EventAnalysis;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.guardmesh.node.evidence.export.IncidentExport;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Markup, formulas and control characters in every text of an incident stay text in its evidence.
 */
class EvidenceTextTest {
  private static final int GUARD = 1;
  private static final int RESPONDER = 2;
  private static final int SCREEN = 3;
  private static final String MARKUP = "=1+1<img src=x>\"',</td>%s&lt;";
  private static final String CONTROLS = "\r\n@A1;+2\u001b[2J\u202e";

  @TempDir Path directory;
  private final List<String> labels = new ArrayList<>();

  @Test
  void shouldShowEveryTextLiterallyInTheExportAndTheEventReport() throws Exception {
    Path recording = directory.resolve("recording");
    String alertId = recordIncident(recording);
    Path export = directory.resolve("export");
    new IncidentExport(recording).writeExport(ExportSelection.ofIncident(alertId), export);
    Path report = directory.resolve("report");
    EventReport.publish(
        EventAnalysis.summarizeUpdated(recording, Long.MIN_VALUE, Long.MAX_VALUE),
        ZoneOffset.UTC,
        report,
        new PrintWriter(Writer.nullWriter()));

    try (Browser browser = new Browser(Browser.LAPTOP, List.of())) {
      assertLiteralTexts(browser, export.resolve("index.html"));
      assertLiteralTexts(browser, report.resolve("event.html"));
    }
    String timeline = Files.readString(export.resolve("timeline.csv"));
    assertThat(timeline)
        .contains("\"'=1+1<img src=x>")
        .doesNotContainPattern("(^|,\"|[\r\n;])[=+@]");
  }

  private void assertLiteralTexts(Browser browser, Path page) throws IOException {
    browser.openUrl(page.toUri().toString());
    assertThat(browser.evaluateLong("document.querySelectorAll('img, b, script').length")).isZero();
    String text = String.valueOf(browser.evaluate("document.body.textContent"));
    assertThat(text)
        .contains(labels.stream().map(label -> MARKUP + label).toList())
        .contains("near <b>north")
        .doesNotContain("\u001b");
    // A direction override must end with the text that has it.
    assertThat(Files.readString(page).replaceAll("<bdi>[^<]*</bdi>", "")).doesNotContain("\u202e");
  }

  private String recordIncident(Path recording) throws Exception {
    labels.add("name");
    List<Member> members =
        List.of(
            new Member(GUARD, MARKUP + "name", Role.GUARD, new Position(0, 0), List.of("<b>north")),
            new Member(RESPONDER, "<b>Ben", Role.GUARD, new Position(9, 0), List.of("south")),
            new Member(SCREEN, "<b>control", Role.SCREEN, new Position(5, 5), List.of("all")));
    String settings =
        "record = true\nrecord_directory = " + recording + "\nrecord_reserve_mib = 0\n";
    try (LocalNodes nodes =
        new LocalNodes(
            directory.resolve("nodes"),
            members,
            id -> "radio_interface = radio\n" + (id == SCREEN ? settings : ""))) {
      SocketClient screen = nodes.connect(SCREEN);
      Map<String, ?> position = Map.of("x_m", 1, "y_m", 0);
      String id =
          submit(
              nodes.connect(GUARD),
              "alert",
              "<b>type",
              "",
              "text",
              "emergency",
              true,
              "position",
              position);
      submit(screen, "acknowledge", "", id, "operator");
      String dispatchId = submit(screen, "order", id, "@" + RESPONDER, "dispatch");
      submit(nodes.connect(RESPONDER), "incident", "on_way", dispatchId, "answer");
      for (String type : List.of("own", "note", "outcome")) {
        submit(screen, "incident", type, id, type);
      }
      submit(screen, "resolve", "", id, "resolver");
      Waits.waitUntil(
          "the screen has the answer and has ended the dispatch",
          () -> {
            String log = screen.call("read_alerts").toString();
            return log.contains("on_way") && log.contains("incident_closed");
          });
      return id;
    }
  }

  /** Submits a record whose text has {@code label}, and returns its ID. */
  private String submit(
      SocketClient client, String kind, String type, String subject, String label, Object... more)
      throws Exception {
    labels.add(label);
    List<Object> fields = new ArrayList<>(List.of(more));
    fields.addAll(
        List.of("kind", kind, "type", type, "subject", subject, "text", MARKUP + label + CONTROLS));
    JsonNode reply = client.call("submit_alert", fields.toArray());
    String id = reply.at("/result/id").asText();
    assertThat(id).as("the ID in %s", reply).isNotEmpty();
    Waits.waitUntil("the node has " + id, () -> client.call("read_alerts").toString().contains(id));
    return id;
  }
}
