package org.guardmesh.core.api.session;

import org.guardmesh.core.platform.Counter;

/** The counters of client sessions. */
public enum SessionCounter implements Counter {
  /** Video frames withheld from a client that was not reading. */
  CLIENT_VIDEO_DROPPED_SLOW_READER,
  /** Video frames withheld from a client that lacked the referenced frame. */
  CLIENT_VIDEO_DROPPED_UNDECODABLE,
  /** Voice frames withheld from a client that was not reading. */
  CLIENT_VOICE_DROPPED_SLOW_READER,
  /** Video and voice frames whose deadline passed between the protocol and the client. */
  CLIENT_MEDIA_DROPPED_LATE,
  /** Voice frames that were not kept for replay, because too many talkers spoke at once. */
  REPLAY_VOICE_DROPPED
}
