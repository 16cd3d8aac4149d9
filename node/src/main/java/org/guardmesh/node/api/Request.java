package org.guardmesh.node.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.service.video.FeedId;
import org.jspecify.annotations.Nullable;

/** The fields of an API request, with typed getters whose errors name the field. */
final class Request {
  static final int MAX_JSON_BYTES = 64 * 1024;

  /** The largest integer that a JavaScript client holds exactly. */
  static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

  private static final int MAX_EXCERPT_LENGTH = 60;

  private final Map<?, ?> fields;
  private final String namePrefix;

  private Request(Map<?, ?> fields, String namePrefix) {
    this.fields = fields;
    this.namePrefix = namePrefix;
  }

  static Request parseJson(ByteBuf content) throws ApiException {
    if (content.readableBytes() > MAX_JSON_BYTES) {
      throw createSizeError();
    }
    try {
      return new Request(
          content.isReadable() ? Json.decode(ByteBufUtil.getBytes(content)) : Map.of(), "");
    } catch (IOException exception) {
      throw new ApiException(400, "invalid_json", null, "invalid JSON: " + exception.getMessage());
    }
  }

  static ApiException createSizeError() {
    return new ApiException(
        413, "too_large", null, "a request has at most " + MAX_JSON_BYTES + " bytes");
  }

  static Request ofQuery(Map<String, List<String>> parameters) {
    Map<String, Object> fields = new LinkedHashMap<>();
    parameters.forEach((name, values) -> fields.put(name, new QueryValue(values.get(0))));
    return new Request(fields, "");
  }

  /** A query parameter, which has no JSON type of its own. */
  private record QueryValue(String text) {
    @Override
    public String toString() {
      return text;
    }
  }

  /** Returns this request without the fields {@code names}. */
  Request omitFields(String... names) {
    Map<?, ?> remainingFields = new LinkedHashMap<>(fields);
    Arrays.stream(names).forEach(remainingFields::remove);
    return new Request(remainingFields, namePrefix);
  }

  void rejectFieldsOtherThan(List<String> names) throws ApiException {
    for (Object name : fields.keySet()) {
      if (!names.contains(name)) {
        String expected = names.isEmpty() ? "none" : String.join(", ", names);
        throw ApiException.ofInvalidField(
            namePrefix + createExcerpt(name), "is not a known field; expected " + expected);
      }
    }
  }

  boolean has(String name) {
    return fields.get(name) != null;
  }

  String getString(String name) throws ApiException {
    Object value = getValue(name);
    if (value instanceof String || value instanceof QueryValue) {
      return value.toString();
    }
    throw createValueError(name, "a string");
  }

  String getString(String name, String defaultValue) throws ApiException {
    return has(name) ? getString(name) : defaultValue;
  }

  long getLong(String name, long min, long max) throws ApiException {
    Object value = getValue(name);
    if (value instanceof QueryValue query && query.text().matches("-?\\d{1,18}")) {
      value = Long.valueOf(query.text());
    }
    if (value instanceof Integer || value instanceof Long) {
      long number = ((Number) value).longValue();
      if (number >= min && number <= max) {
        return number;
      }
    }
    throw createValueError(name, "an integer from " + min + " to " + max);
  }

  long getLong(String name, long min, long max, long defaultValue) throws ApiException {
    return has(name) ? getLong(name, min, max) : defaultValue;
  }

  int getDeviceId(String name) throws ApiException {
    return (int) getLong(name, 1, Member.MAX_ID);
  }

  /** Returns a device's ID or a fixed camera's source. */
  int getSource(String name) throws ApiException {
    int source = (int) getLong(name, 1, FeedId.MAX_VALUE);
    if (FeedId.getDeviceId(source) == 0) {
      throw createValueError(name, "a device ID or the source of a fixed camera");
    }
    return source;
  }

  Set<Integer> getDeviceIds(String name) throws ApiException {
    if (getValue(name) instanceof List<?> items
        && items.stream()
            .allMatch(item -> item instanceof Integer id && id >= 1 && id <= Member.MAX_ID)) {
      return new TreeSet<>(items.stream().map(Integer.class::cast).toList());
    }
    throw createValueError(name, "an array of integers from 1 to " + Member.MAX_ID);
  }

  double getDouble(String name, long maxMagnitude) throws ApiException {
    Object value = getValue(name);
    if (value instanceof QueryValue query && query.text().matches("-?\\d{1,18}(\\.\\d{1,30})?")) {
      value = Double.valueOf(query.text());
    }
    if (value instanceof Number number && Math.abs(number.doubleValue()) <= (double) maxMagnitude) {
      return number.doubleValue();
    }
    throw createValueError(name, "a number from -" + maxMagnitude + " to " + maxMagnitude);
  }

  boolean getBoolean(String name, boolean defaultValue) throws ApiException {
    if (!has(name)) {
      return defaultValue;
    }
    if (getValue(name) instanceof Boolean value) {
      return value;
    }
    throw createValueError(name, "true or false");
  }

  List<String> getStrings(String name) throws ApiException {
    if (getValue(name) instanceof List<?> items
        && items.stream().allMatch(String.class::isInstance)) {
      return items.stream().map(String.class::cast).toList();
    }
    throw createValueError(name, "an array of strings");
  }

  byte[] getBase64(String name) throws ApiException {
    try {
      return Base64.getDecoder().decode(getString(name));
    } catch (IllegalArgumentException exception) {
      throw createValueError(name, "base64");
    }
  }

  Request getObject(String name) throws ApiException {
    if (getValue(name) instanceof Map<?, ?> object) {
      return new Request(object, namePrefix + name + ".");
    }
    throw createValueError(name, "an object");
  }

  List<Request> getObjects(String name) throws ApiException {
    if (getValue(name) instanceof List<?> items && items.stream().allMatch(Map.class::isInstance)) {
      return items.stream()
          .map(item -> new Request((Map<?, ?>) item, namePrefix + name + "."))
          .toList();
    }
    throw createValueError(name, "an array of objects");
  }

  ApiException createValueError(String name, String expected) {
    Object value = fields.get(name);
    String quote = value instanceof String ? "\"" : "";
    return ApiException.ofInvalidField(
        namePrefix + name, "must be " + expected + ", not " + quote + createExcerpt(value) + quote);
  }

  private Object getValue(String name) throws ApiException {
    Object value = fields.get(name);
    if (value == null) {
      throw ApiException.ofInvalidField(namePrefix + name, "is required");
    }
    return value;
  }

  private static String createExcerpt(@Nullable Object value) {
    String text = String.valueOf(value);
    return text.length() > MAX_EXCERPT_LENGTH
        ? text.substring(0, MAX_EXCERPT_LENGTH) + "..."
        : text;
  }
}
