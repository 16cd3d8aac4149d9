package org.guardmesh.node.api;

import java.util.Map;
import org.guardmesh.core.platform.RefusedException;
import org.jspecify.annotations.Nullable;

/** A failed API request, with the stable reason and the HTTP status that the client gets. */
final class ApiException extends Exception {
  private static final long serialVersionUID = 1;

  private final int httpStatus;
  private final String reason;
  private final @Nullable String field;

  ApiException(int httpStatus, String reason, @Nullable String field, String message) {
    super(message, null, false, false);
    this.httpStatus = httpStatus;
    this.reason = reason;
    this.field = field;
  }

  ApiException(RefusedException refusal) {
    this(409, refusal.getReason(), null, String.valueOf(refusal.getMessage()));
  }

  static ApiException ofInvalidField(String field, String problem) {
    return new ApiException(400, "invalid_field", field, field + " " + problem);
  }

  static ApiException ofNotFound(String message) {
    return new ApiException(404, "not_found", null, message);
  }

  int getHttpStatus() {
    return httpStatus;
  }

  Map<String, @Nullable Object> toJson() {
    return Json.createObject("reason", reason, "field", field, "message", getMessage());
  }
}
