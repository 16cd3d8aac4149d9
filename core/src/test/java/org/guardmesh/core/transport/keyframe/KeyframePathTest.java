package org.guardmesh.core.transport.keyframe;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyframes between whole nodes. Guard 1 is the source, and the screen ends a chain of guards. */
class KeyframePathTest {
  private static final int SCREEN_ID = 9;
  private static final int KEYFRAME_BYTES = 30_000;
  private static final int PART_COUNT = 24;

  private final Map<Integer, TestDevice> devices = new TreeMap<>();
  private final Map<Integer, MeshNode> nodes = new TreeMap<>();
  private final Map<Integer, List<VideoFrame>> framesById = new TreeMap<>();
  private TestNetwork network;
  private int keyframeRequestCount;
  private int frameCount;

  @Test
  void hopsForwardBeforeTheyAreComplete() throws Exception {
    bootChain(1, Link.CLEAN);
    byte[] payload = startFeed(SCREEN_ID, KEYFRAME_BYTES);

    // Storing and forwarding would take 8 hops of 24 frames of 0.6 ms, or 115 ms.
    network.runForMs(80);

    assertThat(listPayloads(SCREEN_ID)).containsExactly(payload);
    assertThat(sumCounter("media_symbols_forwarded") + sumCounter("media_parts_forwarded"))
        .isZero();
    assertThat(sumCounter("media_symbols_recoded")).isLessThan(8 * PART_COUNT * 5 / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_200, KEYFRAME_BYTES, VideoFrame.MAX_PAYLOAD_BYTES})
  void keyframeOfAnySizeCrossesLossyHops(int byteCount) throws Exception {
    bootChain(byteCount, new Link(0.2, 300, 0));
    byte[] payload = startFeed(SCREEN_ID, byteCount);

    network.runForMs(1_200);

    assertThat(listPayloads(SCREEN_ID)).containsExactly(payload);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10})
  void overhearerReplacesACrashedHop(int crashedId) throws Exception {
    createChain(1, Link.CLEAN);
    addGuard(10, 4, 5, 6);
    bootAll();
    devices.get(crashedId).crash();
    byte[] payload = startFeed(SCREEN_ID, KEYFRAME_BYTES);

    network.runForMs(120);

    assertThat(listPayloads(SCREEN_ID)).containsExactly(payload);
    assertThat(sumCounter("media_corridors_failed")).isZero();
  }

  @Test
  void custodyCarriesTheKeyframeAcrossAnOutage() throws Exception {
    bootChain(1, Link.CLEAN);
    network.connect(Medium.RADIO, devices.get(5), devices.get(6), null);
    byte[] payload = startFeed(SCREEN_ID, KEYFRAME_BYTES);
    network.runForMs(150);
    network.connect(devices.get(5), devices.get(6));

    network.runForMs(140);

    assertThat(listPayloads(SCREEN_ID)).containsExactly(payload);
    assertThat(sumCounter("media_corridors_failed")).isEqualTo(1);
  }

  @Test
  void onlyTheFirstKeyframeIsFloodedIfNoGuardWatches() throws Exception {
    createChain(1, Link.CLEAN);
    addGuard(10, 1);
    addGuard(11, 10);
    addGuard(12, 10);
    bootAll();
    startFeed(SCREEN_ID, KEYFRAME_BYTES);
    publishDeltaFrames(10);
    long floodedCount = nodes.get(10).getCounters().get("media_symbols_recoded");

    byte[] payload = publishFrame(true, KEYFRAME_BYTES);
    network.runForMs(200);

    assertThat(floodedCount).isBetween((long) PART_COUNT - 2, 2L * PART_COUNT);
    assertThat(nodes.get(10).getCounters()).containsEntry("media_symbols_recoded", floodedCount);
    assertThat(listPayloads(SCREEN_ID)).endsWith(payload);
  }

  @Test
  void laterKeyframeReturnsAlongThePathOfItsRequest() throws Exception {
    createChain(1, Link.CLEAN);
    for (int id = 10; id <= 15; id++) {
      addGuard(id, id == 10 ? 1 : id - 1);
    }
    bootAll();
    startFeed(SCREEN_ID, 1_000);
    publishDeltaFrames(15);
    nodes.get(15).getVideo().watch(1);
    network.runForMs(60);
    assertThat(keyframeRequestCount).isEqualTo(1);

    byte[] payload = publishFrame(true, KEYFRAME_BYTES);
    network.runForMs(60);

    assertThat(listPayloads(15)).endsWith(payload);
  }

  @Test
  void firstKeyframeOfACrowdedStartGoesToCommandOnDemand() throws Exception {
    bootChain(1, Link.CLEAN);
    for (int id = 2; id <= 4; id++) {
      nodes.get(id).getVideo().startPublishing("test");
      network.runForMs(110);
    }
    network.runForMs(300);
    nodes.get(1).getVideo().startPublishing("test");
    byte[] payload = publishFrame(true, KEYFRAME_BYTES);
    network.runForMs(100);
    assertThat(sumCounter("media_symbols_recoded")).isZero();

    nodes.get(SCREEN_ID).getVideo().watch(1);
    network.runForMs(120);

    assertThat(listPayloads(SCREEN_ID)).containsExactly(payload);
  }

  private void bootChain(long seed, Link link) {
    createChain(seed, link);
    bootAll();
  }

  private void createChain(long seed, Link link) {
    network = new TestNetwork(seed);
    for (int id = 1; id <= SCREEN_ID; id++) {
      devices.put(
          id,
          id == SCREEN_ID
              ? network.addDevice(id, Role.SCREEN, Medium.RADIO, Medium.LAN)
              : network.addDevice(id, Role.GUARD, Medium.RADIO));
      if (id > 1) {
        network.connect(Medium.RADIO, devices.get(id - 1), devices.get(id), link);
      }
    }
  }

  private void addGuard(int id, int... neighborIds) {
    devices.put(id, network.addDevice(id, Role.GUARD, Medium.RADIO));
    for (int neighborId : neighborIds) {
      network.connect(devices.get(id), devices.get(neighborId));
    }
  }

  private void bootAll() {
    devices.forEach((id, device) -> nodes.put(id, device.bootNode(createListener(id))));
    network.runForMs(10_000);
  }

  private ClientListener createListener(int id) {
    List<VideoFrame> frames = new ArrayList<>();
    framesById.put(id, frames);
    return (ClientListener)
        Proxy.newProxyInstance(
            ClientListener.class.getClassLoader(),
            new Class<?>[] {ClientListener.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("onVideoFrame")) {
                frames.add((VideoFrame) arguments[1]);
              } else if (method.getName().equals("onKeyframeRequest") && id == 1) {
                keyframeRequestCount++;
              }
              return null;
            });
  }

  private byte[] startFeed(int viewerId, int keyframeBytes) throws RefusedException {
    nodes.get(1).getVideo().startPublishing("test");
    nodes.get(viewerId).getVideo().watch(1);
    return publishFrame(true, keyframeBytes);
  }

  private void publishDeltaFrames(int count) throws RefusedException {
    for (int index = 0; index < count; index++) {
      network.runForMs(100);
      publishFrame(false, 500);
    }
    network.runForMs(50);
  }

  private byte[] publishFrame(boolean isKeyframe, int byteCount) throws RefusedException {
    byte[] payload = new byte[byteCount];
    new SplittableRandom(frameCount).nextBytes(payload);
    long reference = isKeyframe ? VideoFrame.NO_REFERENCE : frameCount - 1;
    nodes
        .get(1)
        .getVideo()
        .publishFrame(
            new VideoFrame(frameCount++, 0, reference, devices.get(1).getTimeUs(), payload));
    return payload;
  }

  private List<byte[]> listPayloads(int id) {
    return framesById.get(id).stream().map(VideoFrame::payload).toList();
  }

  private long sumCounter(String name) {
    return nodes.values().stream()
        .mapToLong(node -> node.getCounters().getOrDefault(name, 0L))
        .sum();
  }
}
