package org.guardmesh.node.loop;

import org.guardmesh.core.platform.Counter;

/** The counters of the node process, which it exports together with the protocol's. */
public enum NodeCounter implements Counter {
  /** Iterations of the event loop, whose wake-ups dominate the CPU cost of an idle node. */
  LOOP_ITERATIONS,
  /** Datagrams dropped because their interface was down or had no address. */
  SEND_DROPPED_INTERFACE_DOWN,
  /** Datagrams dropped because the socket's send buffer was full. */
  SEND_DROPPED_BUFFER_FULL,
  /** Datagrams that the operating system rejected, for example for lack of a route. */
  SEND_DROPPED_ERROR,
  /** Received datagrams that were longer than the protocol allows, or badly encapsulated. */
  RECEIVE_DROPPED_MALFORMED,
  /** Copies of a unicast frame that its sender repeated because an acknowledgement was lost. */
  RECEIVE_DROPPED_RETRY,
  /** Injected frames that arrived at a lower rate than {@code broadcast_mbps}. */
  RADIO_FRAMES_BELOW_RATE,
  /** Times that an interface went down, came up or changed its address. */
  INTERFACE_CHANGES,
  /** API requests rejected for their token, origin or host. */
  API_REQUESTS_DENIED,
  /** API connections closed at the connection limit or the limit on unread bytes. */
  API_CONNECTIONS_DROPPED
}
