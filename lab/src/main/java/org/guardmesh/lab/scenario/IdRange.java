package org.guardmesh.lab.scenario;

import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.node.input.InputException;

/** The device IDs from {@code first} to {@code last}, written as {@code 7-9} or {@code 3}. */
public record IdRange(int first, int last) {
  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,9})(?:\\s*-\\s*(\\d{1,9}))?");

  /** Parses {@code text}, or throws what {@code errorFactory} makes of the message. */
  public static IdRange parse(String text, Function<String, InputException> errorFactory) {
    Matcher range = SYNTAX.matcher(text.strip());
    if (!range.matches()) {
      throw errorFactory.apply(
          "expected IDs and ranges such as '3,7-9', found '" + text.strip() + "'");
    }
    int first = Integer.parseInt(range.group(1));
    int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
    if (last < first) {
      throw errorFactory.apply("the range " + text.strip() + " is descending");
    }
    return new IdRange(first, last);
  }

  public boolean contains(long id) {
    return id >= first && id <= last;
  }

  @Override
  public String toString() {
    return first == last ? String.valueOf(first) : first + "-" + last;
  }
}
