package org.guardmesh.gateway.headset;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The open emergencies and orders of the node's alert log, and the responses to them. */
final class OpenRecords {
  /** An open emergency or order, and the records whose subject it is, in the log's order. */
  record Item(JsonNode entry, List<JsonNode> responses) {
    String getId() {
      return entry.path("id").asText();
    }

    /** Returns a key that a resubmission after a lost disk shares. */
    String getKey() {
      long requestId = entry.path("request_id").asLong();
      return requestId == 0 ? getId() : formatKey(entry.path("sender").asInt(), requestId);
    }

    boolean isOrder() {
      return entry.path("kind").asText().equals("order");
    }

    List<JsonNode> listResponses(String kind) {
      return responses.stream().filter(item -> item.path("kind").asText().equals(kind)).toList();
    }
  }

  private final Map<String, Item> itemsById = new LinkedHashMap<>();
  private String cursor = "";
  private boolean isCurrent;

  static String formatKey(int sender, long requestId) {
    return sender + "/" + requestId;
  }

  String getCursor() {
    return cursor;
  }

  /** Returns whether every response that the node has is here. */
  boolean isCurrent() {
    return isCurrent;
  }

  /** Returns the matching items, in order of arrival. */
  List<Item> listItems(Predicate<Item> filter) {
    return itemsById.values().stream().filter(filter).toList();
  }

  /** Prepares for a subscription from the start of the log. */
  void clear() {
    itemsById.clear();
    cursor = "";
    isCurrent = false;
  }

  /** Applies an {@code urgent_alerts} event. The node sends every open item in one. */
  void onUrgentAlerts(JsonNode event) {
    for (JsonNode entry : event.path("alerts")) {
      itemsById.putIfAbsent(entry.path("id").asText(), new Item(entry, new ArrayList<>()));
    }
  }

  /** Applies an {@code alerts} event, and returns the items that it closes. */
  List<Item> onAlerts(JsonNode event) {
    cursor = event.path("cursor").asText();
    isCurrent = event.path("current").asBoolean();
    List<Item> closedItems = new ArrayList<>();
    for (JsonNode entry : event.path("alerts")) {
      Item subject = itemsById.get(entry.path("subject").asText());
      if (subject != null) {
        subject.responses().add(entry);
        if (entry.path("kind").asText().equals("resolve")) {
          itemsById.values().removeIf(item -> item.getKey().equals(subject.getKey()));
          closedItems.add(subject);
        }
      }
    }
    return closedItems;
  }
}
