package org.guardmesh.core.service.alert;

import org.guardmesh.core.platform.Counter;

/** What the alert service counts. */
public enum AlertCounter implements Counter {
  /** Records that clients submitted and the node accepted. */
  ALERT_SUBMITTED,
  /** Submissions refused because the sender's allowance was empty. */
  ALERT_REFUSED_RATE_LIMIT,
  /** Records added to the log, from any sender. */
  ALERT_STORED,
  /** Records that a fetch supplied after the flood missed this node. */
  ALERT_REPAIRED,
  /** Records removed by a watermark. */
  ALERT_EXPIRED,
  /** Fetch requests sent. */
  ALERT_FETCHES,
  /** Fetch requests without a complete reply in time. */
  ALERT_FETCH_TIMEOUTS,
  /** Bucket summaries sent, because a digest showed a difference that it did not name. */
  ALERT_SUMMARIES,
  /**
   * Bundles sent unasked: repaired records passed on, answers to overheard fetches, or what a
   * bridging peer lacks.
   */
  ALERT_PUSHES,
  /** Times that an overdue record started or extended a suspension of media. */
  ALERT_MEDIA_SUSPENSIONS,
  /** Rounds of receipt requests to nearby devices. */
  ALERT_WITNESS_ROUNDS,
  /** Receipt requests sent towards command. */
  ALERT_DELIVERY_QUERIES,
  /** Batches of order confirmations sent towards command, or shared on its LAN. */
  ALERT_CONFIRMATION_BATCHES,
  /** Bytes of the batches sent towards command. */
  ALERT_CONFIRMATION_BYTES,
  /** Batches of confirmations that the next hop did not acknowledge in time. */
  ALERT_CONFIRMATION_TIMEOUTS,
  /** Confirmations that did not reach command within their lifetime; their guard retries. */
  ALERT_DROPPED_CONFIRMATION_EXPIRED,
  /** Records, receipts or confirmations with a wrong signature or a signer not in the roster. */
  ALERT_DROPPED_SIGNATURE,
  /** Records that the sender's role does not permit. */
  ALERT_DROPPED_ROLE,
  /**
   * Records that waited for a predecessor when the buffer overflowed; repair fetches them again.
   */
  ALERT_DROPPED_PENDING_FULL,
  /**
   * Records refused because a failing disk has filled their memory budget; repair fetches them
   * later.
   */
  ALERT_DROPPED_LOG_FULL,
  /** Advertised records that a full fetch table did not take; a later digest names them again. */
  ALERT_DROPPED_FETCH_TABLE_FULL,
  /** Repaired records not passed on because the queue was full; the neighbors fetch them. */
  ALERT_DROPPED_PUSH_QUEUE_FULL,
  /** Receipt requests that met a full queue; their sender retries. */
  ALERT_DROPPED_REQUEST_QUEUE_FULL,
  /** Receipt requests or receipts without a next hop; their sender retries. */
  ALERT_DROPPED_NO_ROUTE,
  /** Failed writes or deletions of log files. */
  ALERT_WRITE_FAILURES,
  /** Writes that took over 500 ms, during which clients were served from memory. */
  ALERT_WRITE_STALLS,
  /**
   * Reads of a record that failed in both copies after start-up. The node retries, and asks a
   * neighbor.
   */
  ALERT_READ_FAILURES,
  /** Log files that were unreadable at start-up, or ended in a torn or corrupt frame. */
  ALERT_DAMAGED_FILES,
  /** Log files of another format version, which the node leaves untouched. */
  ALERT_UNSUPPORTED_FILES,
  /** Times that another running device proved to have this device's credentials. */
  ALERT_CLONES_DETECTED
}
