package org.guardmesh.node.rtp;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.service.video.VideoFrame;

/** An input without sockets, on a virtual clock. */
abstract class InputFixture {
  static final InetSocketAddress SENDER =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 7000);

  record Gap(long startUs, long endUs, String cause) {}

  long nowUs = 5_000_000;
  InetSocketAddress sender = SENDER;
  final Counters<RtpCounter> counters = new Counters<>(RtpCounter.class);
  final List<Gap> gaps = new ArrayList<>();
  final InputMonitor monitor =
      new InputMonitor(
          "input",
          counters,
          () -> nowUs,
          (startUs, endUs, cause) -> gaps.add(new Gap(startUs, endUs, cause)));

  /** The frames for viewers. */
  final List<VideoFrame> frames = new ArrayList<>();

  /** The frames that only the evidence gets. */
  final List<VideoFrame> storedFrames = new ArrayList<>();

  boolean isOversizeReported;
  FrameSequencer sequencer;
  InboundStream stream;

  void startVideoInput(Depacketizer depacketizer) {
    sequencer =
        new FrameSequencer(
            monitor,
            new FrameSequencer.Output() {
              @Override
              public void publishFrame(VideoFrame frame) {
                frames.add(frame);
                monitor.onFrameStored(frame.captureTimeUs());
                monitor.onFrameSent();
              }

              @Override
              public void storeFrame(VideoFrame frame) {
                storedFrames.add(frame);
                monitor.onFrameStored(frame.captureTimeUs());
              }

              @Override
              public void onOversizedFrame() {
                isOversizeReported = true;
              }
            });
    stream = new FrameAssembler(depacketizer, monitor, sequencer, nowUs).getStream();
  }

  void addPacket(RtpPacket packet) {
    stream.addPacket(RtpPacket.decode(packet.encode()), sender, nowUs);
  }

  /** Lets time pass while the node runs and no packet arrives. */
  void advanceTime(long durationUs) {
    for (long endUs = nowUs + durationUs; nowUs < endUs; ) {
      stream.releasePackets(nowUs);
      monitor.onTick();
      nowUs = Math.min(endUs, nowUs + 10_000);
    }
  }

  List<String> listDiscardDetails() {
    return monitor.getStatus(0).discards().stream().map(InputStatus.Discard::detail).toList();
  }

  static byte[] toBytes(int... values) {
    byte[] bytes = new byte[values.length];
    for (int index = 0; index < values.length; index++) {
      bytes[index] = (byte) values[index];
    }
    return bytes;
  }
}
