package org.guardmesh.gateway.headset;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.guardmesh.gateway.audio.VoiceEncoder;
import org.guardmesh.gateway.connector.Connector;
import org.guardmesh.gateway.connector.StateDirectory;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.doctor.Doctor;
import org.guardmesh.node.loop.Daemons;

/** A guard's headset, talk key and emergency key; see docs/operating/headset.md. */
public final class HeadsetConnector implements Connector {
  private static final long KEY_CHECK_INTERVAL_S = 15;

  private final HeadsetSettings settings;
  private final List<Runnable> stopActions = new ArrayList<>();

  public HeadsetConnector(HeadsetSettings settings) {
    this.settings = settings;
  }

  @Override
  public void start(EventLoop loop, NodeSettings node) throws IOException {
    AudioDevice device = new AudioDevice(settings.audioDevice());
    StateDirectory state = new StateDirectory(settings.stateDirectory());
    state.lock();
    Speaker speaker = new Speaker(device);
    Headset headset = new Headset(loop, node, device, speaker, state);
    KeyReader.Listener listener =
        (key, isPressed) ->
            loop.execute(
                () -> {
                  if (key.equals(settings.talkKey())) {
                    headset.onTalkKey(isPressed);
                  } else if (key.equals(settings.emergencyKey()) && isPressed) {
                    headset.onEmergencyKey();
                  }
                });
    List<KeyReader> readers =
        Stream.of(settings.talkKey().device(), settings.emergencyKey().device())
            .distinct()
            .map(path -> new KeyReader(path, listener))
            .toList();
    readers.forEach(this::startThread);
    var unused =
        loop.scheduleWithFixedDelay(
            () -> {
              if (!readers.stream().allMatch(KeyReader::isOpen)) {
                speaker.playCue(Cue.KEY_LOST);
              }
            },
            KEY_CHECK_INTERVAL_S,
            KEY_CHECK_INTERVAL_S,
            TimeUnit.SECONDS);
    startThread(speaker);
    stopActions.add(headset::stop);
    stopActions.add(state::close);
    headset.start(loop);
    Daemons.start("warm-up", () -> VoiceEncoder.warmUp(AudioDevice.SAMPLE_RATE_HZ));
  }

  private void startThread(DeviceThread thread) {
    stopActions.add(thread::stop);
    thread.start();
  }

  @Override
  public void stop() {
    stopActions.forEach(Runnable::run);
  }

  @Override
  public List<Doctor.Finding> examine(NodeSettings node) {
    return HeadsetChecks.examine(settings, node);
  }
}
