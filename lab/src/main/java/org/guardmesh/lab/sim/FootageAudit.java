package org.guardmesh.lab.sim;

import java.util.List;

/**
 * The result of looking for one device's captured frames on its disk and with the recorders.
 *
 * @param losses one line for each of the {@code frameCount} frames that is missing
 */
public record FootageAudit(int frameCount, List<String> losses) {}
