package org.guardmesh.lab.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.lab.scenario.Action;

/** When each device's disk takes writes. A device with a full disk cannot help to save an alert. */
final class FullDisks {
  private final Map<Integer, Spans> writableByDevice = new HashMap<>();

  FullDisks(List<Action> actions) {
    for (Action action : actions) {
      if (action instanceof Action.FillDisk fill) {
        Spans writable =
            Spans.of(0, 1000 * fill.atS())
                .union(Spans.of(1000 * (fill.atS() + fill.durationS()), Double.MAX_VALUE));
        fill.devices()
            .forEach(device -> writableByDevice.merge(device, writable, Spans::intersect));
      }
    }
  }

  /** Returns the parts of {@code spans} in which the disk of {@code device} is not full. */
  Spans selectWritable(Spans spans, int device) {
    Spans writable = writableByDevice.get(device);
    return writable == null ? spans : spans.intersect(writable);
  }
}
