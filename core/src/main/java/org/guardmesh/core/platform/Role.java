package org.guardmesh.core.platform;

/** What a device is enrolled as. */
public enum Role {
  GUARD,
  SCREEN,
  RELAY
}
