package org.guardmesh.core.airtime;

import java.util.List;

/** Reads and stops the flows at a device, for tests in other packages. */
public final class TestFlows {
  private TestFlows() {}

  public static double sumLateCounts(RadioAirtime airtime) {
    return airtime.getMeter().getFlows().stream().mapToDouble(FlowMeter::getLateCount).sum();
  }

  /** Stops every flow, as the device's own {@link Terminator} would. */
  public static void terminateAll(RadioAirtime airtime, long nowUs) {
    List.copyOf(airtime.getMeter().getFlows()).forEach(flow -> flow.terminate(true, nowUs));
  }
}
