package org.guardmesh.node.net;

import java.io.IOException;
import java.util.List;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Host;

/** The open sockets of one network interface. */
interface Link {
  /** Returns the interface's own address, for display. */
  String getAddress();

  /** Sends as {@link Host#send} does, and returns false if the queue is full. */
  boolean send(long address, AccessClass accessClass, byte[] bytes) throws IOException;

  /** See {@link Host#getRadioQueueLength}. */
  int getQueueLength(AccessClass accessClass);

  /** See {@link Host#getRadioBusyUs}. */
  long getBusyUs();

  /** Retries the sockets that could not be opened. */
  default void openMissingSockets() throws IOException {}

  /** Returns an error message for each address that this link needs and has not bound. */
  default List<String> listBindErrors() {
    return List.of();
  }

  void close();
}
