package org.guardmesh.node.api;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.loop.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Tells a device's pages whether a headset plays its sound, and passes their choices to the
 * headset. See journal/design/headset.md.
 */
final class HeadsetLink {
  /** A headset that hangs must not keep the pages muted. */
  private static final long LEASE_MS = 3_000;

  private final EventLoop loop;
  private final Role role;
  private final Set<SocketEvents> clients = new LinkedHashSet<>();
  private @Nullable SocketEvents headset;
  private @Nullable String state;
  private long renewalCount;

  HeadsetLink(EventLoop loop, Role role) {
    this.loop = loop;
    this.role = role;
  }

  /** Returns {@code playing}, {@code silent}, or null without a headset. */
  @Nullable String getState() {
    return state;
  }

  void addClient(SocketEvents client) {
    clients.add(client);
  }

  void removeClient(SocketEvents client) {
    clients.remove(client);
    if (client.equals(headset)) {
      headset = null;
      setState(null);
    }
  }

  /** Makes {@code client} the headset, or renews its lease. */
  void attachHeadset(SocketEvents client, boolean isPlaying) throws RefusedException {
    if (role != Role.GUARD) {
      throw new RefusedException("forbidden", "only a guard's device can have a headset");
    }
    if (headset != null && !headset.equals(client)) {
      throw new RefusedException("busy", "another client is this device's headset");
    }
    headset = client;
    setPlaying(client, isPlaying);
    long renewal = ++renewalCount;
    loop.schedule(
        LEASE_MS,
        () -> {
          if (renewal == renewalCount && client.equals(headset)) {
            setPlaying(client, false);
          }
        });
  }

  void forwardUpdate(Request request) throws ApiException {
    Map<String, ?> event =
        Json.createObject(
            "event",
            "headset_update",
            "talkgroup",
            request.getString("talkgroup", ""),
            "private",
            request.getBoolean("private", false),
            "answered_orders",
            request.has("answered_orders") ? request.getStrings("answered_orders") : List.of());
    if (headset != null) {
      headset.sendJson(event);
      headset.flush();
    }
  }

  private void setPlaying(SocketEvents client, boolean isPlaying) {
    client.setAttended(isPlaying);
    setState(isPlaying ? "playing" : "silent");
  }

  private void setState(@Nullable String newState) {
    if (Objects.equals(state, newState)) {
      return;
    }
    state = newState;
    // A write can close a connection, which removes it from the set.
    for (SocketEvents client : Set.copyOf(clients)) {
      client.sendJson(Json.createObject("event", "headset", "state", state));
      client.flush();
    }
  }
}
