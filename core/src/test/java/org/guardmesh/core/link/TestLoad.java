package org.guardmesh.core.link;

/** Simulates mesh traffic for tests in other packages. */
public final class TestLoad {
  private TestLoad() {}

  /** Makes {@code link} count {@code airtimeUs} of frames that it has not sent. */
  public static void addAirtime(LinkLayer link, int airtimeUs, long nowUs) {
    link.getLoadMonitor().onSent(airtimeUs, nowUs);
  }
}
