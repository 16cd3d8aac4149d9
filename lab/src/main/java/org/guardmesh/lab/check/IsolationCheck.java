package org.guardmesh.lab.check;

import java.util.List;
import org.guardmesh.lab.check.Connectivity.Timeline;
import org.guardmesh.lab.scenario.Device;

/** Names the devices that end a run cut off from every screen, or from the mesh if it has none. */
final class IsolationCheck {
  private IsolationCheck() {}

  static void checkDevices(
      List<Device> devices, Roster roster, Connectivity connectivity, Findings findings) {
    List<Timeline> screens =
        roster.screens().stream().map(connectivity::getTimeline).distinct().toList();
    for (Device device : devices) {
      Timeline timeline = connectivity.getTimeline(device.id());
      boolean needsScreen = !screens.isEmpty() && !roster.isScreen(device.id());
      Spans contact =
          needsScreen
              ? screens.stream().map(timeline::getConnected).reduce(Spans.EMPTY, Spans::union)
              : timeline.getInLargestComponent();
      if (device.hasClient() && contact.getLastMs() < timeline.getRunning().getLastMs()) {
        findings.addUnserved(
            Unserved.ISOLATED_DEVICES,
            "device %d (%s) has no path to %s from %.1f s on",
            device.id(),
            device.name(),
            needsScreen ? "a screen" : "the largest part of the mesh",
            contact.getLastMs() / 1000);
      }
    }
  }
}
