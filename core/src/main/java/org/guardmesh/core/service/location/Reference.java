package org.guardmesh.core.service.location;

import org.guardmesh.core.platform.Position;

/**
 * A neighbor whose position and distance are known approximately.
 *
 * @param radiusM that of {@code position}
 * @param depth see {@link LocationAdvert#depth}
 * @param variance that of {@code logRange}, the logarithm of the distance in metres
 */
record Reference(Position position, double radiusM, int depth, double logRange, double variance) {}
