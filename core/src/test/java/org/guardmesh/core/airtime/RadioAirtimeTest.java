package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.service.alert.record.Bundle;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;

class RadioAirtimeTest {
  private final AirtimeFixture node = new AirtimeFixture();
  private final FlowMeter feed = node.addFlow(FlowClass.BASE, 5);

  @Test
  void enhancementShrinksStepByStepAndEndsWhenTheRoomForFeedsDoes() {
    List<Integer> levels = new ArrayList<>();
    do {
      node.addFlow(FlowClass.BASE, 4);
      node.settle();
      levels.add(0, node.airtime.getLevel(feed));
    } while (node.airtime.getFeedHeadroom() > -2 * CongestionMeter.FEED_LOAD && levels.size() < 20);

    assertThat(levels)
        .startsWith(FlowRank.BASE_LEVEL)
        .endsWith(FlowRank.MAX_LEVEL)
        .isSorted()
        .anyMatch(level -> level > FlowRank.BASE_LEVEL && level < FlowRank.MAX_LEVEL);
  }

  @Test
  void jamEndsEnhancementEvenForALoneSmallFeed() {
    node.foreignPercent = 75;
    node.settle();

    assertThat(node.meter.getUtilization()).isLessThan(RadioAirtime.FULL_ENHANCEMENT_UTILIZATION);
    assertThat(node.airtime.getLevel(feed)).isEqualTo(FlowRank.BASE_LEVEL);
  }

  @Test
  void heavySpeechEndsEnhancement() {
    node.addFlows(FlowClass.EMERGENCY_VOICE, 6, 2);
    node.settle();

    assertThat(node.airtime.getLevel(feed)).isEqualTo(FlowRank.BASE_LEVEL);
  }

  @Test
  void enhancementLimitsItself() {
    node.addTraffic(feed, FlowMeter.Usage.ENHANCEMENT, 90);
    node.settle();

    assertThat(node.airtime.getLevel(feed)).isEqualTo(FlowRank.BASE_LEVEL);
    assertThat(node.airtime.getFeedHeadroom()).isGreaterThan(0.2);
  }

  @Test
  void keyframePausesEnhancementBrieflyWithoutLoweringTheAdvertisedLevel() {
    node.settle();

    node.airtime.pauseEnhancement();
    node.runForMs(30);
    assertThat(node.airtime.getLevel(feed)).isEqualTo(FlowRank.BASE_LEVEL);
    assertThat(node.airtime.getSustainedLevel()).isEqualTo(FlowRank.MAX_LEVEL);
    node.runForMs(500);

    assertThat(node.airtime.getLevel(feed)).isEqualTo(FlowRank.MAX_LEVEL);
  }

  @Test
  void signalsOfMediaYieldToAlertsOnlyTogetherWithEmergencyVoice() {
    int mediaCode = Announcement.TYPE.code();

    node.airtime.onSignal(CongestionSignal.createForAlerts(FlowClass.VOICE, 1_000_000));
    assertThat(node.link.isSuspended(TrafficClass.SIGNAL, mediaCode)).isFalse();

    node.airtime.onSignal(CongestionSignal.createForAlerts(FlowClass.EMERGENCY_VOICE, 1_000_000));
    assertThat(node.link.isSuspended(TrafficClass.SIGNAL, mediaCode)).isTrue();
    assertThat(node.link.isSuspended(TrafficClass.SIGNAL, Bundle.TYPE.code())).isFalse();
  }

  @Test
  void overdueAlertsPauseVideoAndThenVoiceButOnlyTheClassesThatTheyName() {
    List<FlowMeter> flows =
        List.of(feed, node.addFlow(FlowClass.VOICE, 1), node.addFlow(FlowClass.EMERGENCY_VOICE, 1));

    node.airtime.onSignal(CongestionSignal.createForAlerts(FlowClass.PINNED_BASE, 1_000_000));
    assertThat(flows)
        .map(flow -> node.airtime.getLevel(flow) > 0)
        .containsExactly(false, true, true);
    node.airtime.onSignal(CongestionSignal.createForAlerts(FlowClass.VOICE, 1_000_000));

    assertThat(flows)
        .map(flow -> node.airtime.getLevel(flow) > 0)
        .containsExactly(false, false, true);
  }

  @Test
  void priorityUploadRanksBetweenBaseLayersAndEnhancement() {
    node.settle();
    assertThat(listAdmittedUploads())
        .containsExactly(TrafficClass.PRIORITY_UPLOAD, TrafficClass.UPLOAD);
    node.addTraffic(feed, FlowMeter.Usage.ENHANCEMENT, 25);
    node.settle();
    assertThat(listAdmittedUploads()).containsExactly(TrafficClass.PRIORITY_UPLOAD);

    node.addFlows(FlowClass.BASE, 4, 10);
    node.settle();

    assertThat(listAdmittedUploads()).isEmpty();
  }

  @Test
  void starvedUploadGetsAMinimumRateBesideWholeFeeds() {
    node.addTraffic(feed, FlowMeter.Usage.ENHANCEMENT, 25);
    node.runForMs(40_000);

    assertThat(node.airtime.getLevel(feed)).isEqualTo(FlowRank.MAX_LEVEL);
    assertThat(Stream.generate(() -> TrafficClass.UPLOAD).limit(100).filter(node::isAdmitted))
        .hasSizeBetween(1, 15);
  }

  @Test
  void starvedUploadPassesBesideAFeedToCommandWithinTenMinutes() {
    node.addTraffic(feed, FlowMeter.Usage.TRANSIT, 25);
    node.runForMs(600_000);

    KnownIssues.expectFailure(
        "row-44", () -> assertThat(listAdmittedUploads()).contains(TrafficClass.UPLOAD));
  }

  @Test
  void apparentJamWithoutAnyFlowBlocksNoPriorityUpload() {
    node.stopFlow(feed);
    node.foreignPercent = 97;
    node.runForMs(6_000);

    assertThat(listAdmittedUploads()).contains(TrafficClass.PRIORITY_UPLOAD);
  }

  @Test
  void noFeedHasEnhancementWhileAnotherIsReducedToPreviews() {
    int source = FlowRank.getSource(node.addFlow(FlowClass.PREVIEW, 1).getRank());
    long rank = FlowRank.create(FlowClass.BASE, 1, source);
    node.announce(rank, true);
    node.settle();
    assertThat(node.airtime.getLevel(feed)).isEqualTo(FlowRank.BASE_LEVEL);

    node.announce(rank, false);
    node.runForMs(200);

    assertThat(node.airtime.getLevel(feed)).isEqualTo(FlowRank.MAX_LEVEL);
  }

  @Test
  void queueingDelayEndsEnhancementEvenOnAQuietChannel() {
    node.settle();

    for (int count = 0; count < 100; count++) {
      node.airtime.onSymbolDelay(200_000);
      node.runForMs(10);
    }

    assertThat(node.airtime.getLevel(feed)).isEqualTo(FlowRank.BASE_LEVEL);
  }

  private List<TrafficClass> listAdmittedUploads() {
    return Stream.of(TrafficClass.PRIORITY_UPLOAD, TrafficClass.UPLOAD)
        .filter(node::isAdmitted)
        .toList();
  }
}
