package org.guardmesh.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.lab.history.HistoryEvent.PreviewCapture;
import org.guardmesh.lab.history.HistoryEvent.PreviewShow;
import org.guardmesh.lab.history.HistoryEvent.Unwatch;
import org.guardmesh.lab.history.HistoryEvent.VideoRefused;
import org.guardmesh.lab.history.HistoryEvent.Watch;
import org.junit.jupiter.api.Test;

class PreviewPromisesTest {
  /** Device 2 watches device 1, which captures preview n at n seconds. */
  private static TestHistory createViewing() {
    TestHistory history =
        new TestHistory().publishVideo().add(new Watch(0, 2, 1), new Unwatch(5000, 2, 1));
    for (int number = 0; number < 5; number++) {
      history.add(new PreviewCapture(1000.0 * number, 1, number, 2400));
    }
    return history;
  }

  private static TestHistory createRefusedViewing() {
    return createViewing().add(new VideoRefused(10, 2, 1, "no_airtime"));
  }

  private static TestHistory showPreviews(TestHistory history, double ageMs) {
    for (int number = 0; number < 5; number++) {
      history.add(new PreviewShow(1000.0 * number + ageMs, 2, 1, number));
    }
    return history;
  }

  @Test
  void previewsMakeAFeedVisibleButNotServed() {
    CheckResult result = showPreviews(createRefusedViewing(), 400).check();

    assertThat(result.violations()).isEmpty();
    assertThat(result.metrics())
        .containsEntry("video_visible_feed_count", 1.0)
        .containsEntry("video_served_feed_count", 0.0)
        .containsEntry("preview_age_max_ms", 400.0)
        .containsEntry("video_join_max_ms", Double.POSITIVE_INFINITY);
  }

  @Test
  void previewIsVisibleOnlyUntilItsDeadline() {
    assertThat(showPreviews(createRefusedViewing(), 700).check().metrics())
        .containsEntry("video_visible_feed_count", 0.0);
  }

  @Test
  void videoAloneMakesAFeedVisible() {
    assertThat(createViewing().showVideo(2, 0, 200, 2, 40).check().metrics())
        .containsEntry("video_visible_feed_count", 1.0);
  }

  @Test
  void previewsDoNotReplaceARefusal() {
    assertThat(showPreviews(createViewing(), 400).listBrokenPromises())
        .containsExactly(Promise.SILENT_REFUSAL);
  }

  @Test
  void detectsStaleLeakedRepeatedUncapturedAndUndersizedPreviews() {
    assertThat(createRefusedViewing().add(new PreviewShow(1501, 2, 1, 0)).listBrokenPromises())
        .containsExactly(Promise.PREVIEW_STALE);
    assertThat(createRefusedViewing().add(new PreviewShow(100, 3, 1, 0)).listBrokenPromises())
        .containsExactly(Promise.MEDIA_LEAK);
    assertThat(
            createRefusedViewing()
                .add(new PreviewShow(100, 2, 1, 0), new PreviewShow(200, 2, 1, 0))
                .listBrokenPromises())
        .containsExactly(Promise.MEDIA_ORDER);
    assertThat(createRefusedViewing().add(new PreviewShow(100, 2, 1, 9)).listBrokenPromises())
        .containsExactly(Promise.CORRUPT);
    assertThat(
            createRefusedViewing().add(new PreviewCapture(4500, 1, 5, 2399)).listBrokenPromises())
        .containsExactly(Promise.WORKLOAD);
  }
}
