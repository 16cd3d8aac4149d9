package org.guardmesh.lab.scenario;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Iterator;
import java.util.List;
import java.util.StringJoiner;

/** An ordered list of device IDs, written as IDs and ranges such as {@code 3,7-9}. */
public record DeviceIds(List<Integer> ids) implements Iterable<Integer> {
  public static final int MAX_ID = 65_535;
  public static final DeviceIds NONE = new DeviceIds(List.of());

  public DeviceIds {
    ids = List.copyOf(ids);
  }

  public static DeviceIds of(int id) {
    return new DeviceIds(List.of(id));
  }

  @Override
  public Iterator<Integer> iterator() {
    return ids.iterator();
  }

  @JsonValue
  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(",");
    int first = 0;
    for (int last = 0; last < ids.size(); last++) {
      if (last + 1 == ids.size() || ids.get(last + 1) != ids.get(last) + 1) {
        text.add(first == last ? ids.get(first).toString() : ids.get(first) + "-" + ids.get(last));
        first = last + 1;
      }
    }
    return text.toString();
  }
}
