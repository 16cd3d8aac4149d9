package org.guardmesh.node.input;

import java.util.Arrays;
import java.util.regex.Pattern;

/** Parses coordinates as people type or paste them. */
public final class NumberLists {
  /** A comma between digits may be a decimal comma, unless the text has decimal points. */
  private static final Pattern AMBIGUOUS_COMMA = Pattern.compile("\\d,\\d");

  private NumberLists() {}

  /**
   * Returns the numbers that spaces, commas or semicolons separate in {@code text}, or none if it
   * is malformed or ambiguous.
   */
  public static double[] parse(String text) {
    String[] items = text.replace('\u2212', '-').replace('°', ' ').strip().split("[\\s,;]+", -1);
    boolean isValid =
        (text.contains(".") || !AMBIGUOUS_COMMA.matcher(text).find())
            && Arrays.stream(items).allMatch(item -> item.matches("[-+]?\\d{1,7}(\\.\\d{1,20})?"));
    return isValid
        ? Arrays.stream(items).mapToDouble(Double::parseDouble).toArray()
        : new double[0];
  }
}
