package org.guardmesh.node.api;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.guardmesh.core.platform.RefusedException;

/**
 * One API operation and the request fields that it accepts.
 *
 * @param isBulkRead whether it waits for {@link ReadScheduler}
 */
record Operation(List<String> fieldNames, boolean isBulkRead, Handler handler) {
  /** Performs an operation, and passes its result to {@code reply} now or later. */
  interface Handler {
    void handle(Request request, Consumer<Map<String, ?>> reply)
        throws ApiException, RefusedException;
  }

  void perform(Request request, Consumer<Map<String, ?>> reply) throws ApiException {
    request.rejectFieldsOtherThan(fieldNames);
    try {
      handler.handle(request, reply);
    } catch (RefusedException refusal) {
      throw new ApiException(refusal);
    }
  }
}
