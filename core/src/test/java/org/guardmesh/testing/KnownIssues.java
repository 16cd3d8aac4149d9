package org.guardmesh.testing;

import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.function.Executable;

/** Marks the assertions that the open bugs in docs/reference/known-issues.md break. */
public final class KnownIssues {
  private KnownIssues() {}

  /**
   * Runs {@code assertion}, which states the correct behavior. Fails the test if it passes, or if
   * it throws anything but an {@link AssertionError}.
   */
  public static void expectFailure(String bugId, Executable assertion) {
    AssertionError failure =
        assertThrows(
            AssertionError.class,
            assertion,
            "known issue "
                + bugId
                + " did not fail; if it is fixed, remove it from docs/reference/known-issues.md");
    System.out.println("expected failure " + bugId + ": " + failure.getMessage());
  }

  /** The same for a bug that shows only on some runs, so that a pass does not fail the test. */
  public static void expectIntermittentFailure(String bugId, Runnable assertion) {
    try {
      assertion.run();
      System.out.println("known issue " + bugId + " did not show in this run");
    } catch (AssertionError failure) {
      System.out.println("expected failure " + bugId + ": " + failure.getMessage());
    }
  }
}
