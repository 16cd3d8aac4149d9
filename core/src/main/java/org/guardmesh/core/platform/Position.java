package org.guardmesh.core.platform;

/** A point in venue coordinates, in metres. */
public record Position(double xM, double yM) {}
