package org.guardmesh.core.service.incident;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.alert.AlertApi.Entry;
import org.guardmesh.core.service.alert.order.OrderSubject;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.incident.Incident.Responder;
import org.jspecify.annotations.Nullable;

/** Joins an incident's dispatches and answers by person. */
final class Responders {
  private Responders() {}

  /** Returns when each person raised the latest of {@code openEmergencies}, by holder key. */
  static Map<String, Long> indexEmergencyTimesMs(List<Entry> openEmergencies) {
    Map<String, Long> timesMsByKey = new HashMap<>();
    for (Entry alert : openEmergencies) {
      timesMsByKey.merge(
          getHolderKey(alert.sender(), alert.author()), alert.createdAtMs(), Math::max);
    }
    return timesMsByKey;
  }

  /**
   * Returns one responder for each person. Both lists of records are oldest first.
   *
   * @param emergencyTimesMsByKey the result of {@link #indexEmergencyTimesMs} for the whole venue
   */
  static List<Responder> listResponders(
      List<Entry> dispatches,
      List<Entry> answers,
      Set<String> openIds,
      Map<String, Long> emergencyTimesMsByKey) {
    BiPredicate<String, Entry> hasLaterEmergency =
        (key, record) ->
            emergencyTimesMsByKey.getOrDefault(key, Long.MIN_VALUE) > record.createdAtMs();
    Map<String, Responder> respondersByKey = new LinkedHashMap<>();
    Set<List<String>> answeredPairs = new HashSet<>();
    for (Entry answer : sortByAuthorship(answers)) {
      String subject = answer.content().subject();
      String key = getHolderKey(answer.sender(), answer.author());
      // A dispatch to a device without a holder is answered by whoever signs in on it.
      answeredPairs.add(List.of(key, subject));
      answeredPairs.add(List.of(getHolderKey(answer.sender(), null), subject));
      Responder known = respondersByKey.get(key);
      boolean isActive = openIds.contains(subject) && !hasLaterEmergency.test(key, answer);
      // An answer to a resolved alert must not hide one that the guard still follows.
      if (isActive || known == null || !known.isActive()) {
        IncidentAction action = IncidentTable.findAction(answer);
        respondersByKey.put(key, new Responder(answer.sender(), answer.author(), action, isActive));
      }
    }
    for (Entry dispatch : dispatches) {

      for (int deviceId : OrderSubject.parseDeviceIds(dispatch.content())) {
        Identity holder = dispatch.confirmers().get(deviceId);
        String key = getHolderKey(deviceId, holder);
        boolean isActive =
            openIds.contains(dispatch.id()) && !hasLaterEmergency.test(key, dispatch);
        Responder known = respondersByKey.get(key);
        if (!answeredPairs.contains(List.of(key, dispatch.id()))
            && (known == null || (isActive && !isComing(known)))) {
          respondersByKey.put(key, new Responder(deviceId, holder, null, isActive));
        }
      }
    }
    return new ArrayList<>(respondersByKey.values());
  }

  private static boolean isComing(Responder responder) {
    return responder.isActive() && responder.answer() != IncidentAction.CANNOT_GO;
  }

  /** Sorts by creation time, but within one chain by sequence, since a clock can step back. */
  private static List<Entry> sortByAuthorship(List<Entry> answers) {
    List<Entry> sorted = new ArrayList<>(answers);
    sorted.sort(Comparator.comparingInt(Responders::getSequence));
    Map<String, Long> latestMsByChain = new HashMap<>();
    Map<String, Long> timesMsById = new HashMap<>();
    for (Entry answer : sorted) {
      String chain = answer.id().substring(0, answer.id().lastIndexOf('-') + 1);
      timesMsById.put(answer.id(), latestMsByChain.merge(chain, answer.createdAtMs(), Math::max));
    }
    sorted.sort(Comparator.comparingLong(answer -> timesMsById.getOrDefault(answer.id(), 0L)));
    return sorted;
  }

  private static int getSequence(Entry answer) {
    RecordId id = RecordId.parse(answer.id());
    return id == null ? 0 : id.sequence();
  }

  private static String getHolderKey(int deviceId, @Nullable Identity holder) {
    return holder == null || holder.staffId().isEmpty()
        ? String.valueOf(deviceId)
        : "staff/" + holder.staffId();
  }
}
