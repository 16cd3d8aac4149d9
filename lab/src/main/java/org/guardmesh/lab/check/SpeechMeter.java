package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** Measures how much of the captured speech its listeners played. */
final class SpeechMeter {
  private static final double FRAME_MS = 20;

  /** One talker's frames on one talkgroup, in order of capture. */
  private record Channel(int talker, String talkgroup, List<Capture> speech) {}

  /** The longest run of missed frames at one listener. */
  private static final class Gap {
    int dueCount;
    int missedCount;
    int maxMissedCount;

    void addFrame(boolean isDelivered) {
      dueCount++;
      missedCount = isDelivered ? 0 : missedCount + 1;
      maxMissedCount = Math.max(maxMissedCount, missedCount);
    }
  }

  private final Map<Pair, CaptureLog.Decoder> decoders = new HashMap<>();
  private final Roster roster;
  private final ListeningLog listening;
  private final Connectivity connectivity;
  private final CaptureLog captures;

  SpeechMeter(
      Roster roster, ListeningLog listening, Connectivity connectivity, CaptureLog captures) {
    this.roster = roster;
    this.listening = listening;
    this.connectivity = connectivity;
    this.captures = captures;
  }

  CaptureLog.Decoder getDecoder(int talker, int listener) {
    return decoders.computeIfAbsent(new Pair(talker, listener), unused -> new CaptureLog.Decoder());
  }

  /**
   * Returns the lowest delivered share of any talker's frames that pass {@code filter}, at guards
   * or at screens. {@code observer} is told whether each listener got each of those frames.
   */
  OptionalDouble findWorstShare(
      BiPredicate<Integer, Capture> filter, BiConsumer<Capture, Boolean> observer) {
    List<Share> shares = new ArrayList<>();
    for (Channel channel : listChannels(filter)) {
      Share atGuards = new Share();
      Share atScreens = new Share();
      for (int listener : listening.listListeners(channel.talkgroup())) {
        Share share = roster.isScreen(listener) ? atScreens : atGuards;
        forEachDueFrame(
            channel, listener, observer.andThen((capture, isDelivered) -> share.add(isDelivered)));
      }
      shares.addAll(List.of(atGuards, atScreens));
    }
    return shares.stream().filter(Share::hasSamples).mapToDouble(Share::getValue).min();
  }

  /** Returns the longest missed speech of each talker and talkgroup at each listener. */
  Samples measureGapsMs() {
    Samples gapsMs = new Samples();
    for (Channel channel : listChannels((talker, capture) -> true)) {
      for (int listener : listening.listListeners(channel.talkgroup())) {
        Gap gap = new Gap();
        forEachDueFrame(channel, listener, (capture, isDelivered) -> gap.addFrame(isDelivered));
        if (gap.dueCount > 0) {
          gapsMs.add(gap.maxMissedCount * FRAME_MS);
        }
      }
    }
    return gapsMs;
  }

  private List<Channel> listChannels(BiPredicate<Integer, Capture> filter) {
    List<Channel> channels = new ArrayList<>();
    for (int talker : captures.getSources()) {
      captures.getCaptures(talker).stream()
          .filter(capture -> filter.test(talker, capture))
          .collect(Collectors.groupingBy(Capture::talkgroup))
          .forEach((talkgroup, speech) -> channels.add(new Channel(talker, talkgroup, speech)));
    }
    return channels;
  }

  private void forEachDueFrame(
      Channel channel, int listener, BiConsumer<Capture, Boolean> consumer) {
    if (listener != channel.talker()) {
      Spans connected = connectivity.getConnected(channel.talker(), listener);
      captures.forEachDueFrame(
          channel.speech(),
          listening.clipToDueTime(listener, channel.talkgroup(), connected),
          getDecoder(channel.talker(), listener),
          consumer);
    }
  }
}
