package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;

/** Builds a 20 s history of guards 1 to 4, screen 5 and relay 6. Devices 1, 2 and 5 share "ops". */
public final class TestHistory {
  private static final List<Device> DEVICES =
      List.of(
          new Device(1, "<b>one</b>", Role.GUARD, 0, 0, true, List.of("ops")),
          new Device(2, "two", Role.GUARD, 10, 0, true, List.of("ops")),
          new Device(3, "three", Role.GUARD, 20, 0, true, List.of()),
          new Device(4, "four", Role.GUARD, 30, 0, true, List.of()),
          new Device(5, "screen", Role.SCREEN, 40, 0, true, List.of("ops")),
          new Device(6, "relay", Role.RELAY, 40, 0, false, List.of()));

  public final Scenario scenario;
  private final List<HistoryEvent> events = new ArrayList<>();

  /** Creates an empty history of a scenario with the extra {@code yamlLines}. */
  public TestHistory(String... yamlLines) {
    String yaml =
        "name: test\nseed: 1\nwarmup_s: 0\nduration_s: 20\n" + String.join("\n", yamlLines);
    scenario = ScenarioReader.parseScenario(yaml, DEVICES, List.of());
  }

  public TestHistory add(HistoryEvent... added) {
    events.addAll(List.of(added));
    return this;
  }

  /** Shows the alert {@code key} on each of {@code devices}. */
  TestHistory showAlert(double timeMs, String key, int... devices) {
    for (int device : devices) {
      add(new HistoryEvent.AlertShow(timeMs, device, key, "id-" + key, false));
    }
    return this;
  }

  /** Sends an alert from device 1, which shows it, and reports it saved 20 ms later. */
  TestHistory saveAlert(double timeMs, String key) {
    return add(new HistoryEvent.AlertSend(timeMs, 1, key, false))
        .showAlert(timeMs + 5, key, 1)
        .add(new HistoryEvent.AlertSaved(timeMs + 20, 1, key, "id-" + key));
  }

  /** Runs device 1's camera for 5 s: frame n is captured at 25n ms, and odd frames are layer 1. */
  public TestHistory publishVideo() {
    add(new HistoryEvent.Publish(0, 1), new HistoryEvent.Unpublish(5000, 1));
    for (long frame = 0; frame < 200; frame++) {
      int layer = (int) (frame % 2);
      Long reference = frame % 20 == 0 ? null : Long.valueOf(frame - 2 + layer);
      add(new HistoryEvent.VideoCapture(25.0 * frame, 1, frame, layer, reference, 5000));
    }
    return this;
  }

  /** Shows every {@code step}th frame from {@code first} up to {@code end}, {@code ageMs} old. */
  public TestHistory showVideo(int device, int first, int end, int step, double ageMs) {
    for (int frame = first; frame < end; frame += step) {
      add(new HistoryEvent.VideoShow(25.0 * frame + ageMs, device, 1, frame));
    }
    return this;
  }

  /** Holds the floor of "ops" for 1 s from {@code startMs}, capturing frames 0 to 49. */
  TestHistory speak(int device, double startMs) {
    add(
        new HistoryEvent.Talk(startMs - 80, device, "ops", false),
        new HistoryEvent.TalkGrant(startMs, device, "ops"),
        new HistoryEvent.TalkEnd(startMs + 1000, device, "ops"));
    for (int frame = 0; frame < 50; frame++) {
      add(new HistoryEvent.VoiceCapture(startMs + 20 * frame, device, "ops", frame));
    }
    return this;
  }

  public CheckResult check() {
    Checker checker = new Checker(scenario);
    events.stream()
        .sorted(Comparator.comparingDouble(HistoryEvent::timeMs))
        .forEach(checker::accept);
    checker.accept(new HistoryEvent.End(20_000));
    return checker.finish();
  }

  List<Promise> listBrokenPromises() {
    return check().violations().stream().map(CheckResult.Violation::promise).toList();
  }
}
