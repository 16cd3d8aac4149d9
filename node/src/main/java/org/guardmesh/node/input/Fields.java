package org.guardmesh.node.input;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** Named text values from one location in a file, with typed accessors that report errors. */
public interface Fields {
  /** Returns whether {@code name} has a value. */
  boolean has(String name);

  /** Returns the text of a required field. */
  String getString(String name);

  /** Returns an exception that names the file, the line and the field {@code name}. */
  InputException createError(String name, String message);

  default String getString(String name, String defaultValue) {
    return has(name) ? getString(name) : defaultValue;
  }

  /** Returns a required number from {@code min} to {@code max}, inclusive. */
  default double getDouble(String name, double min, double max) {
    double value = getDecimal(name).doubleValue();
    if (value < min || value > max) {
      throw createValueError(name, "a number from " + format(min) + " to " + format(max));
    }
    return value;
  }

  default double getDouble(String name, double min, double max, double defaultValue) {
    return has(name) ? getDouble(name, min, max) : defaultValue;
  }

  /** Returns a required integer from {@code min} to {@code max}, inclusive. */
  default long getLong(String name, long min, long max) {
    String expected = "an integer from " + min + " to " + max;
    try {
      long value = getDecimal(name).longValueExact();
      if (value < min || value > max) {
        throw createValueError(name, expected);
      }
      return value;
    } catch (ArithmeticException e) {
      throw createValueError(name, expected);
    }
  }

  default int getInt(String name, int min, int max) {
    return (int) getLong(name, min, max);
  }

  default int getInt(String name, int min, int max, int defaultValue) {
    return has(name) ? getInt(name, min, max) : defaultValue;
  }

  default boolean getBoolean(String name) {
    return switch (getString(name).toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on", "1" -> true;
      case "false", "no", "off", "0" -> false;
      default -> throw createValueError(name, "true or false");
    };
  }

  default boolean getBoolean(String name, boolean defaultValue) {
    return has(name) ? getBoolean(name) : defaultValue;
  }

  /**
   * Returns the constant of {@code type} that the field names, in any letter case, and with spaces
   * or hyphens for underscores.
   */
  default <E extends Enum<E>> E getEnum(String name, Class<E> type) {
    String text = getString(name).replaceAll("[ -]", "_");
    for (E constant : type.getEnumConstants()) {
      if (constant.name().equalsIgnoreCase(text)) {
        return constant;
      }
    }
    throw createValueError(
        name,
        Arrays.stream(type.getEnumConstants())
            .map(constant -> constant.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(", ", "one of ", "")));
  }

  /** Returns an exception that quotes the field's text beside the {@code expected} value. */
  default InputException createValueError(String name, String expected) {
    String text = getString(name);
    String excerpt = text.length() > 60 ? text.substring(0, 60) + "..." : text;
    return createError(name, "expected " + expected + ", found '" + excerpt + "'");
  }

  /** Returns a required field as an exact decimal. */
  default BigDecimal getDecimal(String name) {
    String text = getString(name);
    if (!text.matches("[-+]?(\\d{1,30}(\\.\\d{0,30})?|\\.\\d{1,30})([eE][-+]?\\d{1,2})?")) {
      throw createValueError(name, "a number such as -12.5");
    }
    return new BigDecimal(text);
  }

  private static String format(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
