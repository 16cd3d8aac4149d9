package org.guardmesh.core.service.privacy;

import org.guardmesh.core.platform.Counter;

/** What end-to-end encryption counts. */
enum PrivacyCounter implements Counter {
  /** Keys that this node made for its own private voice or restricted video. */
  MEDIA_KEYS_CREATED,
  /** Requests for a key that had not arrived before its first frame. */
  MEDIA_KEY_REQUESTS,
  /** Requests from outside the audience, for an unknown key, or over the rate limit. */
  MEDIA_KEY_REQUESTS_REFUSED,
  /** Keys that the claimed source did not wrap for this device. */
  MEDIA_KEY_DROPPED_INVALID,
  /** Frames whose key did not arrive in time. */
  MEDIA_DROPPED_NO_KEY,
  /** Encrypted frames that were malformed, altered or replayed. */
  MEDIA_DROPPED_NOT_AUTHENTIC
}
