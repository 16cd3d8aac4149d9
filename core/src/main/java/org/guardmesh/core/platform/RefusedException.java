package org.guardmesh.core.platform;

/** A client request that the node does not accept. Nothing was changed. */
public final class RefusedException extends Exception {
  private static final long serialVersionUID = 1;

  private final String reason;

  /** Creates a refusal with a stable snake_case {@code reason} and a readable {@code message}. */
  public RefusedException(String reason, String message) {
    super(message);
    this.reason = reason;
  }

  public String getReason() {
    return reason;
  }
}
