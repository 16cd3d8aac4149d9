package org.guardmesh.node.input;

import java.util.Arrays;
import java.util.Locale;

/** An HTML or SVG buffer whose formatted arguments are always escaped. */
public final class Markup {
  private final StringBuilder text = new StringBuilder();

  /** Appends {@code format}, which is markup, with {@code arguments}, which are text or numbers. */
  public void append(String format, Object... arguments) {
    Object[] escaped =
        Arrays.stream(arguments)
            .map(
                argument -> argument instanceof Number ? argument : escapeText(argument.toString()))
            .toArray();
    text.append(String.format(Locale.ROOT, format, escaped));
  }

  /** XML has no escape for most control characters, so they become spaces. */
  private static String escapeText(String value) {
    return value
        .replaceAll("[\\p{Cc}&&[^\\t\\n]]", " ")
        .replace("&", "&amp;")
        .replace("]]>", "]]&gt;")
        .replace("<", "&lt;")
        .replace("\"", "&quot;");
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
