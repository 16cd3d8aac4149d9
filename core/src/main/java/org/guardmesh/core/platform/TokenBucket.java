package org.guardmesh.core.platform;

/** A rate limit with a burst allowance. It starts full. */
public final class TokenBucket {
  private double tokensPerUs;
  private final double capacity;
  private double tokens;
  private long updatedUs;

  public TokenBucket(double tokensPerSecond, double capacity) {
    this.tokensPerUs = tokensPerSecond / 1e6;
    this.capacity = capacity;
    this.tokens = capacity;
  }

  public double getTokens(long nowUs) {
    return Math.min(capacity, tokens + (nowUs - updatedUs) * tokensPerUs);
  }

  /** Takes {@code amount} tokens if that many are available. */
  public boolean tryTake(double amount, long nowUs) {
    if (getTokens(nowUs) < amount) {
      return false;
    }
    borrow(amount, nowUs);
    return true;
  }

  /** Takes {@code amount} tokens, or all that remain. */
  public void take(double amount, long nowUs) {
    setTokens(Math.max(0, getTokens(nowUs) - amount), nowUs);
  }

  /**
   * Takes {@code amount} tokens even if that leaves a debt, for a cost that is known afterwards.
   */
  public void borrow(double amount, long nowUs) {
    setTokens(getTokens(nowUs) - amount, nowUs);
  }

  /** Returns the time from which the bucket has no debt, which may be in the past. */
  public long getDebtFreeUs() {
    return tokens >= 0 ? updatedUs : updatedUs + (long) Math.ceil(-tokens / tokensPerUs);
  }

  public void setRate(double tokensPerSecond, long nowUs) {
    setTokens(getTokens(nowUs), nowUs);
    tokensPerUs = tokensPerSecond / 1e6;
  }

  private void setTokens(double newTokens, long nowUs) {
    tokens = newTokens;
    updatedUs = nowUs;
  }
}
