package org.guardmesh.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.platform.commons.support.AnnotationSupport;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/** Implements {@link RepeatOverSeeds}. */
public final class SeedRepetition implements InvocationInterceptor {
  /** Exceeds the seeds that tests choose, so that no two repetitions share one. */
  private static final long SEED_STEP = 1_000_000;

  private record Repetition(int index, Map<Integer, String> missesByIndex) {}

  private static final ThreadLocal<Repetition> CURRENT = new ThreadLocal<>();

  /** Runs {@code assertion}, and counts its failure towards the test's {@code maxMissCount}. */
  public static void countMiss(Runnable assertion) {
    Repetition repetition = CURRENT.get();
    assertThat(repetition).as("the test's @RepeatOverSeeds").isNotNull();
    try {
      assertion.run();
    } catch (AssertionError miss) {
      repetition.missesByIndex().putIfAbsent(repetition.index(), miss.getMessage());
    }
  }

  /** Returns what a {@link TestNetwork} adds to its seed in the current repetition. */
  static long getSeedOffset() {
    Repetition repetition = CURRENT.get();
    return repetition == null ? 0 : SEED_STEP * repetition.index();
  }

  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context) {
    invocation.skip();
    RepeatOverSeeds limits = call.getExecutable().getAnnotation(RepeatOverSeeds.class);
    Map<Integer, String> missesByIndex = new TreeMap<>();
    for (int index = 0; index < limits.seedCount(); index++) {
      CURRENT.set(new Repetition(index, missesByIndex));
      try {
        runOnNewInstance(call);
      } catch (AssertionError failure) {
        throw new AssertionError("repetition " + index + ": " + failure.getMessage(), failure);
      } finally {
        CURRENT.remove();
      }
    }
    assertThat(missesByIndex)
        .as("misses in %d repetitions", limits.seedCount())
        .hasSizeLessThanOrEqualTo(limits.maxMissCount());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context) {
    interceptTestMethod(invocation, call, context);
  }

  private static void runOnNewInstance(ReflectiveInvocationContext<Method> call) {
    Object instance = ReflectionSupport.newInstance(call.getTargetClass());
    AnnotationSupport.findAnnotatedMethods(
            call.getTargetClass(), BeforeEach.class, HierarchyTraversalMode.TOP_DOWN)
        .forEach(setUp -> ReflectionSupport.invokeMethod(setUp, instance));
    ReflectionSupport.invokeMethod(call.getExecutable(), instance, call.getArguments().toArray());
  }
}
