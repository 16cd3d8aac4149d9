package org.guardmesh.gateway.patch;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.guardmesh.gateway.audio.VoiceEncoder;
import org.guardmesh.gateway.connector.Connector;
import org.guardmesh.gateway.connector.StateDirectory;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.doctor.Doctor;
import org.guardmesh.node.input.YamlMapping;
import org.jspecify.annotations.Nullable;

/** The patches of talkgroups to radio gateways; see docs/operating/radio-patch.md. */
public final class PatchConnector implements Connector {
  private static final long POLL_INTERVAL_MS = 50;
  private static final String SWITCHES_FILE = "switches";

  private final List<PatchSettings> settings;
  private final List<Patch> patches = new ArrayList<>();
  private @Nullable StateDirectory state;

  /** Reads the {@code radio} block. */
  public PatchConnector(YamlMapping block) {
    settings = PatchSettings.readAll(block);
  }

  @Override
  public void start(EventLoop loop, NodeSettings node) throws IOException {
    StateDirectory directory = new StateDirectory(PatchChecks.getStateDirectory(node));
    state = directory;
    directory.lock();
    JsonNode stored = directory.readFiles(SWITCHES_FILE).get(SWITCHES_FILE);
    Map<String, Boolean> switches = new HashMap<>();
    settings.stream()
        .map(patch -> patch.codec().getSampleRateHz())
        .distinct()
        .forEach(VoiceEncoder::warmUp);
    for (PatchSettings patch : settings) {
      // A damaged file must not switch a patch on.
      boolean isEnabled = stored == null || stored.path(patch.name()).asBoolean(stored.isObject());
      switches.put(patch.name(), isEnabled);
      patches.add(
          new Patch(
              loop,
              node,
              patch,
              isEnabled,
              position -> {
                switches.put(patch.name(), position);
                directory.writeFile(SWITCHES_FILE, switches);
              }));
    }
    patches.forEach(Patch::start);
    var unused =
        loop.scheduleWithFixedDelay(
            () -> patches.forEach(Patch::poll), 0, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void stop() {
    patches.forEach(Patch::stop);
    if (state != null) {
      state.close();
    }
  }

  @Override
  public List<Doctor.Finding> examine(NodeSettings node) {
    return PatchChecks.examine(settings, node);
  }
}
