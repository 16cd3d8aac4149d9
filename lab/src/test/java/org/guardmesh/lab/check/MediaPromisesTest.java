package org.guardmesh.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.lab.history.HistoryEvent.Components;
import org.guardmesh.lab.history.HistoryEvent.Corrupt;
import org.guardmesh.lab.history.HistoryEvent.Talk;
import org.guardmesh.lab.history.HistoryEvent.TalkEnd;
import org.guardmesh.lab.history.HistoryEvent.TalkGrant;
import org.guardmesh.lab.history.HistoryEvent.Unwatch;
import org.guardmesh.lab.history.HistoryEvent.VideoRefused;
import org.guardmesh.lab.history.HistoryEvent.VideoShow;
import org.guardmesh.lab.history.HistoryEvent.VoiceCapture;
import org.guardmesh.lab.history.HistoryEvent.VoicePlay;
import org.guardmesh.lab.history.HistoryEvent.Watch;
import org.junit.jupiter.api.Test;

class MediaPromisesTest {
  private static TestHistory createViewing() {
    return new TestHistory().publishVideo().add(new Watch(0, 2, 1), new Unwatch(5000, 2, 1));
  }

  @Test
  void measuresBaseOnlyViewing() {
    CheckResult result = createViewing().showVideo(2, 0, 200, 2, 40).check();

    assertThat(result.violations()).isEmpty();
    assertThat(result.metrics())
        .containsEntry("video_join_p99_ms", 40.0)
        .containsEntry("video_age_max_ms", 40.0)
        .containsEntry("video_freeze_max_ms", 50.0)
        .containsEntry("video_live_share", 1.0)
        .containsEntry("video_base_share", 1.0)
        .containsEntry("video_enhancement_share", 0.0)
        .containsEntry("shed_inversion_s", 0.0)
        .doesNotContainKey("video_screen_join_p99_ms");
  }

  @Test
  void joinFromACacheIsNotAnUncachedJoin() {
    assertThat(createViewing().showVideo(2, 0, 200, 1, 1).check().metrics())
        .containsEntry("video_join_p99_ms", 1.0)
        .doesNotContainKey("video_uncached_join_p99_ms");
    assertThat(createViewing().showVideo(2, 0, 200, 1, 6).check().metrics())
        .containsEntry("video_uncached_join_p99_ms", 6.0);
  }

  @Test
  void joinIgnoresOldFramesAndFramesWithoutContinuation() {
    CheckResult old =
        createViewing().showVideo(2, 0, 20, 1, 600).showVideo(2, 60, 200, 1, 0).check();
    CheckResult lone =
        createViewing().showVideo(2, 0, 1, 1, 10).showVideo(2, 60, 200, 1, 0).check();

    assertThat(old.metrics()).containsEntry("video_join_max_ms", 1500.0);
    assertThat(lone.metrics()).containsEntry("video_join_max_ms", 1500.0);
  }

  @Test
  void joinCountsOnlyConnectedTime() {
    TestHistory history =
        createViewing()
            .add(new Components(0, List.of(List.of(2))), new Components(900, List.of()))
            .showVideo(2, 40, 200, 1, 0);

    assertThat(history.check().metrics()).containsEntry("video_join_max_ms", 100.0);
  }

  @Test
  void refusalExcusesSilenceButNotJoinTime() {
    TestHistory history = createViewing();

    assertThat(history.listBrokenPromises()).containsExactly(Promise.SILENT_REFUSAL);
    CheckResult refused = history.add(new VideoRefused(1900, 2, 1, "no_airtime")).check();
    assertThat(refused.violations()).isEmpty();
    assertThat(refused.metrics().get("video_join_p50_ms")).isInfinite();
    assertThat(history.showVideo(2, 80, 82, 1, 0).listBrokenPromises())
        .containsExactly(Promise.SILENT_REFUSAL);
  }

  @Test
  void reportsStaleVideo() {
    assertThat(createViewing().showVideo(2, 0, 100, 1, 1500).listBrokenPromises()).isEmpty();
    assertThat(createViewing().showVideo(2, 0, 100, 1, 1501).listBrokenPromises())
        .containsExactly(Promise.VIDEO_STALE);
  }

  @Test
  void reportsMissingReferenceAndRepeatedFrame() {
    assertThat(createViewing().showVideo(2, 2, 200, 1, 0).listBrokenPromises())
        .containsExactly(Promise.VIDEO_UNDECODABLE);
    TestHistory repeated =
        createViewing().showVideo(2, 0, 200, 1, 0).add(new VideoShow(60, 2, 1, 1));
    assertThat(repeated.listBrokenPromises()).containsExactly(Promise.MEDIA_ORDER);
  }

