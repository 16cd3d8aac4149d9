package org.guardmesh.gateway.headset;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.guardmesh.gateway.headset.OpenRecords.Item;

/** Sounds for what is open, not for what arrives, so that no restart or outage hides an alarm. */
final class Alarms {
  private static final long ORDER_REMINDER_INTERVAL_US = 15_000_000;

  private final Situation situation;
  private final Consumer<Cue> player;

  /** The keys of the items, and of their acknowledgements, that have sounded. */
  private final Set<String> announcedKeys = new HashSet<>();

  private Set<String> answeredOrderIds = Set.of();
  private long nextReminderUs = Long.MIN_VALUE;
  private String announcedCall = "";
  private String lastStaffId = "";
  private String lastZone = "";

  Alarms(Situation situation, Consumer<Cue> player) {
    this.situation = situation;
    this.player = player;
  }

  /** Replaces the orders that the holder has answered on the page, unknown to command. */
  void setAnsweredOrders(JsonNode ids) {
    answeredOrderIds = ids.valueStream().map(JsonNode::asText).collect(Collectors.toSet());
  }

  /** Plays what is new or due. Call it only while the speaker works. */
  void updateAlarms(long nowUs) {
    Holder holder = situation.getHolder();
    if (holder.isSuspended() || !holder.getStaffId().equals(lastStaffId)) {
      // What is still open sounds again, after a reinstatement or for the next holder.
      announcedKeys.clear();
    }
    announceAssignment(holder);
    if (holder.isSuspended()) {
      return;
    }
    if (markAnnounced(situation.listNearbyEmergencies(), "")) {
      player.accept(Cue.EMERGENCY);
    }
    List<Item> acknowledged =
        situation.listRaisedEmergencies().stream()
            .filter(item -> !item.listResponses("acknowledge").isEmpty())
            .toList();
    if (markAnnounced(acknowledged, "/acknowledged")) {
      player.accept(Cue.NOTICE);
    }
    announceOrders(nowUs);
    announceCall();
  }

  /** Announces the end of {@code item}, if it concerned the holder. */
  void onClosed(Item item) {
    boolean wasAnnounced = announcedKeys.remove(item.getKey());
    announcedKeys.remove(item.getKey() + "/acknowledged");
    Holder holder = situation.getHolder();
    if (holder.isSuspended()) {
      return;
    }
    if (item.isOrder() && wasAnnounced) {
      player.accept(Cue.ORDER_ENDED);
    } else if (!item.isOrder()
        && (situation.isOwnEmergency(item) || situation.isAnswered(item))
        && item.listResponses("resolve").stream().noneMatch(holder::isSender)) {
      player.accept(Cue.NOTICE);
    }
  }

  private void announceAssignment(Holder holder) {
    boolean isSameHolder = holder.getStaffId().equals(lastStaffId);
    boolean isMoved = isSameHolder && !holder.getZone().equals(lastZone);
    boolean isSignedOut = !isSameHolder && holder.getStaffId().isEmpty();
    if (!lastZone.isEmpty() && (isMoved || isSignedOut)) {
      player.accept(Cue.NOTICE);
    }
    if (!isSameHolder && !lastZone.isEmpty()) {
      answeredOrderIds = Set.of();
    }
    lastStaffId = holder.getStaffId();
    lastZone = holder.getZone();
  }

  private void announceOrders(long nowUs) {
    List<Item> orders = situation.listOwnOrders();
    List<Item> unconfirmed = orders.stream().filter(order -> !isConfirmed(order)).toList();
    boolean hasNewOrder = markAnnounced(unconfirmed, "");
    markAnnounced(orders, "");
    if (hasNewOrder || (!unconfirmed.isEmpty() && nowUs >= nextReminderUs)) {
      nextReminderUs = nowUs + ORDER_REMINDER_INTERVAL_US;
      player.accept(Cue.ORDER);
    }
  }

  private boolean isConfirmed(Item order) {
    Holder holder = situation.getHolder();
    return answeredOrderIds.contains(order.getId())
        || order.listResponses("confirmed").stream()
            .flatMap(record -> record.path("guards").valueStream())
            .anyMatch(
                guard ->
                    holder.isGuard(guard)
                        && guard.path("staff_id").asText().equals(holder.getStaffId()));
  }

  private void announceCall() {
    String call = situation.isCallOpen() ? situation.getCall().path("id").asText() : "";
    if (call.equals(announcedCall)) {
      return;
    }
    announcedCall = call;
    if (call.isEmpty()) {
      player.accept(Cue.CALL_ENDED);
    } else if (situation.isCallRinging()) {
      player.accept(Cue.CALL);
    }
  }

  /** Returns whether any of {@code items} is new. {@code suffix} separates kinds of alarm. */
  private boolean markAnnounced(List<Item> items, String suffix) {
    return announcedKeys.addAll(items.stream().map(item -> item.getKey() + suffix).toList());
  }
}
