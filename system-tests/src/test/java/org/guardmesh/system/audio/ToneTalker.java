package org.guardmesh.system.audio;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.gateway.audio.VoiceEncoder;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.testing.SocketClient;

/** An API client that holds a talk button and sends a tone as Opus, until it is closed. */
public final class ToneTalker implements AutoCloseable {
  private static final int SAMPLE_RATE_HZ = 48_000;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final VoiceEncoder encoder = new VoiceEncoder(SAMPLE_RATE_HZ);
  private final SocketClient client;
  private final String talkgroup;
  private final int toneHz;
  private long frameCount;

  public ToneTalker(SocketClient client, String talkgroup, boolean isEmergency, int toneHz)
      throws Exception {
    this.client = client;
    this.talkgroup = talkgroup;
    this.toneHz = toneHz;
    client.call("talk", "talkgroup", talkgroup, "emergency", isEmergency);
    client.takeEvent("talk_granted");
    var unused =
        timer.scheduleAtFixedRate(this::sendFrame, 0, VoiceEncoder.FRAME_US, TimeUnit.MICROSECONDS);
  }

  private void sendFrame() {
    short[] samples = new short[VoiceEncoder.getFrameLength(SAMPLE_RATE_HZ)];
    for (int index = 0; index < samples.length; index++) {
      double timeS = (double) (frameCount * samples.length + index) / SAMPLE_RATE_HZ;
      samples[index] = (short) (10_000 * Math.sin(2 * Math.PI * toneHz * timeS));
    }
    VoiceFrame frame =
        new VoiceFrame(frameCount++, client.getDeviceTimeUs(), encoder.encodeFrame(samples));
    client.sendBinary(MediaFrames.encodeVoice(0, talkgroup, frame));
  }

  @Override
  public void close() throws Exception {
    timer.shutdown();
    timer.awaitTermination(1, TimeUnit.MINUTES);
    client.call("end_talk", "talkgroup", talkgroup);
  }
}
