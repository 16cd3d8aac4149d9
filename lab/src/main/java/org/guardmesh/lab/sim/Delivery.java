package org.guardmesh.lab.sim;

import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.emulator.Receptions;

/** One transmission, and the time at which the nodes of its {@code receptions} see it. */
record Delivery(long timeUs, Medium medium, int sender, Datagram datagram, Receptions receptions) {}
