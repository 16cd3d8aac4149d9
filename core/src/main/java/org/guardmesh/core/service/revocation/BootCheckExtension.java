package org.guardmesh.core.service.revocation;

import org.guardmesh.core.wire.Message;

/** A further query that shares the datagrams and the duration of the {@link BootKeyCheck}. */
public interface BootCheckExtension {
  /** Returns a message for the next query, which revoked devices can read. */
  Message createQuery();

  /** Called when the check ends, before the node sends or delivers any alert or media. */
  void onKeyChecked();
}
