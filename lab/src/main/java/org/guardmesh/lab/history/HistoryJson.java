package org.guardmesh.lab.history;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.cfg.MutableConfigOverride;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.List;
import org.guardmesh.lab.scenario.Disk;

/** The JSON mapping that the history's writer and reader share. */
public final class HistoryJson {
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .registerSubtypes(HistoryEvent.class.getPermittedSubclasses())
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .withConfigOverride(String.class, HistoryJson::rejectNull)
          .withConfigOverride(List.class, HistoryJson::rejectNull)
          .withConfigOverride(Disk.class, HistoryJson::rejectNull)
          .withConfigOverride(LocationGroup.class, HistoryJson::rejectNull)
          .build();

  private HistoryJson() {}

  private static void rejectNull(MutableConfigOverride type) {
    type.setSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL));
  }

  /** Builds the serializers of every kind, which would otherwise delay each kind's first event. */
  public static void prepareEncoding() {
    for (Class<?> kind : HistoryEvent.class.getPermittedSubclasses()) {
      MAPPER.writerFor(kind);
    }
  }

  public static byte[] encodeEvent(HistoryEvent event) throws IOException {
    return MAPPER.writeValueAsBytes(event);
  }

  public static HistoryEvent decodeEvent(byte[] json) throws IOException {
    return MAPPER.readValue(json, HistoryEvent.class);
  }
}
