package org.guardmesh.node.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.jr.ob.JSON;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.guardmesh.node.loop.EventLoop;
import org.jspecify.annotations.Nullable;

/** Converts between JSON text and maps, lists, strings, numbers and booleans. */
public final class Json {
  private static final int MAX_NESTING_DEPTH = 8;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
          .build();
  private static final JSON MAPPER =
      JSON.builder(FACTORY)
          .enable(JSON.Feature.WRITE_NULL_PROPERTIES)
          .disable(JSON.Feature.USE_DEFERRED_MAPS)
          .build();

  private Json() {}

  /**
   * Returns an ordered object of alternating names and values. An enum becomes its lower-case name.
   */
  public static Map<String, @Nullable Object> createObject(@Nullable Object... namesAndValues) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      Object value = namesAndValues[index + 1];
      object.put(
          String.valueOf(namesAndValues[index]),
          value instanceof Enum<?> constant ? constant.name().toLowerCase(Locale.ROOT) : value);
    }
    return object;
  }

  public static byte[] encode(Map<String, ?> object) {
    try {
      return MAPPER.asBytes(object);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Encodes outside the heap, where a large unread reply would cause full collections. */
  static ByteBuf encodeDirect(Map<String, ?> object) {
    ByteBuf buffer = EventLoop.ALLOCATOR.directBuffer();
    try {
      MAPPER.write(object, new ByteBufOutputStream(buffer));
      return buffer.capacity(buffer.writerIndex()).retain();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } finally {
      buffer.release();
    }
  }

  /** Parses one JSON object. The exception's message describes a syntax error in one line. */
  public static Map<String, Object> decode(byte[] bytes) throws IOException {
    try (JsonParser parser = FACTORY.createParser(bytes)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IOException("expected a JSON object");
      }
      Map<String, Object> object = MAPPER.mapFrom(parser);
      if (parser.nextToken() != null) {
        throw new IOException("unexpected text after the JSON object");
      }
      return object;
    } catch (JsonProcessingException exception) {
      throw new IOException(exception.getOriginalMessage(), exception);
    }
  }
}
