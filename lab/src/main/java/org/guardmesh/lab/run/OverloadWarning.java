package org.guardmesh.lab.run;

/**
 * One host's report that it does not keep up, sent while the run is in progress.
 *
 * @param hasLostFrames whether the emulator lost frames that the network model did not
 */
public record OverloadWarning(String text, boolean hasLostFrames) {}
