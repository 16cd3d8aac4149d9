package org.guardmesh.core.routing.uplink;

/** How a guard reaches a screen, as its probes tell a relay. The ordinal is the wire value. */
enum CommandAccess {
  /** It has neither a mesh path nor a relay that hears a screen. */
  NONE,
  /** Radio links lead to a screen. */
  MESH,
  /** Its selected relay hears a screen. */
  RELAY,
  /** As {@link #RELAY}, and it carries floods and link state between its relays on demand. */
  JOINING_RELAYS
}
