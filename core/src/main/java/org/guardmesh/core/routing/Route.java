package org.guardmesh.core.routing;

import org.guardmesh.core.link.Neighbor;

/**
 * This node's best known path to one device.
 *
 * @param cost the sum of link costs; {@link Neighbor#UNIT_COST} is one loss-free radio hop
 * @param hopCount an estimate, because nodes nearer to the destination know better paths
 */
public record Route(int destination, Neighbor nextHop, int cost, int hopCount) {}
