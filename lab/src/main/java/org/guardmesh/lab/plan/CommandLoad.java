package org.guardmesh.lab.plan;

/**
 * The radio load when every guard sends equally much to command, and each radio divides its traffic
 * equally among the neighbors that are one hop closer. Both figures are for one packet from a
 * random connected guard.
 *
 * @param peakLoad the expected transmissions by the busiest radio and its neighbors
 * @param contention the sum over all transmissions of that load around their sender. It falls with
 *     shorter paths and with more even load, and unlike the peak it rewards every improvement.
 */
record CommandLoad(double peakLoad, double contention) {
  static CommandLoad estimate(MeshGraph graph) {
    HopCounts hops = new HopCounts(graph, graph.findSinks());
    int[] order = hops.getReachable();
    double[] transmissions = new double[graph.getSize()];
    int[] nextHops = new int[graph.getSize()];
    int guardCount = 0;
    for (int index = order.length - 1; index >= 0; index--) {
      int radio = order[index];
      int nextHopCount = 0;
      for (int neighbor : graph.getLinks(radio)) {
        nextHops[nextHopCount] = neighbor;
        nextHopCount += hops.getHopCount(neighbor) < hops.getHopCount(radio) ? 1 : 0;
      }
      if (graph.isGuard(radio)) {
        guardCount++;
        transmissions[radio]++;
      }
      // A sink passes its traffic to the LAN.
      for (int hop = 0; hop < nextHopCount && hops.getHopCount(radio) > 1; hop++) {
        transmissions[nextHops[hop]] += transmissions[radio] / nextHopCount;
      }
    }
    double peakLoad = 0;
    double contention = 0;
    for (int radio : order) {
      double load = transmissions[radio];
      for (int neighbor : graph.getLinks(radio)) {
        load += transmissions[neighbor];
      }
      peakLoad = Math.max(peakLoad, load);
      contention += transmissions[radio] * load;
    }
    double packetCount = Math.max(guardCount, 1);
    return new CommandLoad(peakLoad / packetCount, contention / (packetCount * packetCount));
  }
}
