package org.guardmesh.lab.sim;

import org.guardmesh.core.platform.Medium;

/** One transmission, and the time at which the nodes of the stations {@code receivers} see it. */
record Delivery(long timeUs, Medium medium, int sender, byte[] bytes, int[] receivers) {}
