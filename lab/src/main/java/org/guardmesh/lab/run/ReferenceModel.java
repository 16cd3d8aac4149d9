package org.guardmesh.lab.run;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.emulator.PowerState;
import org.guardmesh.lab.report.VenueSurvey;

/**
 * The first host's replay of every radio frame of a run on several hosts, at its true send time and
 * in one whole model. It gives the history its components and airtime, and counts the receptions
 * with which the hosts' own are compared. No delivery waits for it, so it has a thread of its own
 * and may fall behind real time. Only the arbiter's thread calls it.
 */
final class ReferenceModel implements AutoCloseable {
  /** The model stays this far behind, so that a frame arrives before its send time is reached. */
  private static final long DELAY_US = 500_000;

  /** What the model observed from time 0 on. */
  record Result(long receptionCount, VenueSurvey survey) {}

  private final ExecutorService worker = Threads.createWorker("reference-model");
  private final CompletableFuture<?> outcome;
  private final ScriptedNetwork model;
  private final VenueSurvey survey;
  private List<Runnable> inputs = new ArrayList<>();
  private long receptionCount;

  ReferenceModel(RunPlan plan, HistoryMerger history, CompletableFuture<?> outcome) {
    this.outcome = outcome;
    model =
        new ScriptedNetwork(
            plan,
            history::addEvent,
            (linkType, sender, datagram, receptions) -> countReceptions(receptions.getCount()));
    survey = model.startRecording();
  }

  void addSubmission(Submission submission) {
    if (submission.linkType() == LinkType.RADIO) {
      addInput(submission.sendTimeUs(), () -> model.send(submission));
    }
  }

  void setPowerState(long timeUs, int deviceId, PowerState state) {
    addInput(timeUs, () -> model.setPowerState(deviceId, state));
  }

  /** Lets the model follow the present, {@code timeUs}. The result is the time that it reached. */
  CompletableFuture<Long> advance(long timeUs) {
    return runUntil(timeUs - DELAY_US).thenApply(unused -> timeUs - DELAY_US);
  }

  CompletableFuture<Result> finish(long endUs) {
    return runUntil(endUs).thenApplyAsync(unused -> new Result(receptionCount, survey), worker);
  }

  /** Discards the backlog, and returns once the history gets no more events. */
  @Override
  public void close() {
    Threads.stopWorker(worker);
  }

  private void addInput(long timeUs, Runnable input) {
    inputs.add(() -> model.clock.schedule(timeUs, input));
  }

  private CompletableFuture<Void> runUntil(long timeUs) {
    List<Runnable> batch = inputs;
    inputs = new ArrayList<>();
    CompletableFuture<Void> end =
        CompletableFuture.runAsync(
            () -> {
              batch.forEach(Runnable::run);
              model.runUntil(timeUs);
            },
            worker);
    Threads.propagateFailure(end, outcome);
    return end;
  }

  private void countReceptions(int count) {
    if (model.network.getTimeUs() >= 0) {
      receptionCount += count;
    }
  }
}
