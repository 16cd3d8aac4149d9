package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.transport.TestStream;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlayoutTest {
  private static final int FRAME_MS = 33;

  /** Plays a three-layer stream whose chunks arrive at chosen times. */
  private static final class Player {
    private final TestNetwork network = new TestNetwork(1);
    private final NodeContext context = network.addGuards(1).get(0).bootLinkStack().context();
    private final long startUs = context.getNowUs();
    private final TestStream stream = new TestStream(context);
    private final Playout playout =
        new Playout(context, stream.getState(), stream.getStore(), -1, 0, this::checkFrame);
    private final int[] nextSequences = new int[3];
    private final TreeMap<Long, List<Runnable>> arrivals = new TreeMap<>();
    private final TreeMap<Long, Long> shownTimesMs = new TreeMap<>();
    private final Map<Long, byte[]> payloads = new HashMap<>();
    private int keyframeChunkBytes = ChunkHeader.MAX_KEYFRAME_BYTES;

    /** Adds a frame that takes {@code delayMs}, and 30 ms more for each further 6,720 bytes. */
    void addFrame(int number, boolean isKeyframe, int byteCount, long delayMs) {
      int layer = number % 4 == 0 ? 0 : 1 + number % 2;
      byte[] payload = new byte[byteCount];
      new SplittableRandom(number).nextBytes(payload);
      payloads.put((long) number, payload);
      VideoFrame frame =
          new VideoFrame(
              number,
              layer,
              isKeyframe ? VideoFrame.NO_REFERENCE : number - (4 >> layer),
              startUs + 1000L * FRAME_MS * number,
              payload);
      int firstSequence = nextSequences[layer];
      int sentByteCount = 0;
      for (byte[] data : FrameChunks.split(frame, "vp8", keyframeChunkBytes)) {
        int sequence = nextSequences[layer]++;
        long sentMs = (long) FRAME_MS * number + delayMs;
        arrivals
            .computeIfAbsent(
                sentMs + 30L * (sentByteCount / ChunkHeader.MAX_BYTES), key -> new ArrayList<>())
            .add(() -> stream.getStore().findOrAdd(layer, sequence, context.getNowUs()));
        sentByteCount += data.length;
        long arrivalMs = sentMs + 30L * ((sentByteCount - 1) / ChunkHeader.MAX_BYTES);
        arrivals
            .computeIfAbsent(arrivalMs, key -> new ArrayList<>())
            .add(
                () -> {
                  if (isKeyframe) {
                    stream.advertiseKeyframe(firstSequence);
                  }
                  playout.advance(
                      stream.addChunk(layer, sequence, data, isKeyframe, frame.captureTimeUs()));
                });
      }
    }

    void playAll() {
      arrivals.forEach(
          (timeMs, actions) -> {
            network.runForMs(timeMs - network.getNowUs() / 1000);
            actions.forEach(Runnable::run);
          });
      network.runForMs(500);
    }

    long getShownAgeMs(long number) {
      return shownTimesMs.get(number) - FRAME_MS * number;
    }

    private void checkFrame(VideoFrame frame) {
      assertThat(shownTimesMs.ceilingKey(frame.number())).isNull();
      assertThat(frame.isKeyframe() || shownTimesMs.containsKey(frame.reference())).isTrue();
      assertThat(context.getNowUs()).isLessThan(frame.getDeadlineUs());
      assertThat(frame.payload()).isEqualTo(payloads.get(frame.number()));
      shownTimesMs.put(frame.number(), network.getNowUs() / 1000);
    }
  }

  @Test
  void framesInOrderAreShownOnArrival() {
    Player player = new Player();
    for (int number = 0; number < 20; number++) {
      player.addFrame(number, number == 0, 1_000, 10);
    }
    player.playAll();

    assertThat(player.shownTimesMs.keySet())
        .hasSize(20)
        .allMatch(number -> player.getShownAgeMs(number) == 10);
  }

  @Test
  void laterFramesWaitForAShortRepairButNotForALongOne() {
    Player player = new Player();
    for (int number = 0; number < 30; number++) {
      player.addFrame(number, number == 0, 1_000, Map.of(7, 90, 19, 400).getOrDefault(number, 10));
    }
    player.playAll();

    assertThat(player.shownTimesMs).hasSize(29).doesNotContainKey(19L);
    assertThat(player.getShownAgeMs(20)).isLessThan(100);
  }

  @Test
  void lostBaseFrameStopsPlaybackUntilAKeyframe() {
    Player player = new Player();
    for (int number = 0; number <= 24; number += 4) {
      player.addFrame(number, number % 20 == 0, 1_000, number == 8 ? 2_000 : 10);
    }
    player.playAll();

    assertThat(player.shownTimesMs.keySet()).containsExactly(0L, 4L, 20L, 24L);
  }

  @ParameterizedTest
  @ValueSource(ints = {ChunkHeader.MAX_BYTES, ChunkHeader.MAX_KEYFRAME_BYTES})
  void heldFramesBridgeARepeatedLargeKeyframeAndTheDelayThenEnds(int keyframeChunkBytes) {
    Player player = new Player();
    player.keyframeChunkBytes = keyframeChunkBytes;
    for (int number = 0; number <= 280; number += 4) {
      boolean isKeyframe = number == 0 || number == 60;
      // The frames after a keyframe queue behind it.
      long delayMs =
          isKeyframe || number >= 120 ? 10 : Math.max(10, 620 - FRAME_MS * (number % 60));
      player.addFrame(number, isKeyframe, isKeyframe ? 139_000 : 1_000, delayMs);
    }
    player.playAll();

    assertThat(player.shownTimesMs).hasSize(71);
    assertThat(player.getShownAgeMs(60)).isGreaterThan(600);
    assertThat(player.shownTimesMs.get(60L) - player.shownTimesMs.get(56L)).isLessThan(400);
    assertThat(player.getShownAgeMs(56)).isLessThan(500);
    assertThat(player.getShownAgeMs(280)).isEqualTo(10);
  }

  @Property(tries = 200, seed = "1")
  void everyBaseFrameThatArrivesInTimeIsShownWhateverTheOrder(
      @ForAll long seed, @ForAll boolean hasShortChunks) {
    SplittableRandom random = new SplittableRandom(seed);
    Player player = new Player();
    if (hasShortChunks) {
      player.keyframeChunkBytes = ChunkHeader.MAX_BYTES;
    }
    int maxDelayMs = random.nextInt(2, 1_200);
    for (int number = 0; number < 120; number++) {
      boolean isLost = number % 4 != 0 && random.nextInt(5) == 0;
      player.addFrame(
          number,
          number == 0,
          random.nextInt(1, 15_000),
          isLost ? 2_000 : random.nextInt(1, maxDelayMs));
    }
    player.playAll();

    assertThat(player.shownTimesMs.keySet()).filteredOn(number -> number % 4 == 0).hasSize(30);
  }
}
