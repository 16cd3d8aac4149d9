package org.guardmesh.core.routing.gradient;

/** The ways to command. Each has its own gradient, so one stays ready while another is used. */
public enum CommandPath {
  /** Radio and LAN links only. */
  MESH,
  /** Radio links to a guard with a working uplink, then that uplink to a relay. */
  UPLINK,
  /** Radio links, by the costs of command's latest flood; see {@link FloodGradient}. */
  FLOOD;

  /** Returns whether a chunk may leave {@code failed} for this path. It never returns. */
  public boolean isFallbackFor(CommandPath failed) {
    return this != failed && (this == FLOOD || failed == UPLINK);
  }
}
