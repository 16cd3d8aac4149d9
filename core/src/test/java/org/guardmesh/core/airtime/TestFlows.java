package org.guardmesh.core.airtime;

/** Reads and stops the flows at a device, for tests in other packages. */
public final class TestFlows {
  private TestFlows() {}

  public static double sumLateCounts(RadioAirtime airtime) {
    return airtime.getMeter().getFlows().stream().mapToDouble(FlowMeter::getLateCount).sum();
  }

  /** Stops every flow, as an overload at the device would. */
  public static void terminateAll(RadioAirtime airtime) {
    airtime.getMeter().getFlows().forEach(flow -> flow.setLoad(1));
    airtime.onSignal(
        new CongestionSignal(CongestionSignal.Cause.OVERLOAD, 0, CongestionSignal.ALL, 0, 0));
  }
}
