package org.guardmesh.lab.run;

import java.util.List;

/**
 * The measurements of one host's {@link Arbiter}, from time 0 on. The histograms are in
 * microseconds, as {@link Histograms#encode} writes them.
 *
 * @param modelLag how far the model was behind real time, sampled over time
 * @param transit from a datagram's arrival at another host's distributor to its entry here
 * @param localReceptionCount the radio frames handed to this host's devices
 * @param lostPeers the hosts whose connection to this one ended early
 */
record ArbiterResult(
    byte[] modelLag,
    byte[] transit,
    long localReceptionCount,
    List<String> lostPeers,
    boolean hasRealTimePriority) {}
