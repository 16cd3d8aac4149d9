package org.guardmesh.gateway.rtsp;

import io.netty.handler.codec.http.HttpResponseStatus;

/** A refusal. Its message is the reason phrase, which clients show, and has no user's text. */
final class RtspException extends Exception {
  private static final long serialVersionUID = 1;

  private final int code;

  RtspException(int code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  HttpResponseStatus getStatus() {
    return new HttpResponseStatus(code, getMessage());
  }
}
