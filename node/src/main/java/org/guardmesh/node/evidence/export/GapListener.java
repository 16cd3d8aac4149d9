package org.guardmesh.node.evidence.export;

import org.guardmesh.core.crypto.Identity;
import org.jspecify.annotations.Nullable;

/** Receives the periods, in recording time, for which an export lacks one device's media. */
interface GapListener {
  /** {@code event} is the kind of the timeline's row, such as {@link Timeline#GAP}. */
  void onGap(String event, long startUs, long endUs, @Nullable Identity holder, String detail);
}
