package org.guardmesh.core.platform;

/**
 * A named event count. Each package lists its counters in one documented enum that implements this
 * interface; the exported name is the constant's name in lower case.
 */
public interface Counter {
  String name();
}
