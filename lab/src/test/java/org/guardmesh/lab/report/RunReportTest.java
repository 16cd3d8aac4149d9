package org.guardmesh.lab.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.lab.check.TestHistory;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.timing.JoinUsage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunReportTest {
  @Test
  void reportsFailureInTableJsonAndSelfContainedPage(@TempDir Path directory) throws IOException {
    TestHistory history =
        new TestHistory("require: {video_join_max_ms: {max: 1000}}")
            .publishVideo()
            .showVideo(2, 0, 200, 1, 30)
            .add(
                new HistoryEvent.Watch(0, 2, 1),
                new HistoryEvent.Watch(0, 3, 1),
                new HistoryEvent.Corrupt(9, 2, "<script>"),
                new HistoryEvent.Airtime(1000, 0.1, 0.3, 50));
    VenueSurvey survey = new VenueSurvey();
    survey.recordLoad(2, 0.5);
    survey.recordFeeds(2, List.of(new VideoApi.Feed(1, 0, "vp8", false, true)));
    StringWriter table = new StringWriter();

    RunReport.publish(history.scenario, history.check(), survey, directory, new PrintWriter(table));

    assertThat(table.toString())
        .contains(
            "BROKEN corrupt x1", "Feeds served: 0 of 1. Failed viewers: 1 of 2.", "test: FAIL")
        .containsPattern("video_join_max_ms +never +<= 1000 FAILED");
    JsonNode json = new ObjectMapper().readTree(directory.resolve("metrics.json").toFile());
    assertThat(json.at("/metrics/video_join_p50_ms").asDouble()).isEqualTo(30);
    assertThat(json.at("/violations/corrupt").asInt()).isEqualTo(1);
    JsonNode feed = new ObjectMapper().readTree(directory.resolve("feeds.json").toFile()).get(0);
    assertThat(feed.at("/interruptions/0/is_join").asBoolean()).isTrue();
    assertThat(feed.at("/interruptions/0/viewer_position/x_m").asDouble()).isEqualTo(20);
    assertThat(feed.at("/viewers/1/join_ms").asText()).isEqualTo("Infinity");
    assertThat(Files.readString(directory.resolve("report.html")))
        .contains("&lt;script>", "&lt;b>one", "Feed of device 1", "two (2) 50% busy", "Airtime")
        .doesNotContain("<script", "<b>one", "http", "NaN", "Infinity");
  }

  @Test
  void reportsWhereTheTimeOfAFeedGoes(@TempDir Path directory) throws IOException {
    TestHistory history =
        new TestHistory("profile: field")
            .publishVideo()
            .showVideo(2, 0, 200, 1, 10)
            .showVideo(3, 0, 200, 1, 300)
            .showVideo(4, 20, 200, 1, 40)
            .showVideo(5, 0, 200, 1, 400)
            .add(
                new HistoryEvent.AlertSend(0, 1, "fight", false),
                new HistoryEvent.AlertSaved(20, 1, "fight", "id"),
                new HistoryEvent.AlertShow(15, 2, "fight", "id", false),
                new HistoryEvent.AlertShow(45, 5, "fight", "id", false));
    List.of(2, 3, 4, 5).forEach(device -> history.add(new HistoryEvent.Watch(0, device, 1)));
    VenueSurvey survey = new VenueSurvey();
    survey.recordJoinUsages(
        List.of(
            new JoinUsage(2, 1, 0, 10, 1, 0, 0, 0), new JoinUsage(3, 1, 0, 300, 30, 217, 3, 1)));

    RunReport.publish(
        history.scenario, history.check(), survey, directory, new PrintWriter(new StringWriter()));

    JsonNode feed = new ObjectMapper().readTree(directory.resolve("timing.json").toFile()).get(0);
    assertThat(feed.get("phases"))
        .extracting(
            phase -> phase.get("name").asText(),
            phase -> phase.get("p50_ms").asInt(),
            phase -> phase.get("max_ms").asInt())
        .containsExactly(
            tuple("alert_saved", 20, 20),
            tuple("alert_shown", 15, 45),
            tuple("guard_join", 300, 540),
            tuple("screen_join", 400, 400));
    assertThat(feed.get("slowest_viewers"))
        .extracting(join -> join.get("device").asInt(), join -> join.get("delay").asText())
        .containsExactly(
            tuple(4, "capture"), tuple(5, "transfer"), tuple(3, "core"), tuple(2, "transfer"));
    assertThat(feed.at("/viewers/0/limit_ms").asDouble()).isBetween(4.0, 4.2);
    assertThat(directory.resolve("report.html"))
        .content()
        .contains("7.5% computing, 2.5% in the kernel, 70.0% waiting for a core, 20.0% waiting");
  }

  @Test
  void passingRunSaysThatNoFeedWasServed(@TempDir Path directory) throws IOException {
    TestHistory history =
        new TestHistory()
            .publishVideo()
            .add(
                new HistoryEvent.Watch(0, 2, 1),
                new HistoryEvent.VideoRefused(100, 2, 1, "overload"));
    StringWriter table = new StringWriter();

    RunReport.publish(
        history.scenario, history.check(), new VenueSurvey(), directory, new PrintWriter(table));

    String verdict = "PASS, but no feed was served (0 of 1)";
    assertThat(table.toString()).contains("test: " + verdict);
    assertThat(directory.resolve("report.html")).content().contains(verdict);
  }

  @Test
  void passingRunNamesIsolatedGuardAndWhatItNeverGot(@TempDir Path directory) throws IOException {
    TestHistory history =
        new TestHistory()
            .add(
                new HistoryEvent.Components(0, List.of(List.of(4))),
                new HistoryEvent.AlertSend(1000, 4, "4.1", true),
                new HistoryEvent.Watch(2000, 4, 1),
                new HistoryEvent.VideoRefused(2500, 4, 1, "unreachable"),
                new HistoryEvent.Talk(3000, 4, "ops", false),
                new HistoryEvent.TalkRefused(3100, 4, "ops", "forbidden"));
    StringWriter table = new StringWriter();

    RunReport.publish(
        history.scenario, history.check(), new VenueSurvey(), directory, new PrintWriter(table));

    assertThat(table.toString()).contains("test: PASS", "Isolated devices: 1");
    for (String text :
        List.of(
            table.toString(),
            Files.readString(directory.resolve("report.html")),
            Files.readString(directory.resolve("metrics.json")))) {
      assertThat(text)
          .contains(
              "device 4 (four) has no path to a screen from 0.0 s on",
              "EMERGENCY 4.1 of device 4, sent at 1.0 s",
              "device 4 requested the video of device 1 at 2.0 s: unreachable",
              "device 4 requested the floor of ops at 3.0 s: forbidden");
    }
  }
}