  @Test
  void framesMayTrailUnwatchBy100Ms() {
    assertThat(createViewing().showVideo(2, 0, 200, 1, 125).listBrokenPromises()).isEmpty();
    assertThat(createViewing().showVideo(2, 0, 200, 1, 126).listBrokenPromises())
        .containsExactly(Promise.MEDIA_LEAK);
  }

  @Test
  void reportsCorruptAndUncapturedFrames() {
    assertThat(new TestHistory().add(new Corrupt(5, 2, "payload differs")).listBrokenPromises())
        .containsExactly(Promise.CORRUPT);
    assertThat(new TestHistory().add(new VoicePlay(5, 2, 1, 0)).listBrokenPromises())
        .containsExactly(Promise.CORRUPT);
  }

  @Test
  void reportsARepeatedVoiceFrame() {
    TestHistory history =
        new TestHistory()
            .speak(1, 100)
            .add(new VoicePlay(200, 2, 1, 0))
            .add(new VoicePlay(210, 2, 1, 0));

    assertThat(history.listBrokenPromises()).containsExactly(Promise.MEDIA_ORDER);
  }

  @Test
  void reportsVoiceFramesThatAreReorderedWithinATalkgroup() {
    TestHistory history =
        new TestHistory()
            .speak(1, 100)
            .add(new VoicePlay(200, 2, 1, 1))
            .add(new VoicePlay(210, 2, 1, 0));

    assertThat(history.listBrokenPromises()).containsExactly(Promise.MEDIA_ORDER);
  }

  @Test
  void reportsStaleAndLeakedVoice() {
    assertThat(
            new TestHistory().speak(1, 100).add(new VoicePlay(501, 2, 1, 0)).listBrokenPromises())
        .containsExactly(Promise.VOICE_STALE);
    assertThat(
            new TestHistory().speak(1, 100).add(new VoicePlay(200, 3, 1, 0)).listBrokenPromises())
        .containsExactly(Promise.MEDIA_LEAK);
  }

  @Test
  void measuresVoiceLostWhileVideoFlows() {
    TestHistory history = createViewing().showVideo(2, 0, 200, 1, 0).speak(1, 500);
    for (int frame = 0; frame < 50; frame++) {
      history.add(new VoicePlay(600 + 20 * frame, 2, 1, frame));
    }

    assertThat(history.check().metrics())
        .containsEntry("voice_share", 0.5)
        .containsEntry("voice_worst_talker_share", 0.0)
        .containsEntry("talk_grant_p99_ms", 80.0)
        .containsEntry("shed_inversion_s", 2.0);
  }

  @Test
  void measuresFloorOverlap() {
    assertThat(new TestHistory().speak(1, 100).speak(2, 800).check().metrics())
        .containsEntry("talk_overlap_max_ms", 300.0);
  }

  @Test
  void reportsUnansweredPress() {
    TestHistory history =
        new TestHistory().add(new Talk(0, 1, "ops", true), new TalkEnd(1001, 1, "ops"));

    assertThat(history.listBrokenPromises()).containsExactly(Promise.SILENT_REFUSAL);
    assertThat(history.check().metrics())
        .containsEntry("talk_grant_share", 0.0)
        .containsEntry("talk_emergency_grant_max_ms", Double.POSITIVE_INFINITY);
  }

  @Test
  void feedIsServedOnlyIfLiveAtGuardsAndAtScreens() {
    TestHistory history = createViewing().showVideo(2, 40, 200, 1, 0);

    assertThat(history.check().metrics()).containsEntry("video_served_feed_count", 1.0);
    history.add(new Watch(0, 5, 1)).showVideo(5, 60, 200, 1, 0);
    assertThat(history.check().metrics()).containsEntry("video_served_feed_count", 0.0);
  }

  @Test
  void emergencyShareIsDeliveredShareTimesFloorShare() {
    TestHistory history =
        new TestHistory()
            .add(
                new Talk(0, 1, "ops", true),
                new TalkGrant(1500, 1, "ops"),
                new TalkEnd(2500, 1, "ops"));
    for (int frame = 0; frame < 50; frame++) {
      double timeMs = 1500 + 20 * frame;
      history.add(new VoiceCapture(timeMs, 1, "ops", frame), new VoicePlay(timeMs, 2, 1, frame));
      if (frame < 40) {
        history.add(new VoicePlay(timeMs, 5, 1, frame));
      }
    }

    assertThat(history.check().metrics())
        .containsEntry("talk_floor_share", 0.5)
        .containsEntry("voice_emergency_share", 0.4);
    assertThat(history.speak(2, 5000).check().metrics())
        .containsEntry("voice_worst_talker_share", 0.0)
        .containsEntry("voice_emergency_share", 0.4);
  }
}
