package org.guardmesh.core.service.call;

import org.guardmesh.core.crypto.Identity;

/** One end of a private call between the holders of two devices. */
public final class Call {
  /**
   * The ordinal is the wire code. Each state after {@link #CONNECTED} is a reason why the call has
   * ended.
   */
  public enum State {
    /** This end has called, and the peer has not replied. */
    CALLING,
    /** The peer has called, and this end has not replied. */
    RINGING,
    CONNECTED,
    /** One end has ended it, or has restarted. */
    ENDED,
    /** The callee is in another call. */
    BUSY,
    /** One of the devices has another holder, or is suspended or revoked. */
    HOLDER_CHANGED,
    /** One end was unreachable, or had no page open, for too long. */
    TIMED_OUT;

    boolean isOpen() {
      return compareTo(CONNECTED) <= 0;
    }
  }

  final long id;
  final int peerId;
  final Identity peer;
  final String ownStaffId;
  State state;
  long heardUs;
  long peerPageOpenUs;
  boolean isPeerPageOpen = true;

  Call(long id, int peerId, Identity peer, String ownStaffId, State state, long nowUs) {
    this.id = id;
    this.peerId = peerId;
    this.peer = peer;
    this.ownStaffId = ownStaffId;
    this.state = state;
    heardUs = nowUs;
    peerPageOpenUs = nowUs;
  }

  public long getId() {
    return id;
  }

  public int getPeerId() {
    return peerId;
  }

  /** Returns who held the other device when the call began. */
  public Identity getPeer() {
    return peer;
  }

  public State getState() {
    return state;
  }

  /** Returns when the peer's last signal arrived, or else when the call began. */
  public long getHeardUs() {
    return heardUs;
  }

  /** Returns false if the peer's last signal said that it has no page open. */
  public boolean isPeerPageOpen() {
    return isPeerPageOpen;
  }
}
