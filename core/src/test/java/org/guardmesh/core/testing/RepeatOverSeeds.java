package org.guardmesh.core.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Runs a test once for each of several seeds of its {@link TestNetwork}, each time on a new
 * instance. Every assertion must hold on every seed, except those in {@link
 * SeedRepetition#countMiss}.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(SeedRepetition.class)
public @interface RepeatOverSeeds {
  int seedCount();

  /** The number of seeds on which an assertion in {@link SeedRepetition#countMiss} may fail. */
  int maxMissCount() default 0;
}
