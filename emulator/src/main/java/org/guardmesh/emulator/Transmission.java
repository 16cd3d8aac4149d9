package org.guardmesh.emulator;

/**
 * One frame on the air of a {@link FieldChannel}.
 *
 * @param shadowStep the step of the {@link Shadowing} at the frame's start
 * @param fadingKey determines the frame's fading at each receiver
 */
record Transmission(
    int sender, long startUs, long endUs, ErrorTable errors, int shadowStep, long fadingKey) {}
