package org.guardmesh.core.routing.uplink;

/** How a relay reaches a screen, from best to worst. An island's election compares it first. */
enum ScreenAccess {
  /** On its LAN, or through a bridge that has a mesh path. */
  DIRECT,
  /**
   * Through a bridge that joins it to another relay, which a rival of that bridge cannot replace.
   */
  JOINED,
  NONE
}
