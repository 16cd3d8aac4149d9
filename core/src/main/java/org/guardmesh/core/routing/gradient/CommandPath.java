package org.guardmesh.core.routing.gradient;

/** The ways to command. Each has its own gradient, so one stays ready while another is used. */
public enum CommandPath {
  /** Radio and LAN links only. */
  MESH,
  /** Radio links to a guard with a working uplink, then that uplink to a relay. */
  UPLINK,
  /** As {@link #MESH}, for a second attempt, which supersedes what nodes recall of the first. */
  RESEND;

  /** Returns whether a chunk may leave {@code failed} for this path. It never returns. */
  public boolean isFallbackFor(CommandPath failed) {
    return this != failed && (this == RESEND || failed == UPLINK);
  }
}
