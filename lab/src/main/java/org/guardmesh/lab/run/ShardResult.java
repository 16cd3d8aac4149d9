package org.guardmesh.lab.run;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.guardmesh.lab.timing.JoinUsage;

/**
 * A shard's measurements, which it sends to the coordinator at the end.
 *
 * @param lag a histogram in microseconds, as {@link Histograms#encode} writes it
 * @param arbiter the measurements of the shard's host
 * @param feeds one entry each time that a device reported forwarding a feed
 */
record ShardResult(
    byte[] lag,
    ArbiterResult arbiter,
    RunResult.HostLoad load,
    double clockErrorUs,
    long lastStartUs,
    List<ProcessUsage> usages,
    List<JoinUsage> joinUsages,
    Map<String, Long> counters,
    List<Forwarding> feeds) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** One observation that {@code device} forwards the video of {@code source}. */
  record Forwarding(int device, int source) {}

  static ShardResult decode(byte[] json) throws IOException {
    return MAPPER.readValue(json, ShardResult.class);
  }

  byte[] encode() throws IOException {
    return MAPPER.writeValueAsBytes(this);
  }
}
