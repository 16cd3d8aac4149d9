package org.guardmesh.lab.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a measurement of a known issue's {@link FailureRate}. Only {@code tools/test/run.sh
 * failure-rates} runs it.
 */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@Tag("seed-search")
public @interface SeedSearch {}
